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
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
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

// requireWriteGap runs measure on new clusters. Their nodes have different clocks, and so detect a failure at different times.
func requireWriteGap(t *testing.T, trialCount int, limit time.Duration, measure func(cluster *testCluster, trial int) time.Duration) {
	var longestGap, totalGap time.Duration
	for trial := range trialCount {
		cluster := startTestClusterWithMemory(t, 5, 64<<20)
		random := simenv.NewWorld(uint64(trial)).GetRandom()
		for _, node := range cluster.nodes {
			node.process.SetClockOffset(time.Duration(random.Int64N(int64(liveness.HeartbeatInterval))))
		}
		cluster.world.RunFor(time.Duration(random.Int64N(int64(liveness.HeartbeatInterval))))
		gap := measure(cluster, trial)
		longestGap, totalGap = max(longestGap, gap), totalGap+gap
	}
	t.Logf("mean %v, longest %v", (totalGap / time.Duration(trialCount)).Round(time.Millisecond), longestGap.Round(time.Millisecond))
	require.Less(t, longestGap, limit)
}

// nodeFault makes a node fail, and returns the function that brings it back.
type nodeFault struct {
	name   string
	inject func(cluster *testCluster, node *testNode) (repair func())
}

var nodeFaults = []nodeFault{
	{"killed", func(cluster *testCluster, node *testNode) func() {
		node.kill()
		return func() { cluster.startNode(node) }
	}},
	{"paused", func(_ *testCluster, node *testNode) func() {
		node.process.Pause()
		return node.process.Resume
	}},
	{"cut off", func(cluster *testCluster, node *testNode) func() {
		setBlocked := func(isBlocked bool) {
			for _, peer := range cluster.nodes {
				cluster.world.SetBlocked(node.id, peer.id, isBlocked && peer != node)
				cluster.world.SetBlocked(peer.id, node.id, isBlocked && peer != node)
			}
		}
		setBlocked(true)
		return func() { setBlocked(false) }
	}},
}

func TestTwoNodesFailAndReturnUnderLoad(t *testing.T) {
	for _, leaderFault := range nodeFaults {
		for _, followerFault := range nodeFaults {
			t.Run(leaderFault.name+", "+followerFault.name, func(t *testing.T) {
				requireWriteGap(t, 4, 600*time.Millisecond, func(cluster *testCluster, trial int) time.Duration {
					leader, follower := cluster.waitForLeader(), cluster.listFollowers()[trial%4]
					var repairLeader, repairFollower func()
					gap := cluster.measureWriteGap(func() {
						repairLeader, repairFollower = leaderFault.inject(cluster, leader), followerFault.inject(cluster, follower)
					})
					cluster.world.RunFor(time.Second)
					repairLeader()
					repairFollower()
					for range 100 {
						startTime := cluster.world.GetMonotonicTime()
						cluster.put("key", "value")
						require.Less(t, cluster.world.GetMonotonicTime()-startTime, 150*time.Millisecond)
						cluster.world.RunFor(10 * time.Millisecond)
					}
					require.True(t, leader.isVerified() && follower.isVerified())
					return gap
				})
			})
		}
	}
}

// Neither a stall of all nodes nor many failed campaigns may leave a long timeout behind.
func TestElectionFinishesSoonAfterItBecomesPossible(t *testing.T) {
	for _, lostType := range []raft.MessageType{raft.PreVote, raft.Vote, raft.VoteResponse} {
		t.Run(lostType.String(), func(t *testing.T) {
			requireWriteGap(t, 8, 2*time.Second, func(cluster *testCluster, trial int) time.Duration {
				for _, node := range cluster.nodes {
					cluster.stall(node, 5*time.Second)
				}
				cluster.world.RunFor(7 * time.Second)
				cluster.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
					message, _ := replica.DecodeMessage(payload)
					return channel != transport.ChannelReplica || message.Raft.Type != lostType
				})
				cluster.waitForLeader().kill()
				cluster.world.RunFor(time.Duration(trial) * 3 * time.Second)
				require.Nil(t, cluster.findLeader(testShardID))
				return cluster.measureWriteGap(func() { cluster.world.SetFilter(nil) })
			})
		})
	}
}

func TestLeaderFailureUnderLoad(t *testing.T) {
	blockMessages := func(isInbound bool) func(*testCluster, *testNode) {
		return func(cluster *testCluster, leader *testNode) {
			for _, node := range cluster.listFollowers() {
				cluster.world.SetBlocked(node.id, leader.id, isInbound)
				cluster.world.SetBlocked(leader.id, node.id, !isInbound)
			}
		}
	}
	for name, testCase := range map[string]struct {
		injectFault func(cluster *testCluster, leader *testNode)
		limit       time.Duration
	}{
		"kill":           {func(_ *testCluster, leader *testNode) { leader.kill() }, 100 * time.Millisecond},
		"pause":          {func(_ *testCluster, leader *testNode) { leader.process.Pause() }, 500 * time.Millisecond},
		"cannot send":    {blockMessages(false), 500 * time.Millisecond},
		"cannot receive": {blockMessages(true), 500 * time.Millisecond},
		"stalled disk":   {func(_ *testCluster, leader *testNode) { leader.process.SetStalled(env.TaskLog, true) }, 450 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			requireWriteGap(t, 40, testCase.limit, func(cluster *testCluster, _ int) time.Duration {
				return cluster.measureWriteGap(func() { testCase.injectFault(cluster, cluster.waitForLeader()) })
			})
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

// After a stall of all nodes, the only electable voter campaigns while the others do not answer.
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
