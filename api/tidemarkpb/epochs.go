package tidemarkpb

import "github.com/wilvane/tidemark/internal/identity"

// GetEpoch returns the history that the descriptor belongs to.
func (descriptor *ShardDescriptor) GetEpoch() identity.Epoch {
	return identity.GetEpoch(descriptor.GetGeneration())
}

// HasGivenUp reports whether a recovery of the descriptor's shard has given up the split that created other.
// In one history, a shard keeps its start key for ever.
func (descriptor *ShardDescriptor) HasGivenUp(other *ShardDescriptor) bool {
	isDirectory := descriptor.GetShardID() == identity.DirectoryShardID || other.GetShardID() == identity.DirectoryShardID
	return descriptor.GetEpoch() > other.GetEpoch() && !isDirectory && descriptor.Id != other.Id &&
		descriptor.GetKeySpan().ContainsKey(other.Start)
}
