package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// A recovery gives up the move that has erased a voter. The power fails before the leader reaches that node, and removes the voter.
func TestShardWithAnErasedVoterRecoversFromAPowerLoss(t *testing.T) {
	cluster := startTestCluster(t, 6)
	copies, leader, erased := cluster.copyDisks(), cluster.waitForLeader(), cluster.listFollowers()[0]
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		descriptor := leader.getDescriptor(testShardID)
		leader.store.AddReplica(testShardID, descriptor.Generation, cluster.nodes[5].id, descriptor.FindReplica(erased.id).GetReplicaID(), done)
	})
	cluster.waitUntil("the removal", 10*time.Second, func() bool { return erased.store.GetStats().RemovedReplicas > 0 })
	recovered := slices.DeleteFunc(slices.Clone(cluster.nodes[:5]), func(node *testNode) bool { return node == erased })
	cluster.connectGroups(recovered)
	cluster.restoreDisks(copies, recovered...)
	cluster.recoverOn(testShardID, recovered)
	cluster.put("later", "value")

	cluster.cutPowerAndRestart()
	cluster.connectGroups(cluster.nodes)
	cluster.world.RunFor(30 * time.Second)
	if !assert.True(knownbug.ExpectFailure(t, "power-loss-waits-for-erased-voter"), cluster.findLeader(testShardID) != nil, "the shard has a leader") {
		cluster.recoverOn(testShardID, recovered)
	}
	require.Equal(t, "value", cluster.get("later"))
}
