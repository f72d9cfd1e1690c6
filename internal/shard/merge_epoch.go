package shard

import "github.com/wilvane/tidemark/internal/identity"

// MergeEpoch identifies a shard between two merges. It gains no key meanwhile, so a fact about all of its keys stays true.
type MergeEpoch struct {
	ShardID         identity.ShardID
	MergeGeneration uint64
}

// GetMergeEpoch returns the shard's current epoch.
func (state *State) GetMergeEpoch() MergeEpoch {
	return MergeEpoch{ShardID: state.Descriptor.GetShardID(), MergeGeneration: state.Descriptor.MergeGeneration}
}
