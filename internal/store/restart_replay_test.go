package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartReadsNoEntryAgain(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	var commitTimestamp uint64
	for index := range 200 {
		commitTimestamp = cluster.put("key", fmt.Sprint(index))
	}
	cluster.world.RunFor(time.Second)
	follower := cluster.listFollowers()[0]
	follower.kill()
	cluster.startNode(follower)
	cluster.waitUntil("the follower has replayed its log", 5*time.Second, func() bool {
		return follower.store.host.GetStats().AppliedEntries >= 200
	})
	cluster.requireValueOnReplica(follower, "key", commitTimestamp, "199")
	require.Zero(t, follower.store.GetStats().Log.CacheMissCount)
}

func TestSmallEntriesCauseCheckpointsByTheirCount(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	store := cluster.waitForLeader().store
	leader, startCount := store.shardsByID[testShardID].replica, store.host.GetStats().Checkpoints
	store.Scheduler.ReplayEntryCount = 100
	for range 350 {
		cluster.put("key", "value")
		cluster.world.RunFor(10 * time.Millisecond)
		require.Less(t, leader.GetState().AppliedIndex-leader.GetCheckpointState().AppliedIndex, uint64(150))
	}
	require.LessOrEqual(t, store.host.GetStats().Checkpoints-startCount, uint64(4))
}
