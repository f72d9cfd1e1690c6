package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestTombstonesAreCheckpointedAndReduceTheOtherBudgets(t *testing.T) {
	const memoryBytes, tombstoneCount = 128 << 20, 50_000
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cutoff := cluster.put("a", "value")
	request := cluster.makePut("a", "")
	request.Write.Mutations, request.Write.Cutoff = nil, cutoff
	for index := range tombstoneCount {
		request.Write.RangeDeletes = append(request.Write.RangeDeletes, pb.NewSpan(keyspan.FromKey(fmt.Appendf(nil, "tenant/%08d", index))))
	}
	cluster.world.RunFor(time.Second)
	leader := cluster.waitForLeader()
	checkpointCount := leader.store.GetStats().Replicas.Checkpoints
	require.Nil(t, cluster.sendToLeader(request).Error)
	cluster.world.RunFor(3 * time.Second)
	require.Equal(t, checkpointCount+1, leader.store.GetStats().Replicas.Checkpoints)
	for _, node := range cluster.nodes {
		stats, budgets := node.store.GetStats(), DivideMemory(memoryBytes)
		require.InEpsilon(t, 220*tombstoneCount, stats.TombstoneBytes, 0.25)
		require.Positive(t, stats.ResultBytes)
		stateBytes := stats.TombstoneBytes + stats.ResultBytes
		require.Equal(t, budgets.WriteBufferBytes+budgets.BlockCacheBytes/8-stateBytes, node.store.Scheduler.GetBufferBudget())
		require.GreaterOrEqual(t, stats.Engine.CacheBytes, budgets.BlockCacheBytes/8)
	}
}
