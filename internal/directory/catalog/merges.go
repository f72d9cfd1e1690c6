package catalog

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// No record marks a merged shard. Each copy of the catalog drops it on receiving a descriptor that has replaced it.

// compareStarts orders descriptors by key space and start key.
func compareStarts(left, right *pb.ShardDescriptor) int {
	if isSystem := left.GetShardID().IsSystem(); isSystem != right.GetShardID().IsSystem() {
		if isSystem {
			return -1
		}
		return 1
	}
	return bytes.Compare(left.Start, right.Start)
}

// searchStart returns the index in idsByStart of the first shard that does not start before descriptor.
func (catalog *Catalog) searchStart(descriptor *pb.ShardDescriptor) int {
	index, _ := slices.BinarySearchFunc(catalog.idsByStart, descriptor, func(id identity.ShardID, descriptor *pb.ShardDescriptor) int {
		return compareStarts(catalog.GetShard(id), descriptor)
	})
	return index
}

// ListReplacedShards returns the recorded shards that descriptor has replaced.
func (catalog *Catalog) ListReplacedShards(descriptor *pb.ShardDescriptor) (ids []identity.ShardID) {
	if descriptor.GetMergeGeneration() == 0 {
		return nil
	}
	for _, id := range catalog.idsByStart[catalog.searchStart(descriptor):] {
		other := catalog.GetShard(id)
		if id.IsSystem() != descriptor.GetShardID().IsSystem() || !descriptor.GetKeySpan().EndsAfter(other.Start) {
			break
		}
		if descriptor.HasReplaced(other) {
			ids = append(ids, id)
		}
	}
	return ids
}

// IsReplaced reports whether a recorded shard has replaced descriptor.
func (catalog *Catalog) IsReplaced(descriptor *pb.ShardDescriptor) bool {
	for _, id := range catalog.idsByStart[max(catalog.searchStart(descriptor)-1, 0):] {
		other := catalog.GetShard(id)
		if other.HasReplaced(descriptor) || compareStarts(other, descriptor) > 0 {
			return other.HasReplaced(descriptor)
		}
	}
	return false
}

// removeReplacedShards removes and returns the shards that descriptor, which may be nil, has replaced.
func (catalog *Catalog) removeReplacedShards(descriptor *pb.ShardDescriptor) []identity.ShardID {
	ids := catalog.ListReplacedShards(descriptor)
	for _, id := range ids {
		isRemoved := func(other identity.ShardID) bool { return other == id }
		catalog.shardIDs, catalog.idsByStart = slices.DeleteFunc(catalog.shardIDs, isRemoved), slices.DeleteFunc(catalog.idsByStart, isRemoved)
		catalog.addReplicaCounts(catalog.GetShard(id), -1)
		catalog.records.Remove(GetShardKey(id))
	}
	return ids
}
