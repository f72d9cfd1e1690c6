package lsm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const testTableBytes, testRunCount = 32 << 10, 4

// newBoundedModel has testRunCount interleaved runs of about 20 tables each.
func newBoundedModel(t *testing.T) *erasureModel {
	return newErasureModelWithOptions(t, Options{MinRevisedBytes: 1, MaxTableBytes: testTableBytes}, 1, testRunCount, 1800)
}

// limitFreeSpace leaves the disk room for tableCount tables, and for the manifest to grow.
func (shard *fixture) limitFreeSpace(tableCount int64) {
	shard.fs.SetCapacity(1 << 30)
	shard.fs.SetCapacity(1<<30 - shard.getAvailableBytes() + tableCount*testTableBytes + 96<<10)
}

func (shard *fixture) requireBoundedFiles() {
	for _, path := range shard.fs.ListFiles() {
		require.False(shard.t, strings.HasSuffix(path, ".table") && len(shard.fs.ReadFile(path)) > testTableBytes, "%s is too long", path)
	}
}

func (shard *fixture) runCompactions(options PlanOptions) {
	for plan := shard.PlanCompaction(options); plan != nil; plan = shard.PlanCompaction(options) {
		require.NoError(shard.t, plan.Run())
	}
}

func TestFlushesMergesAndSnapshotsWriteOneRunOfBoundedTables(t *testing.T) {
	model := newBoundedModel(t)
	requireRuns := func(expectedCount int) {
		model.restartEngine()
		model.checkFiles()
		model.requireBoundedFiles()
		stats := model.GetStats()
		require.Equal(t, expectedCount, stats.RunCount)
		require.Less(t, int64(stats.TableCount)*testTableBytes, 2*stats.TableBytes)
	}
	requireRuns(testRunCount)
	model.compactTables(0, model.GetStats().TableCount-1)
	requireRuns(testRunCount - 1)
	_, err := copySnapshot(model.Tree, model.engine, 4<<10)
	require.NoError(t, err)
	requireRuns(1)
}

func TestEarlierClusterVersionGetsNoFieldOfBoundedTables(t *testing.T) {
	model := newBoundedModel(t)
	model.engine.boundsTables.Store(false)
	model.compactTables()
	model.changeFewRows()
	model.finishErasure()
	for _, reference := range model.peekView().record.Tables {
		require.False(t, reference.ContinuesRun || reference.Start != nil || reference.Shadows != nil)
	}
	model.engine.EnableBoundedTables()
	require.Nil(t, model.PlanCompaction(PlanOptions{}))
	require.Nil(t, model.PlanCompaction(PlanOptions{DividesTables: true, HasSpaceLimit: true, MaxReclamationBytes: testTableBytes}))
	model.runCompactions(PlanOptions{DividesTables: true})
	model.requireBoundedFiles()
	model.checkFiles()
}

func TestTableWithTheVersionsOfOneKeyIsNotDividedAgain(t *testing.T) {
	model := newBoundedModel(t)
	for range 1000 {
		model.rows[100] = model.putRow(model.rows[100].Key)
	}
	model.publishCheckpoint(0)
	model.compactTables()
	model.restartEngine()
	require.True(t, slices.ContainsFunc(model.peekView().tables, func(live liveTable) bool { return live.file.FileBytes > 4*testTableBytes }))
	require.Nil(t, model.PlanCompaction(PlanOptions{DividesTables: true}))
	model.checkFiles()
}

func TestRewritesNeedTheSpaceOfAFewTables(t *testing.T) {
	deleteScatteredRows := func(model *erasureModel) {
		for index := len(model.rows) - 1; index >= 0; index -= 5 {
			model.deleteRows(index, 1)
		}
		model.publishCheckpoint(model.clock)
	}
	spaceOptions := PlanOptions{HasSpaceLimit: true, MaxReclamationBytes: testTableBytes, FanIn: 100}
	for name, rewriteTables := range map[string]func(*erasureModel){
		"merge": func(model *erasureModel) {
			model.limitFreeSpace(testRunCount + 1)
			model.runCompactions(PlanOptions{HasSpaceLimit: true, MaxReclamationBytes: (testRunCount + 1) * testTableBytes, FanIn: testRunCount})
			require.Equal(t, 1, model.GetStats().RunCount)
		},
		"erasure": func(model *erasureModel) {
			deleteScatteredRows(model)
			model.limitFreeSpace(1)
			options := spaceOptions
			options.EraseThrough = model.clock
			model.runCompactions(options)
			model.finishErasure()
		},
		"reclamation": func(model *erasureModel) {
			deleteScatteredRows(model)
			model.searchShadows()
			initialBytes, options := model.GetStats().TableBytes, spaceOptions
			options.IsDiskFull, options.MinReclaimedFraction = true, 0.04
			model.limitFreeSpace(1)
			model.runCompactions(options)
			require.Less(t, model.GetStats().TableBytes, initialBytes/100*85)
		},
	} {
		t.Run(name, func(t *testing.T) {
			model := newBoundedModel(t)
			require.Greater(t, model.GetStats().TableBytes, int64(60*testTableBytes))
			rewriteTables(model)
			model.checkFiles()
		})
	}
}

func TestSplitSharesOneTableOfEachRun(t *testing.T) {
	model := newBoundedModel(t)
	right := model.splitAt(model.rows[3000].Key, model.clock)
	shared, _ := partitionTables(model.peekView().tables, right.peekView().tables)
	require.Len(t, shared, testRunCount)
	for _, shard := range []*fixture{model.fixture, right} {
		require.NoError(t, shard.PlanCompaction(PlanOptions{EraseThrough: model.clock}).Run())
		require.Equal(t, model.clock, shard.GetErasedThrough())
	}
	require.Less(t, model.engine.GetStats().CompactedBytes, int64(testRunCount*testTableBytes*5/4))
}

func TestShortReadOpensOneTableOfEachRun(t *testing.T) {
	model := newBoundedModel(t)
	for _, isReverse := range []bool{false, true} {
		model.restartEngine()
		paths, span := map[string]bool{}, keyspan.Span{Start: []byte(model.rows[3000].Key)}
		if isReverse {
			span = keyspan.Span{End: span.Start}
		}
		model.fs.SetInjector(func(operation memfs.Operation, path string) error {
			paths[path] = true
			return nil
		})
		_, err := scanRows(model.peekView(), span, model.clock, isReverse, 1)
		require.NoError(t, err)
		require.Len(t, paths, testRunCount)
	}
}

// interruptMerge ends a merge of all runs after about tableCount tables.
func (shard *fixture) interruptMerge(tableCount int) {
	shard.engine.options.CheckTableWrite = func(int, bool) error {
		if tableCount--; tableCount < 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	require.ErrorIs(shard.t, shard.planTables().Run(), syscall.ENOSPC)
	shard.engine.options.CheckTableWrite = nil
	require.True(shard.t, slices.ContainsFunc(shard.peekView().tables, func(live liveTable) bool { return live.isPartlyMerged() }))
}

func TestInterruptedMergeContinuesAfterARestart(t *testing.T) {
	model := newBoundedModel(t)
	treeBytes := model.GetStats().TableBytes
	model.interruptMerge(60)
	model.restartEngine()
	model.checkFiles()
	model.runCompactions(PlanOptions{FanIn: 100})
	require.Equal(t, 1, model.GetStats().RunCount)
	require.Less(t, model.engine.GetStats().CompactedBytes, treeBytes/3)
	model.checkFiles()
}

// The merged part of an input stays in its file, where no read sees it and no later deletion is looked up.
func TestErasureRemovesTheMergedPartOfATable(t *testing.T) {
	model := newBoundedModel(t)
	model.interruptMerge(2)
	for range 100 {
		model.deleteRows(0, 1)
	}
	model.publishCheckpoint(model.clock)
	view := model.peekView()
	rowCount, _, err := view.EstimateUsage(keyspan.Span{End: []byte(model.rows[200].Key)})
	require.NoError(t, err)
	require.EqualValues(t, 200, rowCount)
	model.finishErasure()
}

// The merge has dropped the point delete of "b", whose row is still in the file of the smaller run.
func TestNoReadSeesTheMergedPartOfATable(t *testing.T) {
	shard := newFixtureWithOptions(t, Options{MaxTableBytes: testTableBytes})
	shard.putKeys(10, "b")
	for timestamp := range hlc.Timestamp(2 * maxSteppedVersionCount) { // A scan seeks past these.
		shard.putKeys(40+timestamp, "z")
	}
	shard.publishCheckpoint(0)
	shard.Delete([]byte("b"), 20, tombstone.RequestID{})
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, testTableBytes/2)
	for _, key := range []string{"c0", "c1", "c2"} {
		_, _ = random.Read(value)
		shard.Put([]byte(key), value, 20, tombstone.RequestID{})
	}
	shard.publishCheckpoint(0)
	shard.publishCheckpoint(30)
	shard.interruptMerge(1)
	for range 2 {
		require.True(t, shard.isInTables("b@10"))
		require.Less(t, shard.GetErasedThrough(), hlc.Timestamp(20))
		view := shard.peekView()
		_, _, isFound, err := view.Get([]byte("b"), 1000)
		require.NoError(t, err)
		require.False(t, isFound)
		for _, isReverse := range []bool{false, true} {
			rows, err := scanRows(view, keyspan.Span{}, 1000, isReverse, 0)
			require.NoError(t, err)
			require.Len(t, rows, 4)
		}
		states, err := view.LookUpKeys([][]byte{[]byte("b"), []byte("z")}, 0, 1000)
		require.NoError(t, err)
		require.Equal(t, []KeyState{{}, {RowOrigin: 39 + 2*maxSteppedVersionCount}}, states)
		estimate := view.NewSizeEstimate(SizeQuery{Spans: []keyspan.Span{makeSpan("b", "c")}, Cutoff: 1000, LimitBytes: 1 << 20})
		_, err = estimate.ReadPage()
		require.NoError(t, err)
		require.Zero(t, estimate.GetByteCount())
		shard.restartEngine()
	}
}

// A late write puts a version into a newer run than the point delete that shadows it. A loaded version above that
// point delete must not move below it.
func TestErasureKeepsAPointDeleteUntilANewerRunHasLostItsRow(t *testing.T) {
	for _, expected := range [][]string{{"a@10", "z@20"}, {"a@10", "m@25", "z@20"}} {
		for mutationCount, hasFailed := 0, true; hasFailed; mutationCount++ {
			shard := newFixture(t)
			shard.putKeys(10, "a")
			shard.Delete([]byte("m"), 30, tombstone.RequestID{})
			shard.publishCheckpoint(0)
			shard.putKeys(20, "m", "z")
			if shard.publishCheckpoint(0); len(expected) == 3 {
				shard.loadKeys(25, 35, "m")
				shard.publishCheckpoint(0)
			}
			shard.publishCheckpoint(40)
			plan := shard.PlanCompaction(PlanOptions{EraseThrough: 40, HasSpaceLimit: true})
			shard.fs.FailAfter(mutationCount)
			err := plan.Run()
			hasFailed = shard.fs.HasFailed()
			require.True(t, hasFailed || err == nil && shard.GetErasedThrough() == 40, "error %v", err)
			shard.restartEngine()
			shard.requireValues(40, expected...)
			if shard.GetErasedThrough() == 40 {
				require.Equal(t, expected, shard.listStoredValues(40))
			}
		}
	}
}

func TestMergeOfAscendingKeysKeepsFullTables(t *testing.T) {
	shard, random, value := newFixtureWithOptions(t, Options{MaxTableBytes: testTableBytes}), rand.NewChaCha8([32]byte{}), make([]byte, 500)
	for index := range 20_000 {
		_, _ = random.Read(value)
		shard.Put(fmt.Appendf(nil, "%06d", index), value, hlc.Timestamp(index+1), tombstone.RequestID{})
		if index%500 == 499 {
			shard.publishCheckpoint(0)
			if plan := shard.PlanCompaction(PlanOptions{}); plan != nil {
				require.NoError(t, plan.Run())
			}
		}
	}
	stats := shard.engine.GetStats()
	require.Less(t, stats.RunCount, int64(16))
	require.Less(t, stats.CompactedBytes, stats.FlushedBytes/4)
}

func TestStartOutsideItsTableIsCorruption(t *testing.T) {
	model := newBoundedModel(t)
	file := model.peekView().tables[0].file
	key, position, err := file.FindFirstKey(keyspan.Span{Start: keyspan.GetSuccessor(file.Span.Start)})
	require.NoError(t, err)
	stored, err := file.ReadKey(position)
	require.NoError(t, err)
	require.Equal(t, key, stored)
	for _, invalid := range []table.Position{
		{BlockOffset: position.BlockOffset, BlockLength: position.BlockLength, RecordIndex: 1 << 63},
		{BlockOffset: position.BlockOffset + 1, BlockLength: position.BlockLength},
		{BlockOffset: 1 << 63, BlockLength: 100}, {BlockLength: 1 << 63}, {RecordIndex: 1},
	} {
		_, err = file.ReadKey(invalid)
		require.ErrorIs(t, err, ErrCorruption, "%+v", invalid)
	}
}

// FuzzTableReference changes the fields of one reference that describe its run. A tree that opens must yield sorted rows.
func FuzzTableReference(f *testing.F) {
	shard := newFixtureWithOptions(f, Options{MaxTableBytes: 1 << 10})
	for timestamp := range hlc.Timestamp(2) {
		shard.putKeys(timestamp+1, makeNumberedKeys(100 + 30*int(timestamp))[10*timestamp:]...)
		shard.publishCheckpoint(0)
	}
	shard.interruptMerge(1)
	record := shard.peekView().record
	for index, reference := range record.Tables {
		start := reference.Start
		f.Add(uint8(index), !reference.ContinuesRun, start != nil, start.GetBlockOffset(), start.GetBlockLength(), start.GetRecordIndex()+1)
	}
	f.Fuzz(func(t *testing.T, index uint8, continuesRun, hasStart bool, blockOffset, blockLength, recordIndex uint64) {
		changed := proto.CloneOf(record)
		reference := changed.Tables[int(index)%len(changed.Tables)]
		if reference.ContinuesRun, reference.Start = continuesRun, nil; hasStart {
			reference.Start = &manifestpb.RecordPosition{BlockOffset: blockOffset, BlockLength: blockLength, RecordIndex: recordIndex}
		}
		tree, err := shard.engine.recoverTree(changed)
		if err != nil {
			require.ErrorIs(t, err, ErrCorruption)
			return
		}
		defer tree.Close()
		rows, err := scanRows(tree.peekView(), keyspan.Span{}, 2, false, 0)
		require.NoError(t, err)
		require.True(t, slices.IsSortedFunc(rows, func(left, right row) int { return strings.Compare(left.Key, right.Key) }))
	})
}
