package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A recovery gives up the move that has erased a voter. That voter gets its replica back.
func TestShardWithAnErasedVoterRecoversFromAPowerLoss(t *testing.T) {
	cluster := startTestCluster(t, 6)
	copies, leader, erased := cluster.copyDisks(), cluster.waitForLeader(), cluster.listFollowers()[0]
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		descriptor := leader.getDescriptor(testShardID)
		leader.store.AddReplica(testShardID, descriptor.Generation, cluster.nodes[5].id, descriptor.FindReplica(erased.id).GetReplicaID(), done)
	})
	cluster.waitUntil("the removal", 10*time.Second, func() bool { return erased.store.GetStats().RemovedReplicas > 0 })
	recovered := slices.DeleteFunc(slices.Clone(cluster.nodes[:5]), func(node *testNode) bool { return node == erased })
	cluster.restoreDisks(copies, recovered...)
	cluster.recoverOn(cluster.nodes[:5])
	timestamp := cluster.put("later", "value")

	cluster.cutPowerAndRestart()
	require.Equal(t, "value", cluster.get("later"))
	cluster.requireValueOnReplica(erased, "later", timestamp, "value")
}
