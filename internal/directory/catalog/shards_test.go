package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

func newDescriptor(id, generation uint64, start, end string, node identity.NodeID) *pb.ShardDescriptor {
	return &pb.ShardDescriptor{
		Id: id, Generation: generation, Start: []byte(start), End: []byte(end),
		Replicas: []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, node))}},
	}
}

func TestIndexesFollowMovesAndMerges(t *testing.T) {
	catalog := NewForNode(1)
	putShards := func(descriptors ...*pb.ShardDescriptor) {
		for _, descriptor := range descriptors {
			catalog.Put(&directorypb.Record{Sequence: catalog.GetLastSequence() + 1, Shard: descriptor})
		}
	}
	system := newDescriptor(uint64(identity.DirectoryShardID), 1, "", "", 2)
	left, middle, right := newDescriptor(4, 1, "", "g", 1), newDescriptor(3, 1, "g", "p", 1), newDescriptor(2, 1, "p", "", 2)
	putShards(right, system, left, middle)
	snapshot := catalog.SnapshotShards()
	require.Equal(t, []*pb.ShardDescriptor{middle, left}, slices.Collect(catalog.ListOwnShards()))
	require.Equal(t, []*pb.ShardDescriptor{left, middle, right}, slices.Collect(catalog.ListShardsFrom(false, nil)))
	require.Equal(t, []*pb.ShardDescriptor{middle, right}, slices.Collect(catalog.ListShardsFrom(false, []byte("h"))))
	require.Equal(t, []*pb.ShardDescriptor{system}, slices.Collect(catalog.ListShardsFrom(true, []byte("h"))))

	merged, moved := newDescriptor(4, 3, "", "p", 2), newDescriptor(2, 2, "p", "", 1)
	merged.MergeGeneration = 2
	putShards(merged, moved)
	require.Equal(t, []*pb.ShardDescriptor{moved}, slices.Collect(catalog.ListOwnShards()))
	require.Equal(t, []*pb.ShardDescriptor{merged, moved}, slices.Collect(catalog.ListShardsFrom(false, nil)))
	require.True(t, catalog.IsReplaced(middle))
	require.Equal(t, []*pb.ShardDescriptor{system, right, middle, left}, slices.Collect(snapshot.ListShards()))
}
