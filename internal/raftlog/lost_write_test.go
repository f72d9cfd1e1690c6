package raftlog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The batches of both uses of the file have one size, and so lie at the same offsets.
func TestLostWriteInARecycledSegmentLeavesAnUnverifiedPrefix(t *testing.T) {
	const checkpointIndex = 20
	original := newHarness(t, 1)
	group := original.restart(0)
	var written []string
	appendEntry := func() {
		written = append(written, fmt.Sprintf("%0100d", len(written)))
		original.appendSynced(group, written[len(written)-1])
	}
	for range checkpointIndex {
		appendEntry()
	}
	group.Truncate(checkpointIndex)
	for original.log.GetStats().RecycledCount < 2 {
		appendEntry()
	}
	active := original.log.getActiveSegment()
	path, offsets := original.log.getPath(active.header.Number, segmentSuffix), []int64{active.length}
	staleContents := original.disk.ReadFile(path)
	for range 3 {
		appendEntry()
		offsets = append(offsets, active.length)
	}

	for index := range 3 {
		harness := newHarness(t, 2)
		harness.disk = original.disk.Clone()
		harness.witness.Store(original.witness.Load())
		staleBatch := staleContents[offsets[index]:offsets[index+1]]
		require.True(t, hasValidChecksum(staleBatch[:batchHeaderBytes]))
		file, err := harness.disk.Open(path)
		require.NoError(t, err)
		require.NoError(t, writeDurably(file, staleBatch, offsets[index]))

		recovered := harness.restart(checkpointIndex)
		recovered.Truncate(checkpointIndex)
		require.Equal(t, written[checkpointIndex:len(written)-3+index], readAllData(t, recovered))
		require.False(t, recovered.GetHardState().IsVerified)
	}
}
