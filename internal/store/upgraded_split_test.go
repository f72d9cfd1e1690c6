package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/transport"
)

// Release 0.1.0 moved a parent's replicas before a quorum held the child, so its descriptor can prove such a removal.
func TestReplicaRemovedByTheFirstReleaseKeepsItsLoggedSplit(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.world.RunFor(time.Second)
	late := cluster.logSplitOnThree(childID)
	cluster.world.SetFilter(func(from, to identity.NodeID, _ transport.Channel, _ []byte) bool {
		return from != late.id && to != late.id
	})
	cluster.startNode(late)
	cluster.world.RunFor(time.Millisecond)
	info, _ := late.findReplica(testShardID)
	moved := proto.CloneOf(info.Descriptor)
	moved.Generation, moved.End = moved.Generation+4, []byte("m")
	moved.Replicas = slices.DeleteFunc(moved.Replicas, func(member *pb.ReplicaDescriptor) bool { return member.GetNode() == late.id })
	late.process.Post(func() { late.store.ObserveDescriptor(moved) })
	cluster.world.RunFor(time.Second)
	assert.True(knownbug.ExpectFailure(t, "upgraded-split-erased"), late.store.HasShardFiles(testShardID) || late.store.HasShardFiles(childID),
		"the node has erased one of the three copies of the split-off row")
}
