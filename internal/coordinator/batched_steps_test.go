package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
)

// startBatchingCluster returns a cluster with the shards of "a" and "z", whose nodes run env.PhaseBatch once in batchInterval.
func startBatchingCluster(t *testing.T, batchInterval time.Duration) (cluster *testCluster, homeLeader *testNode) {
	cluster = startCluster(t, 1, "m")
	homeLeader, _ = cluster.findLeader("a")
	cluster.requireSuccess(homeLeader, newPuts("a", "z")) // Logs the bound on the foreign keys.
	cluster.world.RunFor(time.Second)
	for _, node := range cluster.nodes {
		node.process.SetBatchInterval(batchInterval)
	}
	return cluster, homeLeader
}

func (cluster *testCluster) getLeaderState(key string) *shard.State {
	leader, shardID := cluster.findLeader(key)
	return leader.Store.Voters.FindReplica(shardID).GetState()
}

func TestStepsOfPlainCrossShardWritesShareEntries(t *testing.T) {
	const writeCount = 20
	cluster, homeLeader := startBatchingCluster(t, 100*time.Millisecond)
	homeIndex, participantIndex := cluster.getLeaderState("a").AppliedIndex, cluster.getLeaderState("z").AppliedIndex
	var waits []func() *pb.Response
	for index := range writeCount {
		waits = append(waits, cluster.startRequest(homeLeader, newPuts(fmt.Sprint("a", index), fmt.Sprint("z", index))))
		cluster.world.RunFor(2 * time.Millisecond)
	}
	for _, waitForResponse := range waits {
		require.Nil(t, waitForResponse().Error)
	}
	cluster.waitUntil(func() bool { return !cluster.getLeaderState("a").HasUnresolvedWrites() })
	// Each step spans at most two batches, and each Decide needs an entry.
	require.LessOrEqual(t, cluster.getLeaderState("z").AppliedIndex-participantIndex, uint64(4))
	require.LessOrEqual(t, cluster.getLeaderState("a").AppliedIndex-homeIndex, uint64(writeCount+4))
	require.Len(t, cluster.scanTimestamps(homeLeader), 2*writeCount+2)
}

func TestBlockedReadDoesNotWaitForTheBatchOfAResolution(t *testing.T) {
	const batchInterval = 400 * time.Millisecond
	for _, readDelay := range []time.Duration{0, batchInterval / 10} { // The read arrives before or after the Order.
		cluster, homeLeader := startBatchingCluster(t, batchInterval)
		written := cluster.requireSuccess(homeLeader, newPuts("a", "z")).Write
		cluster.world.RunFor(readDelay)
		require.Len(t, cluster.getLeaderState("z").Prepared, 1)
		participantLeader, _ := cluster.findLeader("z")
		startTime := participantLeader.process.GetMonotonicTime()
		read := cluster.requireSuccess(participantLeader, &pb.Request{Get: &pb.GetRequest{Key: []byte("z")}}).Get
		require.Equal(t, written.CommitTimestamp, read.Row.Timestamp)
		require.Less(t, participantLeader.process.GetMonotonicTime()-startTime, batchInterval/2, "the next batch has run")
	}
}
