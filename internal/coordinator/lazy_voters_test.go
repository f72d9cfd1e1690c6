package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderPollsItsLazyFollowersOnlyIfANeighborIsLate(t *testing.T) {
	cluster := startCluster(t, 1)
	leader, _ := cluster.findLeader("a")
	cluster.requireSuccess(leader, newCutoffRequest("a", "z")) // The leader learns the rejoin checksums.
	cluster.world.RunFor(time.Second)
	var commit uint64
	for isHedged := true; isHedged; { // A hedge would make a third follower prompt.
		hedgeCount := leader.Store.GetStats().Replicas.Hedges
		commit = cluster.requireSuccess(leader, newPuts("a")).Write.CommitTimestamp
		isHedged = leader.Store.GetStats().Replicas.Hedges > hedgeCount
	}
	countCutoffCalls := func() uint64 {
		startCount, startTime := leader.Endpoint.GetStats().CallCount, cluster.world.GetMonotonicTime()
		require.GreaterOrEqual(t, cluster.requireSuccess(leader, newCutoffRequest("a", "z")).GetTimestamp.GetTimestamp(), commit)
		require.Less(t, cluster.world.GetMonotonicTime()-startTime, 20*time.Millisecond)
		return leader.Endpoint.GetStats().CallCount - startCount
	}
	require.EqualValues(t, 3, countCutoffCalls())
	cluster.getNextNode(leader).process.Pause()
	require.EqualValues(t, 5, countCutoffCalls())
}
