package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// permitRecoveryWithout lets the first three nodes and absent commit what write does, restores the disks of those three,
// and permits a recovery with the node that missed it. absent is isolated, but still runs.
func (cluster *testCluster) permitRecoveryWithout(write func()) (absent *testNode, recovered []*testNode) {
	lagging, followers := cluster.waitForLeader(), cluster.listFollowers()
	copies, absent := cluster.copyDisks(), followers[3]
	lagging.cutPower()
	write()
	cluster.world.RunFor(time.Second)
	recovered = append(followers[:3:3], lagging)
	cluster.connectGroups(recovered)
	cluster.restoreDisks(copies, recovered...)
	cluster.world.RunFor(2 * time.Second)
	cluster.sendPermit(cluster.makePermitOf(testShardID, recovered))
	return absent, recovered
}

func (cluster *testCluster) recoverWithout(write func()) (absent *testNode, recovered []*testNode) {
	absent, recovered = cluster.permitRecoveryWithout(write)
	cluster.waitUntil("the recovery", 5*time.Second, recovered[0].isVerified)
	return absent, recovered
}

// putRows returns the commit timestamp of the last row.
func (cluster *testCluster) putRows(prefix string, rowCount int) (commitTimestamp uint64) {
	for index := range rowCount {
		commitTimestamp = cluster.put(fmt.Sprint(prefix, index), "value")
	}
	return commitTimestamp
}

func (cluster *testCluster) requireRowsOnEveryNode(prefix string, rowCount int, readTimestamp uint64, expected string) {
	cluster.t.Helper()
	for _, node := range cluster.nodes {
		for index := range rowCount {
			cluster.requireValueOnReplica(node, fmt.Sprint(prefix, index), readTimestamp, expected)
		}
	}
}

var returns = map[string]func(*testCluster, *testNode){
	"reconnects": func(*testCluster, *testNode) {},
	"restarts": func(cluster *testCluster, node *testNode) {
		node.kill()
		cluster.startNode(node)
	},
	"reboots": func(cluster *testCluster, node *testNode) {
		node.cutPower()
		cluster.startNode(node)
	},
}

func TestReplicaWithGivenUpEntriesIsRebuilt(t *testing.T) {
	for name, prepareReturn := range returns {
		for _, earlyRowCount := range []int{0, 30} {
			t.Run(fmt.Sprintf("%s after %d rows", name, earlyRowCount), func(t *testing.T) {
				cluster := startTestCluster(t, 5)
				absent, _ := cluster.recoverWithout(func() { cluster.putRows("given-up", 15) })
				cluster.putRows("early", earlyRowCount)
				prepareReturn(cluster, absent)
				cluster.connectGroups(cluster.nodes)
				cluster.world.RunFor(2 * time.Second)
				timestamp := cluster.putRows("later", 30)
				cluster.requireRowsOnEveryNode("later", 30, timestamp, "value")
				cluster.requireRowsOnEveryNode("given-up", 15, timestamp, "")
				require.Len(t, absent.store.ListGivenUpWrites(), 1)
			})
		}
	}
}

// The returning replica has the higher index and, in its own history, the later descriptor. The others have no leader.
func TestGivenUpSplitDoesNotReplaceTheRecoveredShard(t *testing.T) {
	const childID = testShardID + 1
	for name, prepareReturn := range returns {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			absent, recovered := cluster.recoverWithout(func() {
				cluster.putRows("given-up", 60)
				cluster.splitShard("m", childID)
			})
			cluster.putRows("later", 3)
			timestamp := cluster.putRows("split-off", 3)
			recovered[0].kill()
			recovered[3].kill()
			cluster.world.RunFor(3 * time.Second)
			prepareReturn(cluster, absent)
			cluster.connectGroups(cluster.nodes)
			cluster.world.RunFor(3 * time.Second)
			cluster.startNode(recovered[0])
			cluster.startNode(recovered[3])
			cluster.world.RunFor(2 * time.Second)
			cluster.requireRowsOnEveryNode("later", 3, timestamp, "value")
			cluster.requireRowsOnEveryNode("split-off", 3, timestamp, "value")
			_, hasChild := absent.findReplica(childID)
			require.False(t, hasChild)
			require.Len(t, absent.store.ListGivenUpWrites(), 2)
		})
	}
}

// The absent replica returns after each replica message of the recovery in turn, alone or while its candidate crashes.
// Either history may continue, but every replica must have the same one.
func TestReplicaReturnsAtEveryStepOfARecovery(t *testing.T) {
	t.Parallel()
	for _, hasCrash := range []bool{false, true} {
		for stepCount, isRecovered := 0, false; !isRecovered; stepCount++ {
			cluster := startTestCluster(t, 5)
			absent, recovered := cluster.permitRecoveryWithout(func() {
				cluster.putRows("given-up", 5)
				cluster.splitShard("m", testShardID+1)
			})
			var candidate *testNode
			messageCount := 0
			cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
				if candidate == nil && message.Raft.Type == raft.Vote && message.Raft.IsForced {
					candidate = from
				}
				if candidate != nil && from != absent && to != absent {
					messageCount++
				}
				return 0, true
			})
			cluster.world.RunUntil(func() bool { return messageCount > stepCount }, 5*time.Second)
			isRecovered = !slices.ContainsFunc(recovered, func(node *testNode) bool { return !node.isVerified() })
			cluster.world.SetFilter(nil)
			cluster.connectGroups(cluster.nodes)
			if hasCrash {
				candidate.cutPower()
				cluster.startNode(candidate)
			}
			cluster.world.RunFor(5 * time.Second)
			t.Logf("crash %t, step %d", hasCrash, stepCount)
			cluster.putRows("later", 3)
			timestamp := cluster.putRows("split-off", 3)
			cluster.requireRowsOnEveryNode("later", 3, timestamp, "value")
			cluster.requireRowsOnEveryNode("split-off", 3, timestamp, "value")
			cluster.requireRowsOnEveryNode("given-up", 5, timestamp, cluster.get("given-up0"))
		}
	}
}

// A second recovery is logged but not committed when the replicas that missed the first return.
func TestReplicasReturnBetweenTwoRecoveries(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartThreeAfterPowerLoss()
	cluster.sendPermit(cluster.makePermit(testShardID))
	cluster.put("first", "recovered")
	cluster.world.RunFor(time.Second)
	cluster.restartThreeAfterPowerLoss()
	cluster.filterReplicaMessages(func(_, _ *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		return 0, message.Raft.Type != raft.AppendResponse || message.Raft.IsRejected
	})
	cluster.sendPermit(cluster.makePermit(testShardID))
	cluster.world.RunFor(time.Second)
	cluster.world.SetFilter(nil)
	cluster.cutPowerAndRestart()
	require.Equal(t, "recovered", cluster.get("first"))
}

func TestReplicasThatLoseNothingJoinTheRecoveredShardWithoutSnapshots(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartThreeAfterPowerLoss()
	cluster.sendPermit(cluster.makePermit(testShardID))
	timestamp := cluster.putRows("later", 3)
	for _, node := range cluster.nodes[3:] {
		cluster.startNode(node)
	}
	cluster.requireRowsOnEveryNode("later", 3, timestamp, "value")
	for _, node := range cluster.nodes {
		info, _ := node.findReplica(testShardID)
		require.NotEqual(t, identity.Epoch(0), info.Descriptor.GetEpoch())
		require.Zero(t, node.store.GetStats().InstalledSnapshots)
		require.Empty(t, node.store.ListGivenUpWrites())
	}
}

// The three voters that answer look the same whether or not one of them has an old disk.
func TestRecoveryWithAnOldDiskKeepsAnAcknowledgedWrite(t *testing.T) {
	cluster := startTestCluster(t, 5)
	copies := cluster.copyDisks()
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	cluster.connectGroups([]*testNode{leader, followers[0], followers[1]})
	cluster.put("first", "acknowledged")
	leader.cutPower()
	followers[0].cutPower()
	cluster.restoreDisks(copies, followers[1:]...)
	cluster.connectGroups(cluster.nodes)
	cluster.requireNoLeader(testShardID)
	cluster.sendPermit(cluster.makePermit(testShardID))
	assert.Equal(knownbug.ExpectFailure(t, "known-recover-old-disk"), "acknowledged", cluster.get("first"))

	cluster.startNode(leader)
	cluster.waitUntil("a report of the loss", 5*time.Second, func() bool { return len(leader.store.ListGivenUpWrites()) == 1 })
}
