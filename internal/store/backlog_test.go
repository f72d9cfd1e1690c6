package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfAReturningFollowerIsReadInSmallSteps(t *testing.T) {
	const entryCount = 5000
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	leader, follower := cluster.waitForLeader(), cluster.listFollowers()[0]
	follower.kill()
	cluster.world.RunFor(time.Second)
	for range entryCount {
		cluster.sendRequest(leader, cluster.makePut("key", "old"), 500*time.Microsecond)
	}
	commitTimestamp := cluster.put("key", "new")

	cluster.startNode(follower)
	getReadCount := func() uint64 { return leader.store.GetStats().Log.CacheMissCount }
	previousCount := getReadCount()
	cluster.waitUntil("the follower has caught up", time.Second, func() bool {
		require.Less(t, getReadCount()-previousCount, uint64(entryCount/3), "entries read within a millisecond")
		previousCount = getReadCount()
		return follower.isVerified()
	})
	require.Greater(t, getReadCount(), uint64(entryCount*9/10))
	cluster.requireValueOnReplica(follower, "key", commitTimestamp, "new")
}
