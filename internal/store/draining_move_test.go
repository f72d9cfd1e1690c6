package store

import (
	"testing"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestMoveReplacesLeaderWhileEveryRemainingVoterDrains(t *testing.T) {
	cluster := startTestCluster(t, 6)
	leader := cluster.waitForLeader()
	for _, node := range cluster.nodes {
		node.process.Post(func() { node.liveness.SetDraining(node != leader) })
	}
	leader.process.Post(func() { leader.liveness.Watch(6) })
	cluster.world.RunFor(time.Second)
	info, _ := leader.findReplica(testShardID)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, 6, info.Descriptor.FindReplica(leader.id).GetReplicaID(), done)
	})
	cluster.waitUntil("the removal", 5*time.Second, func() bool { return len(leader.store.shardsByID) == 0 })
	cluster.put("key", "value")
}
