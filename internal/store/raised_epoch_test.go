package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// requireReplacement waits until the lineage on nodes 3 to 5 replaces that of givenUp.
func (cluster *testCluster) requireReplacement(givenUp *pb.ShardDescriptor) {
	cluster.t.Helper()
	for _, node := range cluster.nodes[2:] {
		cluster.waitUntil(fmt.Sprintf("the replacement on node %d", node.id), 10*time.Second, func() bool {
			order, _ := node.getDescriptor(testShardID).CompareLineage(givenUp)
			return order > 0
		})
	}
}

// The followers log the first entry of the raised epoch, and its leader restarts before the commit. Nodes 1 and 2
// are down, so the shard needs the leader's disk.
func TestLeaderThatRestartsWhileItRaisesTheEpochStaysIntact(t *testing.T) {
	cluster := startTestCluster(t, 5)
	var givenUp *pb.ShardDescriptor
	cluster.recoverTwice(time.Hour, 0, func() { givenUp = cluster.nodes[0].getDescriptor(testShardID) })
	cluster.put("later", "value")
	leader, isLogged := cluster.waitForLeader(), false
	cluster.filterReplicaMessages(func(_, _ *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		isAcknowledgement := message.Raft.Type == raft.AppendResponse && message.Epoch > givenUp.GetEpoch()
		isLogged = isLogged || isAcknowledgement
		return 0, !isAcknowledgement
	})
	cluster.startNode(cluster.nodes[0])
	cluster.waitUntil("a follower has logged the epoch", 5*time.Second, func() bool { return isLogged })
	cluster.nodes[0].kill()
	leader.kill()
	cluster.world.SetFilter(nil)
	cluster.startNode(leader)
	cluster.requireReplacement(givenUp)
	require.Equal(t, "value", cluster.get("later"))
}

// The returning replica is discarded while the surviving history has no leader. Either side then restarts, or both do.
func TestReplacementIsRecordedAfterTheProvingReplicaIsDiscarded(t *testing.T) {
	restartSurvivors := func(cluster *testCluster) {
		for _, node := range cluster.nodes[2:] {
			cluster.killAfterLogSync(node)
			cluster.startNode(node)
		}
	}
	for name, interrupt := range map[string]func(*testCluster){
		"returned node stops":     func(cluster *testCluster) { cluster.nodes[0].kill() },
		"surviving nodes restart": restartSurvivors,
		"every node restarts": func(cluster *testCluster) {
			cluster.nodes[0].kill()
			restartSurvivors(cluster)
			cluster.startNode(cluster.nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			var givenUp *pb.ShardDescriptor
			cluster.recoverTwice(0, 0, func() { givenUp = cluster.nodes[0].getDescriptor(testShardID) })
			cluster.put("later", "value")
			cluster.filterReplicaMessages(func(_, _ *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
				return 0, message.Kind != replica.KindRaft
			})
			restartSurvivors(cluster)
			cluster.startNode(cluster.nodes[0])
			cluster.waitUntil("the discard", 5*time.Second, func() bool { return cluster.nodes[0].store.GetStats().GivenUpReplicas > 0 })
			cluster.world.RunFor(100 * time.Millisecond)
			interrupt(cluster)
			cluster.world.SetFilter(nil)
			cluster.requireReplacement(givenUp)
		})
	}
}
