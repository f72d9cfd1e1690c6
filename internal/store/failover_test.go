package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/transport"
)

// measureWriteGap writes to every node each 5 ms, injects a fault, and returns the time until a later write is acknowledged.
func (cluster *testCluster) measureWriteGap(injectFault func()) time.Duration {
	var acknowledgedTime, faultTime time.Duration
	sendWrites := func() {
		isAfterFault := faultTime != 0
		for _, node := range cluster.nodes {
			request := cluster.makePut("key", "value")
			node.process.Post(func() {
				node.store.Serve(request, func(response *pb.Response) {
					if response.Error == nil && isAfterFault && acknowledgedTime == 0 {
						acknowledgedTime = cluster.world.GetMonotonicTime()
					}
				})
			})
		}
		cluster.world.RunFor(5 * time.Millisecond)
	}
	for range 60 + cluster.world.GetRandom().IntN(20) {
		sendWrites()
	}
	injectFault()
	for faultTime = cluster.world.GetMonotonicTime(); acknowledgedTime == 0; sendWrites() {
		require.Less(cluster.t, cluster.world.GetMonotonicTime()-faultTime, 10*time.Second)
	}
	return acknowledgedTime - faultTime
}

// TestLeaderFailureUnderLoad gives the nodes different clocks, so that they detect a failure at different times.
func TestLeaderFailureUnderLoad(t *testing.T) {
	blockMessages := func(isInbound bool) func(*testCluster, *testNode, *testNode) {
		return func(cluster *testCluster, leader, _ *testNode) {
			for _, node := range cluster.listFollowers() {
				cluster.world.SetBlocked(node.id, leader.id, isInbound)
				cluster.world.SetBlocked(leader.id, node.id, !isInbound)
			}
		}
	}
	for name, testCase := range map[string]struct {
		injectFault func(cluster *testCluster, leader, other *testNode)
		limit       time.Duration
	}{
		"kill":           {func(_ *testCluster, leader, _ *testNode) { leader.kill() }, 100 * time.Millisecond},
		"pause":          {func(_ *testCluster, leader, _ *testNode) { leader.process.Pause() }, 650 * time.Millisecond},
		"cannot send":    {blockMessages(false), 650 * time.Millisecond},
		"cannot receive": {blockMessages(true), 650 * time.Millisecond},
		"stalled disk":   {func(_ *testCluster, leader, _ *testNode) { leader.process.SetStalled(env.TaskLog, true) }, 450 * time.Millisecond},
		"two paused":     {func(_ *testCluster, leader, other *testNode) { leader.process.Pause(); other.process.Pause() }, 650 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			const trialCount = 40
			var longestGap, totalGap time.Duration
			for trial := range trialCount {
				cluster := startTestClusterWithMemory(t, 5, 64<<20)
				random := simenv.NewWorld(uint64(trial)).GetRandom()
				for _, node := range cluster.nodes {
					node.process.SetClockOffset(time.Duration(random.Int64N(int64(liveness.HeartbeatInterval))))
				}
				cluster.world.RunFor(time.Duration(random.Int64N(int64(liveness.HeartbeatInterval))))
				leader, other := cluster.waitForLeader(), cluster.listFollowers()[trial%4]
				gap := cluster.measureWriteGap(func() { testCase.injectFault(cluster, leader, other) })
				longestGap, totalGap = max(longestGap, gap), totalGap+gap
			}
			t.Logf("mean %v, longest %v", (totalGap / trialCount).Round(time.Millisecond), longestGap.Round(time.Millisecond))
			require.Less(t, longestGap, testCase.limit)
		})
	}
}

func TestSharedDiskStallMovesNoLeadership(t *testing.T) {
	cluster := startTestCluster(t, 5)
	electionCount := cluster.countElections()
	for _, node := range cluster.nodes {
		node.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: time.Second, Max: time.Second})
	}
	require.Less(t, cluster.measureWriteGap(func() {}), 3*time.Second)
	require.Equal(t, electionCount, cluster.countElections())
	require.Zero(t, cluster.waitForLeader().store.GetStats().Replicas.LeaderTransfers)
}

func TestCampaignDoesNotReadTheBacklog(t *testing.T) {
	const entryCount = 200
	cluster := startTestClusterWithMemory(t, 5, 128<<20)
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	for _, follower := range followers {
		follower.process.SetStalled(env.TaskApply, true)
	}
	value := makeIncompressibleValue(128 << 10)
	for range entryCount {
		cluster.put("key", value)
	}
	cluster.world.RunFor(time.Second)
	countReads := func() (readCount uint64) {
		for _, follower := range followers {
			readCount += follower.store.GetStats().Log.CacheMissCount
		}
		return readCount
	}
	previousCount := countReads()
	leader.kill()
	cluster.waitForLeader()
	require.Equal(t, previousCount, countReads())

	for _, follower := range followers {
		follower.process.SetStalled(env.TaskApply, false)
	}
	require.Equal(t, value, cluster.get("key"))
	require.Greater(t, countReads(), previousCount, "the backlog must exceed the entry cache")
}

// A stall of all nodes lengthens the backoff to tens of seconds. The only electable voter campaigns
// while the others do not answer.
func TestVotersThatReturnDoNotWaitForTheNextCampaign(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.process.Pause()
	}
	cluster.world.RunFor(5 * time.Second)
	for _, node := range cluster.nodes {
		node.process.Resume()
	}
	cluster.world.RunFor(2 * time.Second)
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	cluster.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, _ []byte) bool {
		return channel != transport.ChannelReplica || to == leader.id || to == followers[0].id
	})
	require.Nil(t, cluster.sendRequest(leader, cluster.makePut("key", "uncommitted"), time.Second))
	leader.kill()
	cluster.world.RunFor(time.Second)
	for _, node := range followers[1:] {
		node.kill()
	}
	cluster.world.SetFilter(nil)
	cluster.startNode(followers[1])
	cluster.startNode(followers[2])
	cluster.waitUntil("a leader", 2*time.Second, func() bool { return cluster.findLeader(testShardID) != nil })
	require.Equal(t, "value", cluster.get("first"))
}
