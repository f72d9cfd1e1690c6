package repository

import (
	"io/fs"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
)

// omittingStore leaves one file out of its next listing that would have it.
type omittingStore struct {
	objectstore.Store
	omittedPath string
}

func (store *omittingStore) ListDirectory(directory, after string, maxCount int) ([]string, error) {
	names, err := store.Store.ListDirectory(directory, after, maxCount)
	if index := slices.Index(names, path.Base(store.omittedPath)); index >= 0 {
		names, store.omittedPath = slices.Delete(names, index, index+1), ""
	}
	return names, err
}

func (writer *testWriter) addChangeFiles() (damage error) {
	damage, err := writer.AddChangeFiles(0)
	require.NoError(writer, err)
	return damage
}

func (writer *testWriter) reachCheckpoint() {
	for range checkpointInterval {
		writer.appendSegment(new(backuppb.Segment))
	}
}

func (writer *testWriter) findDamage() (damage error) {
	ledger, err := writer.LoadLedger()
	require.NoError(writer, err)
	damage, err = ledger.AddChangeFiles(0)
	require.NoError(writer, err)
	return damage
}

func startStream(t *testing.T) (*testWriter, []FileName) {
	writer := newTestWriter(t)
	writer.writeBase(allKeys, 12)
	return writer, writer.writeChanges(allKeys, []hlc.Timestamp{10, 20, 30, 40, 50})
}

func TestMissingChangeFileIsDamageUntilItReappears(t *testing.T) {
	for index := range 3 {
		writer, names := startStream(t)
		writer.appendSegment(&backuppb.Segment{Summary: &backuppb.Summary{WriterClusterId: firstWriterID, FileCutoff: 9}})
		name := names[index].getPath()
		data, expected := writer.memory.Files[name], name[:len(name)-hexDigitCount]
		delete(writer.memory.Files, name)
		require.ErrorContains(t, writer.findDamage(), expected, "file %d", index)
		require.ErrorContains(t, writer.addChangeFiles(), expected)
		writer.reachCheckpoint()
		require.ErrorContains(t, writer.findDamage(), expected, "file %d, after a checkpoint", index)

		writer.memory.Files[name] = data
		require.NoError(t, writer.findDamage())
		require.Equal(t, []string{"1: 12-50"}, writer.describePeriods())
	}
}

func TestChangeFileThatWasMissingAtATakeOverIsAddedOnceItReappears(t *testing.T) {
	for index := range 3 {
		writer, names := startStream(t)
		name := names[index].getPath()
		data := writer.memory.Files[name]
		delete(writer.memory.Files, name)
		_ = writer.addChangeFiles()
		writer.appendSegment(&backuppb.Segment{Summary: &backuppb.Summary{WriterClusterId: secondWriterID}, Catalog: writer.State.Catalog})
		require.ErrorIs(t, writer.findDamage(), fs.ErrNotExist, "file %d", index)

		writer.memory.Files[name] = data
		// The fenced writer's later file stays out of the catalog.
		writer.writeFile(FileName{names[0].Stream, 5, 50}, allKeys, 50, 60, nil)
		require.NoError(t, writer.findDamage(), "file %d", index)
		require.Equal(t, []string{"1: 12-50"}, writer.describePeriods(), "file %d", index)
	}
}

// The summary has no file cutoff, as in release 0.9.0.
func TestChangeFileThatTheStoreDeniesForAWhileLeavesNoGap(t *testing.T) {
	for index := range 4 {
		writer, names := startStream(t)
		writer.memory.InjectError = func(name string) error {
			if name == names[index].getPath() {
				return fs.ErrNotExist
			}
			return nil
		}
		require.ErrorIs(t, writer.addChangeFiles(), fs.ErrNotExist)
		writer.memory.InjectError = nil
		require.NoError(t, writer.addChangeFiles())
		writer.reachCheckpoint()
		require.Equal(t, []string{"1: 12-50"}, writer.describePeriods(), "file %d", index)
	}
}

func TestListingThatOmitsAChangeFileLeavesNoGap(t *testing.T) {
	for index := range 3 {
		writer, names := startStream(t)
		writer.Repository = &Repository{&omittingStore{writer.memory, names[index].getPath()}, writer.marker}
		require.NoError(t, writer.addChangeFiles(), "file %d", index)
		require.EqualValues(t, 50, ComputeCoverage(writer.State.Catalog, allKeys).Highest, "file %d", index)
	}
}

func TestFilesThatExpiredWithoutAFileCutoffAreNoDamage(t *testing.T) {
	for _, isKnown := range []bool{false, true} {
		writer, _ := startStream(t)
		writer.writeBase(allKeys, 45)
		if isKnown {
			require.NoError(t, writer.addChangeFiles())
		}
		streams, err := writer.ListStreams()
		require.NoError(t, err)
		expired, err := writer.FindExpiredFiles(streams, 25)
		require.NoError(t, err)
		writer.appendSegment(&backuppb.Segment{Expiries: expired.Expiries})
		require.NoError(t, writer.RemoveExpiredFiles(expired))
		require.NoError(t, writer.findDamage())
		require.NoError(t, writer.addChangeFiles())
		writer.reachCheckpoint()
		require.NoError(t, writer.findDamage())
	}
}

func TestDefaultTimestampIsRefusedIfChangeFilesFollowAGap(t *testing.T) {
	writer, _ := startStream(t)
	writer.writeChanges(allKeys, []hlc.Timestamp{60, hlc.Timestamp(time.Minute)})
	_, failure := writer.makePlan(new(pb.RestoreSource))
	require.NotNil(t, failure)
	require.ErrorContains(t, failure, "--at")
}

func TestExpiredStreamStaysOutOfTheCatalogWhileItsFilesRemain(t *testing.T) {
	writer, _ := startStream(t)
	require.NoError(t, writer.addChangeFiles())
	streams, err := writer.ListStreams()
	require.NoError(t, err)
	expired, err := writer.FindExpiredFiles(streams, 45)
	require.NoError(t, err)
	writer.appendSegment(&backuppb.Segment{Summary: &backuppb.Summary{WriterClusterId: firstWriterID, FileCutoff: 45}, Expiries: expired.Expiries})
	require.NoError(t, writer.addChangeFiles())
	require.Zero(t, writer.State.Catalog.SizeVT())
	require.Zero(t, writer.loadCatalog().SizeVT())
}
