package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// Release 0.1.0 moved a parent's replicas before a quorum held the child, so its descriptor can prove such a removal.
func TestReplicaRemovedByTheFirstReleaseKeepsItsLoggedSplit(t *testing.T) {
	const childID = testShardID + 1
	for name, test := range map[string]struct {
		parentEnd, ownerStart string
		ownerID               identity.ShardID
	}{
		"committed":                 {"m", "m", childID},
		"another split at its key":  {"m", "m", childID + 1},
		"another split at a prefix": {"g", "g", childID + 1},
		"no split":                  {},
	} {
		t.Run(name, func(t *testing.T) {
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
			moved.Generation, moved.End = moved.Generation+4, []byte(test.parentEnd)
			moved.Replicas = slices.DeleteFunc(moved.Replicas, func(member *pb.ReplicaDescriptor) bool { return member.GetNode() == late.id })
			observeRemoval := func() {
				late.process.Post(func() { late.store.ObserveDescriptor(moved) })
				cluster.world.RunFor(time.Second)
			}
			if observeRemoval(); test.ownerID != 0 {
				require.True(t, late.store.HasShardFiles(testShardID), "the node has erased one of the three copies of the split-off row")
				require.False(t, late.store.HasShardFiles(childID), "nothing proves the split yet")
				owner := proto.CloneOf(info.Descriptor)
				owner.Id, owner.Generation, owner.Start = uint64(test.ownerID), owner.Generation+1, []byte(test.ownerStart)
				late.store.options.Routes.Update(&pb.Route{Shard: owner})
				observeRemoval()
				observeRemoval()
			}
			require.False(t, late.store.HasShardFiles(testShardID))
			if test.ownerID == childID {
				cluster.requireRowsOfChild(late, childID)
			} else {
				require.False(t, late.store.HasShardFiles(childID))
			}
		})
	}
}
