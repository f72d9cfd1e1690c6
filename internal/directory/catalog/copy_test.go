package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

// copyModel explores every order in which copies take pages from each other, from the service and from deposed services.
type copyModel struct {
	// services has the directory after each write.
	services []*Copy
	// editPage and editFile break the protocol.
	editPage func(*directorypb.Feed)
	editFile func(*directorypb.CacheFile)
}

func newCopyModel() *copyModel {
	newNode := func(id uint32) *directorypb.Record { return &directorypb.Record{Node: &directorypb.NodeRecord{Id: id}} }
	newSetting := func(name string) *directorypb.Record {
		return &directorypb.Record{Setting: &directorypb.Setting{Name: name}}
	}
	model := &copyModel{editPage: func(*directorypb.Feed) {}, editFile: func(*directorypb.CacheFile) {}}
	file := &directorypb.CacheFile{}
	for _, write := range [][]*directorypb.Record{
		{newNode(1), newNode(2), newSetting("a"), newSetting("b")}, {newNode(1), newSetting("a")}, {newNode(2), newSetting("b")},
	} {
		for _, record := range append(write, &directorypb.Record{Cluster: &directorypb.ClusterRecord{}}) {
			file.Sequence++
			record.Sequence, file.Records = file.Sequence, append(file.Records, record)
		}
		model.services = append(model.services, NewCopy(0, file))
	}
	return model
}

func saveCopy(own *Copy) *directorypb.CacheFile {
	return &directorypb.CacheFile{Sequence: own.GetSequence(), Horizon: own.GetHorizon(), Records: slices.Collect(own.SnapshotRecords())}
}

// listSuccessors returns the states of own after each possible page from source. Each step is also a restart.
func (model *copyModel) listSuccessors(t *testing.T, own, source *Copy) (successors []*Copy) {
	request := &directorypb.PageRequest{RecordSequence: own.GetSequence(), SettingSequence: own.GetSettingSequence()}
	pages := []*directorypb.Feed{{}, {}}
	source.FillPage(pages[0], request, 1)
	source.FillPage(pages[1], request, 100)
	if slices.Contains(model.services, source) { // A referral has only the settings.
		pages = append(pages, &directorypb.Feed{Settings: pages[1].Settings})
	}
	for _, page := range pages {
		model.editPage(page)
		file := saveCopy(own)
		model.editFile(file)
		successor := NewCopy(0, file)
		require.NoError(t, successor.ReadPage(page, func(record *directorypb.Record) { successor.Put(record) }))
		successors = append(successors, successor)
	}
	return successors
}

// checkCopy requires that own has each record of the write of its cluster record, and that the last service can complete it.
func (model *copyModel) checkCopy(t *testing.T, own *Copy) error {
	last := model.services[len(model.services)-1]
	completed := model.listSuccessors(t, own, last)[1]
	if completed.GetCompleteSequence() != last.GetSequence() {
		return fmt.Errorf("the last service does not complete %s", describeCopy(own))
	}
	for _, checked := range []*Copy{own, completed} {
		for _, service := range model.services {
			for expected := range service.SnapshotRecords() {
				if service.GetSequence() == checked.GetCompleteSequence() && checked.Get(GetKey(expected)).GetSequence() < expected.Sequence {
					return fmt.Errorf("%s lacks record %d", describeCopy(checked), expected.Sequence)
				}
			}
		}
	}
	return nil
}

func describeCopy(own *Copy) string {
	var sequences []uint64
	for record := range own.SnapshotRecords() {
		sequences = append(sequences, record.Sequence)
	}
	return fmt.Sprint("the copy at ", own.GetSequence(), " with horizon ", own.GetHorizon(), " and records ", sequences)
}

// explore returns the first violation. Every reachable state may be the source of any other, which covers any number of nodes.
func (model *copyModel) explore(t *testing.T) error {
	states, isSeen := []*Copy{NewCopy(0, nil)}, map[string]bool{}
	for index := 0; index < len(states); index++ {
		current := states[index]
		if err := model.checkCopy(t, current); err != nil {
			return err
		}
		var successors []*Copy
		for _, other := range states[:index] {
			successors = slices.Concat(successors, model.listSuccessors(t, current, other), model.listSuccessors(t, other, current))
		}
		for _, service := range model.services {
			successors = append(successors, model.listSuccessors(t, current, service)...)
		}
		for _, successor := range successors {
			if description := describeCopy(successor); !isSeen[description] {
				isSeen[description], states = true, append(states, successor)
			}
		}
	}
	t.Logf("%d states", len(states))
	return nil
}

func TestCopyWithAClusterRecordHasEveryEarlierRecord(t *testing.T) {
	require.NoError(t, newCopyModel().explore(t))
}

func TestCopyModelFindsBrokenVariants(t *testing.T) {
	for name, breakModel := range map[string]func(*copyModel){
		"no horizon":           func(model *copyModel) { model.editPage = func(page *directorypb.Feed) { page.Horizon = 0 } },
		"horizon is not saved": func(model *copyModel) { model.editFile = func(file *directorypb.CacheFile) { file.Horizon = 0 } },
		"records before the settings": func(model *copyModel) {
			model.editPage = func(page *directorypb.Feed) { page.Settings = nil }
		},
	} {
		model := newCopyModel()
		breakModel(model)
		require.ErrorContains(t, model.explore(t), "lacks record", name)
	}
}
