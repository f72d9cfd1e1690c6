package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestFullDiskRewritesOnlyTheTablesWhoseOutputFits(t *testing.T) {
	shard := newFixture(t)
	for _, prefix := range []string{"a", "b", "c"} {
		for index := range 1000 {
			shard.putKeys(10, fmt.Sprintf("%s%03d", prefix, index))
		}
		shard.publishCheckpoint(0)
	}
	shard.deleteRange("a", "b700", 20)
	require.False(t, shard.FreesSpace(0, 20, 0))
	require.True(t, shard.FreesSpace(0, 21, 0))
	require.False(t, shard.FreesSpace(0, 21, 1<<20))
	require.False(t, shard.FreesSpace(21, 30, 0))
	shard.publishCheckpoint(30)

	tables := shard.peekView().tables
	for index, freeBytes := range []int64{0, tables[1].file.FileBytes / 2} {
		options := PlanOptions{IsDiskFull: true, MinReclaimedFraction: 0.1, MaxReclamationBytes: freeBytes}
		plan := shard.PlanCompaction(options)
		require.Len(t, plan.inputs, 1)
		require.Same(t, tables[index].file, plan.inputs[0].file)
		require.NoError(t, plan.Run())
		require.Nil(t, shard.PlanCompaction(options))
	}
	require.Zero(t, shard.GetStats().GarbageBytes)
}

// isPurgeReclaimed writes rows of zeros and 2 MB of random rows, which are nearly all of the file. It reports whether a
// purge of the random rows frees half of the file.
func isPurgeReclaimed(t *testing.T, compressibleRowCount, compressibleBytes int) bool {
	shard, random, value := newFixture(t), rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	for row := range compressibleRowCount {
		shard.Put(fmt.Appendf(nil, "a/%04d", row), make([]byte, compressibleBytes), 1, tombstone.RequestID{})
	}
	for row := range 2000 {
		_, _ = random.Read(value)
		shard.Put(fmt.Appendf(nil, "b/%04d", row), value, 1, tombstone.RequestID{})
	}
	return shard.isDeletionReclaimed(func() { shard.deleteRange("b/", "b0", 2) })
}

// isDeletionReclaimed flushes the rows, calls deleteRows, and reports whether the next compaction frees half of the table bytes.
func (shard *fixture) isDeletionReclaimed(deleteRows func()) bool {
	shard.publishCheckpoint(0)
	initialBytes := shard.GetStats().TableBytes
	deleteRows()
	shard.publishCheckpoint(10)
	if compaction := shard.PlanCompaction(PlanOptions{MinReclaimedFraction: 0.1, MaxReclamationBytes: 1 << 30}); compaction != nil {
		require.NoError(shard.t, compaction.Run())
	}
	return shard.GetStats().TableBytes < initialBytes/2
}

func TestPurgeAmongAFewLargeCompressibleRowsFreesItsSpace(t *testing.T) {
	require.True(t, isPurgeReclaimed(t, 16, 4<<20))
}
