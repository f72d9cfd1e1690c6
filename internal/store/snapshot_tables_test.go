package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/version"
)

// startClusterWithTables returns six nodes with bounded tables of 256 KiB, of which the shard fills several.
func startClusterWithTables(t *testing.T) *testCluster {
	cluster := startTestCluster(t, 6)
	for _, node := range cluster.nodes {
		node.fileSystem.SetCapacity(128 << 20)
		node.store.Scheduler.SetClusterVersion(version.LatestClusterVersion)
	}
	cluster.fillShard()
	return cluster
}

func (cluster *testCluster) addLearnerOnLastNode() {
	leader := cluster.waitForLeader()
	info, _ := leader.findReplica(testShardID)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, 6, info.Descriptor.FindReplica(leader.id%5+1).GetReplicaID(), done)
	})
}

// waitForLearner returns the node that has sent the snapshot.
func (cluster *testCluster) waitForLearner(timeout time.Duration) (sender *testNode) {
	cluster.waitUntil("a verified replica on node 6", timeout, cluster.nodes[5].isVerified)
	cluster.requireValueOnReplica(cluster.nodes[5], "row007", cluster.put("last", ""), makeIncompressibleValue(8<<10))
	require.EqualValues(cluster.t, 1, cluster.nodes[5].store.stats.InstalledSnapshots)
	for _, node := range cluster.nodes {
		if node.store.sender.GetStats().SentCount > 0 {
			sender = node
		}
	}
	return sender
}

func TestFollowerSendsTablesWhileTheLeaderKeepsItsLog(t *testing.T) {
	cluster := startClusterWithTables(t)
	for _, node := range cluster.nodes {
		node.store.sender.SetRateLimit(1 << 20)
	}
	leader := cluster.waitForLeader()
	cluster.addLearnerOnLastNode()
	cluster.fillShard() // The log would otherwise be truncated several times.
	stats := cluster.waitForLearner(5 * time.Second).store.sender.GetStats()
	require.True(t, stats.TablesCount == 1 && stats.DelegatedCount == 1, "%+v", stats)
	require.Zero(t, leader.store.sender.GetStats().SentBytes)
}

func TestLeaderSendsTheSnapshotAfterItsFollowerHasFailed(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){"crash": (*testNode).kill, "corrupt tables": corruptFiles(".table")} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithTables(t)
			followers := cluster.listFollowers()
			for _, node := range followers {
				node.store.sender.SetRateLimit(1 << 20)
			}
			leader := cluster.waitForLeader()
			cluster.addLearnerOnLastNode()
			cluster.waitUntil("the fault at the sender", time.Second, func() bool {
				for _, node := range followers {
					if node.store.sender.GetRunningCount() > 0 {
						injectFault(node)
						return true
					}
				}
				return false
			})
			require.Same(t, leader, cluster.waitForLearner(10*time.Second))
		})
	}
}

func TestReceiverWithoutSpaceForGarbageGetsMergedRows(t *testing.T) {
	cluster := startClusterWithTables(t)
	cluster.nodes[5].fileSystem.SetCapacity(4 << 20)
	cluster.world.RunFor(2 * time.Second)
	cluster.addLearnerOnLastNode()
	require.Zero(t, cluster.waitForLearner(5*time.Second).store.sender.GetStats().TablesCount)
}
