package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

// recoverWithout lets the first three nodes and absent commit what write does, restores the disks of those three,
// and recovers the shard with the node that missed it. absent is isolated, but still runs.
func (cluster *testCluster) recoverWithout(write func()) (absent *testNode, recovered []*testNode) {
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
