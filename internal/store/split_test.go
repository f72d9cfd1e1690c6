package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// A shard serves nothing while a split flushes its write buffer, so every replica flushes it first.
func TestSplitFlushesTheWriteBuffersFirst(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.world.RunFor(time.Second)
	cluster.put("large", makeIncompressibleValue(100<<10))
	cluster.world.RunFor(300 * time.Millisecond)
	leader, isDone := cluster.waitForLeader(), false
	var previousCounts []uint64
	require.Greater(t, leader.store.GetStats().Engine.BufferBytes, int64(100<<10))
	for _, node := range cluster.nodes {
		previousCounts = append(previousCounts, node.store.GetStats().Replicas.Checkpoints)
	}
	leader.process.Post(func() {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{testShardID + 1}, func(failure *pb.Error) {
			require.Nil(t, failure)
			isDone = true
		})
	})
	cluster.waitUntil("the split", 5*time.Second, func() bool { return isDone })
	for index, node := range cluster.nodes {
		require.Equal(t, previousCounts[index]+1, node.store.GetStats().Replicas.Checkpoints, "node %d", node.id)
	}
}
