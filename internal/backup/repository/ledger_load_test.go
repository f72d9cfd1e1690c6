package repository

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
)

// sequentialReadCounter counts the longest chain of reads, as if RunConcurrently had no limit.
type sequentialReadCounter struct {
	*objectstore.Memory
	readCount int
}

func (store *sequentialReadCounter) ReadFile(name string, offset, byteCount int64) ([]byte, error) {
	store.readCount++
	return store.Memory.ReadFile(name, offset, byteCount)
}

func (store *sequentialReadCounter) RunConcurrently(count int, operation func(index int) error) error {
	startCount, highestCount := store.readCount, store.readCount
	defer func() { store.readCount = highestCount }()
	return store.Memory.RunConcurrently(count, func(index int) error {
		store.readCount = startCount
		defer func() { highestCount = max(highestCount, store.readCount) }()
		return operation(index)
	})
}

func TestLoadReadsTheSegmentsThroughTheHeadConcurrently(t *testing.T) {
	const segmentCount = 200
	writer := newTestWriter(t)
	var oldHead []byte
	for sequence := uint64(1); sequence <= segmentCount; sequence++ {
		oldHead = writer.memory.Files[headName]
		segment := &backuppb.Segment{Summary: &backuppb.Summary{WriterClusterId: firstWriterID, LedgerTimestamp: sequence}}
		require.NoError(t, writer.AppendSegment(segment, sequence, 2*segmentCount))
	}
	writer.memory.Files[headName] = oldHead // The last append has not replaced it.
	store := &sequentialReadCounter{Memory: writer.memory}
	opened, err := Open(store, nil)
	require.NoError(t, err)
	ledger, err := opened.LoadLedger()
	require.NoError(t, err)
	require.EqualValues(t, segmentCount, ledger.State.Sequence)
	require.EqualValues(t, segmentCount, ledger.State.Summary.LedgerTimestamp)
	require.Less(t, store.readCount, 10)

	for _, sequence := range []uint64{segmentCount - 1, 129, 128, 1} {
		name := path.Join(segmentDirectory, formatSequence(sequence))
		data := writer.memory.Files[name]
		delete(writer.memory.Files, name)
		_, err = opened.LoadLedger()
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, name)
		writer.memory.Files[name] = data
	}
}

// advancingStore calls appendSegment once for each round of concurrent reads.
type advancingStore struct {
	*objectstore.Memory
	appendSegment func()
}

func (store *advancingStore) RunConcurrently(count int, operation func(index int) error) error {
	store.appendSegment()
	return store.Memory.RunConcurrently(count, operation)
}

func TestLoadFinishesIfTheWriterAppendsDuringEachRoundTrip(t *testing.T) {
	const checkpointInterval = 128
	writer := newTestWriter(t)
	appendSegment := func() {
		segment := &backuppb.Segment{Summary: &backuppb.Summary{WriterClusterId: firstWriterID}}
		require.NoError(t, writer.AppendSegment(segment, writer.State.Sequence, checkpointInterval))
	}
	appendSegment()
	opened, err := Open(&advancingStore{Memory: writer.memory, appendSegment: appendSegment}, nil)
	require.NoError(t, err)
	ledger, err := opened.LoadLedger()
	require.NoError(t, err)
	require.Equal(t, writer.State.Sequence, ledger.State.Sequence)
}
