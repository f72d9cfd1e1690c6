package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// makePermit returns what an operator would be shown now.
func (cluster *testCluster) makePermit(id identity.ShardID) *pb.RecoveryPermit {
	return cluster.makePermitOf(id, cluster.nodes)
}

func (*testCluster) makePermitOf(id identity.ShardID, reachable []*testNode) *pb.RecoveryPermit {
	reports := map[identity.NodeID]*pb.ReplicaStatus{}
	for _, node := range reachable {
		if info, isFound := node.findReplica(id); isFound {
			reports[node.id] = info.MakeReport()
		}
	}
	return rejoin.MakePermit(id, reports)
}

func (cluster *testCluster) sendPermit(permit *pb.RecoveryPermit) {
	for _, node := range cluster.nodes {
		node.process.Post(func() { node.store.PermitRecovery(permit) })
	}
}

// restartThreeAfterPowerLoss leaves nodes 4 and 5 down.
func (cluster *testCluster) restartThreeAfterPowerLoss() {
	for _, node := range cluster.nodes {
		node.cutPower()
	}
	for _, node := range cluster.nodes[:3] {
		cluster.startNode(node)
	}
	cluster.world.RunFor(time.Second)
}

func (cluster *testCluster) requireNoLeader(id identity.ShardID) {
	cluster.t.Helper()
	cluster.world.RunFor(5 * time.Second)
	require.Nil(cluster.t, cluster.findLeader(id))
}

func TestPermitIsUsedOnce(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartThreeAfterPowerLoss()
	permit := cluster.makePermit(testShardID)
	cluster.sendPermit(permit)
	require.Equal(t, "value", cluster.get("first"))

	cluster.nodes[0].cutPower()
	cluster.startNode(cluster.nodes[0])
	cluster.world.RunFor(5 * time.Second)
	cluster.sendPermit(permit)
	cluster.requireNoLeader(testShardID)
}

func TestPermitCoversOnlyItsShard(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.splitShard("g", childID)
	cluster.put("last", "value")
	cluster.world.RunFor(time.Second)
	cluster.restartThreeAfterPowerLoss()
	cluster.sendPermit(cluster.makePermit(testShardID))
	require.Equal(t, "value", cluster.get("first"))
	cluster.requireNoLeader(childID)
}

// The operator accepts one missing voter. Another fails, or loses data, before the permit arrives.
func TestPermitCoversOnlyTheReplicasAsShown(t *testing.T) {
	for name, change := range map[string]func(*testCluster, *testNode){
		"missing": func(*testCluster, *testNode) {},
		"damaged": func(cluster *testCluster, node *testNode) {
			corruptFiles(".log")(node)
			cluster.startNode(node)
		},
		"restarted": func(cluster *testCluster, node *testNode) { cluster.startNode(node) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.restartThreeAfterPowerLoss()
			cluster.startNode(cluster.nodes[3])
			cluster.world.RunFor(time.Second)
			permit := cluster.makePermit(testShardID)
			cluster.nodes[3].cutPower()
			change(cluster, cluster.nodes[3])
			cluster.world.RunFor(time.Second)
			cluster.sendPermit(permit)
			cluster.requireNoLeader(testShardID)

			cluster.sendPermit(cluster.makePermit(testShardID))
			require.Equal(t, "value", cluster.get("first"))
		})
	}
}

// One holder of a write has an old disk, and the others are missing. One returns before the permit arrives.
func TestVoterThatReturnsTakesPartDespiteThePermit(t *testing.T) {
	cluster := startTestCluster(t, 5)
	copies := cluster.copyDisks()
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	cluster.connectGroups([]*testNode{leader, followers[0], followers[1]})
	cluster.put("first", "acknowledged")
	leader.cutPower()
	followers[0].cutPower()
	cluster.restoreDisks(copies, followers[1:]...)
	cluster.connectGroups(cluster.nodes)
	cluster.world.RunFor(time.Second)
	permit := cluster.makePermit(testShardID)
	cluster.startNode(leader)
	cluster.world.RunFor(time.Second)
	cluster.sendPermit(permit)
	require.Equal(t, "acknowledged", cluster.get("first"))
}
