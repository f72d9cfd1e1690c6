package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

const largeValueBytes = 1 << 20

// stall pauses the node's loop and tasks for duration.
func (cluster *testCluster) stall(node *testNode, duration time.Duration) {
	if process := node.process; !process.IsPaused() {
		process.Pause()
		cluster.world.Schedule(duration, process.Resume)
	}
}

func (cluster *testCluster) countElections() (count uint64) {
	for _, node := range cluster.nodes {
		count += node.store.GetStats().Replicas.ElectionsWon
	}
	return count
}

// writeWithRetries sends request to the current leader, and again after each failure.
func (cluster *testCluster) writeWithRetries(request *pb.Request, timeout time.Duration) {
	cluster.t.Helper()
	cluster.waitUntil("a successful write", timeout, func() bool {
		leader := cluster.findLeader(testShardID)
		return leader != nil && cluster.sendRequest(leader, request, timeout).GetWrite() != nil
	})
}

func TestLargeEntryThatStallsEveryLeaderCommits(t *testing.T) {
	cluster := startTestCluster(t, 5)
	// Copying the entry takes 2 s, and it leaves only afterwards, ahead of the other replica messages.
	cluster.world.SetFilter(func(from, _ identity.NodeID, _ transport.Channel, payload []byte) bool {
		if node := cluster.nodes[from-1]; len(payload) >= largeValueBytes {
			wasCopied := node.copyEndTime != 0 && cluster.world.GetMonotonicTime()-node.copyEndTime < time.Second
			if !wasCopied {
				node.copyEndTime = cluster.world.GetMonotonicTime() + 2*time.Second
				cluster.stall(node, 2*time.Second)
			}
			return wasCopied && !node.process.IsPaused()
		}
		return true
	})
	for range 5 {
		cluster.writeWithRetries(cluster.makePut("large", makeIncompressibleValue(largeValueBytes)), 30*time.Second)
	}
	require.LessOrEqual(t, cluster.countElections(), uint64(8))
}

func TestSilentButLiveMajorityKeepsItsLeader(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader, electionCount := cluster.waitForLeader(), cluster.countElections()
	// On a slow network, one large entry blocks the replica channel, but not the heartbeats.
	endTime := cluster.world.GetMonotonicTime() + 5*time.Second
	cluster.world.SetFilter(func(from, _ identity.NodeID, channel transport.Channel, _ []byte) bool {
		return from != leader.id || channel != transport.ChannelReplica || cluster.world.GetMonotonicTime() >= endTime
	})
	require.NotNil(t, cluster.sendRequest(leader, cluster.makePut("key", "value"), 10*time.Second).GetWrite())
	require.Equal(t, electionCount, cluster.countElections())
}

func TestLargeEntryIsNotRepeatedWithEachHeartbeat(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	follower := cluster.listFollowers()[0]
	follower.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: 2 * time.Second, Max: 2 * time.Second})
	copyCount := 0
	cluster.world.SetFilter(func(_, to identity.NodeID, _ transport.Channel, payload []byte) bool {
		if to == follower.id && len(payload) >= largeValueBytes {
			copyCount++
		}
		return true
	})
	commitTimestamp := cluster.put("large", makeIncompressibleValue(largeValueBytes))
	cluster.world.ResetConnection(cluster.waitForLeader().id, follower.id)
	cluster.world.RunFor(10 * time.Second)
	cluster.requireValueOnReplica(follower, "first", commitTimestamp, "value")
	require.Equal(t, 1, copyCount)
}

func TestStarvedNodesElectALeaderAfterPowerLoss(t *testing.T) {
	for _, maxStall := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint(maxStall), func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			for range 10 {
				for _, node := range cluster.nodes {
					node.cutPower()
					cluster.startNode(node)
					node.process.SetCycleLatency(simenv.Latency{Min: maxStall / 3, Max: maxStall})
				}
				startTime, electionCount := cluster.world.GetMonotonicTime(), cluster.countElections()
				cluster.writeWithRetries(cluster.makePut("key", "value"), 40*maxStall)
				t.Log(cluster.world.GetMonotonicTime() - startTime)
				for range 10 {
					cluster.writeWithRetries(cluster.makePut("key", "value"), 10*maxStall)
				}
				require.LessOrEqual(t, cluster.countElections()-electionCount, uint64(2))
			}
		})
	}
}

// The one shard stands for the hundreds of a starved node, so each of its messages takes that node messageTime.
func TestVoterWithALongQueueCompletesARecoveryElection(t *testing.T) {
	for _, messageTime := range []time.Duration{30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond} {
		for starvedID := identity.NodeID(1); starvedID <= 5; starvedID++ {
			t.Run(fmt.Sprint(messageTime, " on node ", starvedID), func(t *testing.T) {
				cluster := startTestCluster(t, 5)
				for _, node := range cluster.nodes {
					node.cutPower()
					cluster.startNode(node)
				}
				cluster.chargeMessages(cluster.nodes[starvedID-1], messageTime)
				cluster.writeWithRetries(cluster.makePut("key", "value"), 200*messageTime)
			})
		}
	}
}

// chargeMessages makes the node's loop alternate between a millisecond of work and messageTime for each replica message that it has received.
func (cluster *testCluster) chargeMessages(node *testNode, messageTime time.Duration) {
	var owedTime time.Duration
	cluster.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, _ []byte) bool {
		if to == node.id && channel == transport.ChannelReplica {
			owedTime += messageTime
		}
		return true
	})
	var pay func()
	pay = func() {
		cluster.stall(node, owedTime)
		cluster.world.Schedule(owedTime+time.Millisecond, pay)
		owedTime = 0
	}
	pay()
}

func TestSlowFollowerHasBoundedLagAndConverges(t *testing.T) {
	for _, class := range []env.TaskClass{env.TaskApply, env.TaskLog} {
		t.Run(fmt.Sprint("task class ", class), func(t *testing.T) {
			cluster := startTestClusterWithMemory(t, 5, 16<<20)
			leader, follower := cluster.waitForLeader(), cluster.listFollowers()[0]
			electionCount := cluster.countElections()
			follower.process.SetTaskLatency(class, simenv.Latency{Min: 3 * time.Second, Max: 3 * time.Second})
			// 5 MiB/s for 30 s is 25 times the budget of the log.
			value := makeIncompressibleValue(100 << 10)
			var commitTimestamp uint64
			var highestLag time.Duration
			var highestLogBytes int64
			for index := range 1500 {
				startTime := cluster.world.GetMonotonicTime()
				commitTimestamp = cluster.put(fmt.Sprint("row", index%20), value)
				require.Less(t, cluster.world.GetMonotonicTime()-startTime, 500*time.Millisecond)
				cluster.world.RunFor(20 * time.Millisecond)
				info, _ := follower.findReplica(testShardID)
				highestLag, highestLogBytes = max(highestLag, info.Lag), max(highestLogBytes, follower.store.log.GetBytes())
				if info.Lag > replica.LagThreshold+500*time.Millisecond {
					require.NotNil(t, leader.store.TransferLeader(testShardID, follower.id))
				}
			}
			t.Log(highestLag, highestLogBytes, follower.store.GetStats().InstalledSnapshots)
			require.GreaterOrEqual(t, highestLag, replica.LagThreshold)
			require.Less(t, highestLag, 15*time.Second)
			require.Less(t, highestLogBytes, int64(24<<20))
			require.Equal(t, electionCount, cluster.countElections())

			follower.process.SetTaskLatency(class, simenv.Latency{Max: time.Millisecond})
			cluster.world.RunFor(10 * time.Second)
			info, _ := follower.findReplica(testShardID)
			require.Zero(t, info.Lag)
			cluster.requireValueOnReplica(follower, "row19", commitTimestamp, value)
		})
	}
}
