package lsm

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const testChunkBytes = 64 << 10

// tableTransfer sends the tables of source to an engine of its own.
type tableTransfer struct {
	reader   *SnapshotReader
	writer   *SnapshotWriter
	receiver *erasureModel
}

func startTableTransfer(source *erasureModel) *tableTransfer {
	receiver := *source
	receiver.fixture, receiver.rows, receiver.removed = newFixtureWithOptions(source.t, source.options), slices.Clone(source.rows), maps.Clone(source.removed)
	require.NoError(source.t, receiver.engine.RemoveShard(1))
	require.NoError(source.t, receiver.engine.Reclaim(hlc.MaxTimestamp))
	reader := source.OpenSnapshot()
	reader.SendTables(receiver.engine.GetSnapshotTableBytes())
	return &tableTransfer{reader, receiver.engine.NewSnapshotWriter(TreeSpec{ShardID: 1, ReplicaID: 2, Span: reader.GetSpan()}), &receiver}
}

// copyChunks calls afterChunk, which may be nil, after each chunk that it has written.
func (transfer *tableTransfer) copyChunks(afterChunk func()) (readError, writeError error) {
	defer transfer.reader.Close()
	for isLast := false; !isLast && writeError == nil; {
		var chunk []byte
		if chunk, isLast, readError = transfer.reader.ReadChunk(testChunkBytes); readError != nil {
			return readError, nil
		}
		if writeError = transfer.writer.WriteChunk(chunk); afterChunk != nil {
			afterChunk()
		}
	}
	return nil, writeError
}

// finishTransfer returns the receiver after a restart.
func (transfer *tableTransfer) finishTransfer(afterChunk func()) *erasureModel {
	receiver := transfer.receiver
	readError, writeError := transfer.copyChunks(afterChunk)
	require.NoError(receiver.t, readError)
	require.NoError(receiver.t, writeError)
	_, err := transfer.writer.Install()
	require.NoError(receiver.t, err)
	receiver.restartEngine()
	receiver.checkFiles()
	return receiver
}

func listTableLengths(tree *Tree) (lengths []int64) {
	for _, live := range tree.peekView().tables {
		lengths = append(lengths, live.file.Length)
	}
	return lengths
}

func TestSnapshotOfTablesKeepsTheRunsAndErasesTheirGarbage(t *testing.T) {
	source := newBoundedModel(t)
	source.changeFewRows()
	transfer := startTableTransfer(source)
	receiver := transfer.finishTransfer(func() {
		if len(transfer.writer.builder.heldFiles) > 0 {
			require.LessOrEqual(t, transfer.receiver.engine.GetErasedThrough(), source.GetErasedThrough())
		}
	})
	require.Equal(t, source.GetStats(), receiver.GetStats())
	require.Equal(t, listTableLengths(source.Tree), listTableLengths(receiver.Tree))
	require.NotEqual(t, source.peekView().tables[0].file.ID, receiver.peekView().tables[0].file.ID)
	require.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(source.removed)), func(text string) bool { return receiver.isOnDisk(text[8:20]) }))
	receiver.finishErasure()
}

func TestSnapshotOfARevisionHasNothingOfThePreviousOne(t *testing.T) {
	source := newErasureModel(t, 1, 1, 4000)
	view, erased := source.AcquireView(), source.rows[2000].Value[8:20]
	defer view.Release() // The view keeps the previous revision in the file.
	source.deleteRows(1990, 20)
	source.publishCheckpoint(source.clock)
	require.NoError(t, source.runErasure())
	require.True(t, source.peekView().tables[0].file.IsRevision() && source.isOnDisk(erased))

	receiver := startTableTransfer(source).finishTransfer(nil)
	require.False(t, receiver.isOnDisk(erased))
	require.Equal(t, listTableLengths(source.Tree), listTableLengths(receiver.Tree))
	require.Equal(t, receiver.clock, receiver.engine.GetErasedThrough())
	receiver.changeFewRows()
	receiver.finishErasure()
	require.EqualValues(t, 1, receiver.engine.GetStats().RevisionCount)
}

func TestSnapshotOfTablesHasNoKeyOutsideTheSpan(t *testing.T) {
	source := newBoundedModel(t)
	source.interruptMerge(2)
	rightRows := source.rows[1000:]
	source.splitAt(rightRows[0].Key, 0)
	source.rows = source.rows[:1000]
	require.True(t, source.isOnDisk(rightRows[0].Value[8:20]))
	receiver := startTableTransfer(source).finishTransfer(nil)
	for _, foreign := range rightRows[1:400] { // The first key ends the span.
		require.False(t, receiver.isOnDisk(foreign.Key[8:20]) || receiver.isOnDisk(foreign.Value[8:20]))
	}
	require.Equal(t, source.GetStats().RunCount, receiver.GetStats().RunCount)
}

func TestSnapshotDividesTablesForASmallerDisk(t *testing.T) {
	source := newErasureModel(t, 1, 1, 2000)
	source.options.MaxTableBytes = testTableBytes
	receiver := startTableTransfer(source).finishTransfer(nil)
	receiver.requireBoundedFiles()
	require.Equal(t, 1, receiver.GetStats().RunCount)
}

func TestSnapshotOfTablesSurvivesErasuresAndMergesOfItsSource(t *testing.T) {
	source := newErasureModel(t, 1, 3, 1000)
	source.engine.LimitSpares(1<<30, 0)
	startTableTransfer(source).finishTransfer(func() {
		source.changeFewRows()
		require.NoError(t, source.runErasure())
		source.compactTables()
		require.NoError(t, source.engine.Reclaim(hlc.MaxTimestamp))
	})
}

func TestNoCorruptByteOfATableReachesTheReceiver(t *testing.T) {
	source := newErasureModel(t, 1, 1, 100)
	path := source.fs.ListFiles()[slices.IndexFunc(source.fs.ListFiles(), func(path string) bool { return strings.HasSuffix(path, ".table") })]
	intact := source.fs.ReadFile(path)
	file, err := source.fs.Open(path)
	require.NoError(t, err)
	for offset := len(intact) - 1; offset >= 0; offset -= 1 + (len(intact)-offset)/100 {
		require.True(t, source.fs.Corrupt(path, int64(offset)))
		readError, _ := startTableTransfer(source).copyChunks(nil)
		require.ErrorIs(t, readError, ErrCorruption, "offset %d", offset)
		_, err = file.WriteAt(intact[offset:offset+1], int64(offset))
		require.NoError(t, err)
	}
}

func TestSnapshotOfTablesStopsAtTheDisksReservations(t *testing.T) {
	transfer, writeCount := startTableTransfer(newBoundedModel(t)), 0
	transfer.receiver.engine.options.CheckTableWrite = func(_ int, isFlush bool) error {
		if writeCount++; writeCount > 10 && !isFlush {
			return syscall.ENOSPC
		}
		return nil
	}
	_, writeError := transfer.copyChunks(nil)
	require.ErrorIs(t, writeError, syscall.ENOSPC)
	transfer.writer.Abort()
	require.NoError(t, transfer.receiver.engine.Reclaim(hlc.MaxTimestamp))
	require.Len(t, transfer.receiver.fs.ListFiles(), 1)
}

func TestTablesWithMuchGarbageAreNotOffered(t *testing.T) {
	source := newBoundedModel(t)
	getOfferedBytes := func(reader *SnapshotReader) int64 {
		defer reader.Close()
		return reader.GetOfferedBytes()
	}
	require.Equal(t, source.GetStats().TableBytes, getOfferedBytes(source.OpenSnapshot()))
	source.deleteRows(0, len(source.rows)/2)
	checkpoint := source.BeginCheckpoint(nil, source.clock, source.clock)
	require.Zero(t, getOfferedBytes(checkpoint.OpenSnapshot()), "an unpublished checkpoint has rows outside its tables")
	require.NoError(t, checkpoint.Publish())
	require.Zero(t, getOfferedBytes(source.OpenSnapshot()))
}

// readParts returns the payload of a snapshot of one table with the keys a to c.
func readParts(t testing.TB) []byte {
	source := newFixture(t)
	source.putKeys(10, "a", "b", "c")
	source.publishCheckpoint(0)
	reader := source.OpenSnapshot()
	defer reader.Close()
	reader.SendTables(defaultMaxTableBytes)
	chunk, isLast, err := reader.ReadChunk(testChunkBytes)
	require.True(t, isLast && err == nil, "error %v", err)
	return chunk[chunkHeaderBytes:]
}

func writeLastParts(t testing.TB, span keyspan.Span, parts []byte) error {
	writer := newFixture(t).engine.NewSnapshotWriter(TreeSpec{ShardID: 1, Span: span})
	defer writer.Abort()
	if err := writer.writeParts(parts); err != nil {
		return err
	}
	return writer.finishTables()
}

func TestInvalidPartsAreRefused(t *testing.T) {
	const tableOffset, fileOffset = partHeaderBytes + 24, 2*partHeaderBytes + 40
	parts := readParts(t)
	corrupt := slices.Clone(parts)
	corrupt[len(parts)/2]++
	const footerPartBytes = partHeaderBytes + 20 + 192
	require.NoError(t, writeLastParts(t, keyspan.Span{}, parts))
	require.ErrorIs(t, writeLastParts(t, makeSpan("b", ""), parts), ErrCorruption)
	for name, invalid := range map[string][]byte{
		"truncated": parts[:len(parts)-1], "corrupt": corrupt, "no watermarks": parts[tableOffset:], "no footer": parts[:len(parts)-footerPartBytes],
		"no blocks": slices.Concat(parts[:fileOffset], parts[len(parts)-footerPartBytes:]), "overlap in a run": slices.Concat(parts, parts[tableOffset:]),
	} {
		require.ErrorIs(t, writeLastParts(t, keyspan.Span{}, invalid), ErrCorruption, name)
	}
}

func FuzzSnapshotParts(f *testing.F) {
	f.Add(readParts(f))
	f.Fuzz(func(t *testing.T, parts []byte) { _ = writeLastParts(t, keyspan.Span{}, parts) })
}
