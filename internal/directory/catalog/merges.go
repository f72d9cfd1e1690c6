package catalog

import (
	"bytes"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// No record marks a merged shard. Each copy of the catalog drops it on receiving a descriptor that has replaced it.

// ListReplacedShards returns the recorded shards that descriptor has replaced.
func (catalog *Catalog) ListReplacedShards(descriptor *pb.ShardDescriptor) (ids []identity.ShardID) {
	if descriptor.GetMergeGeneration() == 0 {
		return nil
	}
	for other := range catalog.ListShardsFrom(descriptor.GetShardID().IsSystem(), descriptor.Start) {
		if !descriptor.GetKeySpan().EndsAfter(other.Start) {
			break
		}
		if bytes.Compare(other.Start, descriptor.Start) >= 0 && descriptor.HasReplaced(other) {
			ids = append(ids, other.GetShardID())
		}
	}
	return ids
}

// IsReplaced reports whether a recorded shard has replaced descriptor.
func (catalog *Catalog) IsReplaced(descriptor *pb.ShardDescriptor) bool {
	for other := range catalog.ListShardsFrom(descriptor.GetShardID().IsSystem(), descriptor.Start) {
		if other.HasReplaced(descriptor) || bytes.Compare(other.Start, descriptor.Start) > 0 {
			return other.HasReplaced(descriptor)
		}
	}
	return false
}

// removeReplacedShards removes and returns the shards that descriptor has replaced.
func (catalog *Catalog) removeReplacedShards(descriptor *pb.ShardDescriptor) []identity.ShardID {
	ids := catalog.ListReplacedShards(descriptor)
	for _, id := range ids {
		catalog.unindexShard(catalog.GetShard(id))
		catalog.records.Remove(GetShardKey(id))
	}
	return ids
}

// MayKeepReplacedShard reports whether a descriptor follows keys that have none. A copy that has skipped a merge for a later split
// keeps the merge's source until the split's other part is recorded.
func (catalog *Catalog) MayKeepReplacedShard() bool {
	for _, isSystem := range [...]bool{true, false} {
		var coveredEnd []byte
		for descriptor := range catalog.ListShardsFrom(isSystem, nil) {
			if bytes.Compare(descriptor.Start, coveredEnd) > 0 {
				return true
			} else if len(descriptor.End) == 0 {
				break
			} else if bytes.Compare(descriptor.End, coveredEnd) > 0 {
				coveredEnd = descriptor.End
			}
		}
	}
	return false
}
