package tidemarkpb

// HasReplaced reports whether descriptor, which is committed or nil, proves that the shard of other was merged into another.
// A shard gives up its start key in no other way. The parts of later splits keep that proof.
func (descriptor *ShardDescriptor) HasReplaced(other *ShardDescriptor) bool {
	return descriptor.GetMergeGeneration() > other.Generation && descriptor.Id != other.Id &&
		descriptor.GetShardID().IsSystem() == other.GetShardID().IsSystem() && descriptor.GetKeySpan().ContainsKey(other.Start)
}
