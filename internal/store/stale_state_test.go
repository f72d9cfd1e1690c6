package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/store/snapshot"
	"github.com/wilvane/tidemark/internal/transport"
)

func TestSnapshotFromBeforeAnAppliedSplitIsComplete(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader, follower := cluster.waitForLeader(), cluster.listFollowers()[0]
	local := follower.store.shardsByID[testShardID]
	incoming := &snapshot.Incoming{State: local.replica.GetState(), Spec: lsm.TreeSpec{ShardID: testShardID, ReplicaID: local.replicaID}}
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("g")}, []identity.ShardID{3}, done)
	})
	cluster.waitUntil("the split", time.Second, func() bool { return len(follower.store.shardsByID) == 2 })
	reply := snapshotInstaller{follower.store}.CheckSnapshot(incoming)
	require.True(t, reply.IsComplete, reply.Refusal)
}

func TestCorruptReplicaLearnsOfItsRemoval(t *testing.T) {
	cluster := startTestCluster(t, 6)
	leader, corrupt := cluster.waitForLeader(), cluster.listFollowers()[0]
	cluster.world.SetFilter(func(from, to identity.NodeID, _ transport.Channel, _ []byte) bool {
		return from != corrupt.id && to != corrupt.id
	})
	corrupt.process.Post(func() {
		corrupt.store.Scrubber.ReportStorageError(corrupt.store.shardsByID[testShardID].replica.GetMachine(), lsm.ErrCorruption)
	})
	info, _ := leader.findReplica(testShardID)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, cluster.nodes[5].id, info.Descriptor.FindReplica(corrupt.id).GetReplicaID(), done)
	})
	cluster.world.RunFor(2 * time.Second)
	require.Len(t, corrupt.store.Repair.ListCorruptShards(), 1)
	cluster.world.SetFilter(nil)
	cluster.waitUntil("the removal", 2*time.Second, func() bool { return len(corrupt.store.shardsByID) == 0 })
}
