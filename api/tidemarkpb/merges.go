package tidemarkpb

import "bytes"

// HasReplaced reports whether descriptor, which is committed or nil, proves that the shard of other was merged into another.
// A shard gives up its start key in no other way. The parts of later splits keep that proof.
func (descriptor *ShardDescriptor) HasReplaced(other *ShardDescriptor) bool {
	return descriptor.GetMergeGeneration() > other.Generation && descriptor.Id != other.Id &&
		descriptor.GetShardID().IsSystem() == other.GetShardID().IsSystem() && descriptor.GetKeySpan().ContainsKey(other.Start)
}

// IsFollowedBy reports whether next, which may be nil, starts where descriptor ends.
func (descriptor *ShardDescriptor) IsFollowedBy(next *ShardDescriptor) bool {
	return len(descriptor.End) > 0 && bytes.Equal(descriptor.End, next.GetStart()) &&
		descriptor.GetShardID().IsSystem() == next.GetShardID().IsSystem()
}
