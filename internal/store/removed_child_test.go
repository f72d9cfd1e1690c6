package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// A repaired node can repeat a split whose child has left it, and only the directory's descriptor says so.
func TestSplitDoesNotRecreateAChildThatTheDirectoryProvesRemoved(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	repaired := cluster.listFollowers()[0]
	repaired.store.SetDescriptorLookup(func(id identity.ShardID) *pb.ShardDescriptor {
		return map[identity.ShardID]*pb.ShardDescriptor{childID: {Id: uint64(childID), NextReplicaSequence: 11}}[id]
	})
	leader := cluster.waitForLeader()
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{childID}, done)
	})
	cluster.world.RunFor(time.Second)
	require.EqualValues(t, 1, repaired.store.GetStats().Replicas.Splits)
	require.False(t, repaired.store.HasShardFiles(childID))
}
