package lsm

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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
