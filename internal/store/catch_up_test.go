package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

const catchUpBacklogBytes = 16 << 20

// startCatchUp resumes a follower that lacks catchUpBacklogBytes, after some seconds of small writes. It returns the bytes that it has been sent since.
func startCatchUp(t *testing.T) (cluster *testCluster, followers []*testNode, sentBytes *int) {
	cluster, sentBytes = startTestClusterWithMemory(t, 5, 1<<30), new(int)
	followers = cluster.listFollowers()
	followers[0].process.Pause()
	cluster.world.RunFor(time.Second)
	value := makeIncompressibleValue(32 << 10)
	for range catchUpBacklogBytes / len(value) {
		cluster.put("large", value)
	}
	cluster.writeSteadily(5 * time.Second)
	cluster.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		if channel == transport.ChannelReplica && to == followers[0].id {
			*sentBytes += len(payload)
		}
		return true
	})
	followers[0].process.Resume()
	return cluster, followers, sentBytes
}

func (cluster *testCluster) writeSteadily(duration time.Duration) {
	for endTime := cluster.world.GetMonotonicTime() + duration; cluster.world.GetMonotonicTime() < endTime; {
		cluster.put("key", "value")
		cluster.world.RunFor(5 * time.Millisecond)
	}
}

func TestCatchUpBesideWritesStartsSlowlyAndAccelerates(t *testing.T) {
	cluster, _, sentBytes := startCatchUp(t)
	cluster.writeSteadily(500 * time.Millisecond)
	require.Less(t, *sentBytes, catchUpBacklogBytes/4)
	cluster.writeSteadily(3 * time.Second)
	require.Greater(t, *sentBytes, catchUpBacklogBytes)
}

func TestCatchUpThatAQuorumNeedsIsNotPaced(t *testing.T) {
	cluster, followers, _ := startCatchUp(t)
	cluster.writeSteadily(200 * time.Millisecond)
	leader := cluster.waitForLeader()
	followers[1].kill()
	followers[2].kill()
	for range 10 { // Proposals without commits would hold the rate at its minimum.
		cluster.sendRequest(leader, cluster.makePut("key", "value"), 50*time.Millisecond)
	}
	require.NotNil(t, cluster.sendRequest(leader, cluster.makePut("key", "value"), 50*time.Millisecond).GetWrite())
}

func TestCatchUpIsNotPacedWhileTheOtherFollowersCannotLog(t *testing.T) {
	cluster, followers, _ := startCatchUp(t)
	cluster.writeSteadily(200 * time.Millisecond)
	leader := cluster.waitForLeader()
	followers[1].process.SetStalled(env.TaskLog, true)
	followers[2].process.SetStalled(env.TaskLog, true)
	startTime := cluster.world.GetMonotonicTime()
	for cluster.sendRequest(leader, cluster.makePut("key", "value"), 50*time.Millisecond).GetWrite() == nil {
	}
	require.Less(t, cluster.world.GetMonotonicTime()-startTime, 600*time.Millisecond)
}

// The catch-up of its other shard has used up the new leader's rate, and it knows no MatchIndex of the returned followers.
func TestNewLeaderDoesNotPaceTheCatchUpThatItsQuorumNeeds(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 5, 1<<30)
	childLeader, others := cluster.splitAndListChildVoters(testShardID + 1)
	cluster.transferLeadership(cluster.waitForLeader(), others[0])
	cluster.waitUntil("the transfer", time.Second, func() bool { return cluster.findLeader(testShardID) == others[0] })
	writeToBothShards := func(duration time.Duration) {
		for endTime := cluster.world.GetMonotonicTime() + duration; cluster.world.GetMonotonicTime() < endTime; {
			cluster.put("z", "value")
			cluster.writeSteadily(time.Millisecond)
		}
	}
	cluster.requestCheckpoints()
	writeToBothShards(time.Second)
	for _, lagging := range others[2:] {
		lagging.process.Pause()
	}
	cluster.world.RunFor(time.Second)
	value := makeIncompressibleValue(32 << 10)
	for range catchUpBacklogBytes / len(value) {
		cluster.put("large", value)
		cluster.put("z", value)
	}
	writeToBothShards(5 * time.Second)
	for _, lagging := range others[2:] {
		lagging.process.Resume()
	}
	writeToBothShards(300 * time.Millisecond)
	childLeader.kill()
	others[1].kill()
	startTime := cluster.world.GetMonotonicTime()
	for cluster.sendRequest(others[0], cluster.makePut("z", "value"), 20*time.Millisecond).GetWrite() == nil {
		cluster.writeSteadily(10 * time.Millisecond)
	}
	require.Less(t, cluster.world.GetMonotonicTime()-startTime, 600*time.Millisecond)
}
