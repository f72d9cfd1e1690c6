package tidemarkpb

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// GetEpoch returns the history that the descriptor belongs to.
func (descriptor *ShardDescriptor) GetEpoch() identity.Epoch {
	return identity.GetEpoch(descriptor.GetGeneration())
}

// HasRecovery reports whether the descriptor's lineage has recovery.
func (descriptor *ShardDescriptor) HasRecovery(recovery *ShardRecovery) bool {
	return slices.ContainsFunc(descriptor.GetLineage(), func(own *ShardRecovery) bool {
		return own.Epoch == recovery.Epoch && bytes.Equal(own.ShardStart, recovery.ShardStart)
	})
}

// CompareLineage orders the histories of two overlapping descriptors. The result is positive if descriptor's replaces
// other's, and negative in the opposite case. It is zero for one history, and also if isConflict: each continues another
// recovery of one shard, and neither recovery knew the other. Their epochs come from clocks, and prove no order.
func (descriptor *ShardDescriptor) CompareLineage(other *ShardDescriptor) (order int, isConflict bool) {
	left, right := descriptor.GetLineage(), other.GetLineage()
	for index := range min(len(left), len(right)) {
		// Of two recovered shards that overlap, the one with the lower start key has given up the split that led to the other.
		if order := bytes.Compare(right[index].ShardStart, left[index].ShardStart); order != 0 || left[index].Epoch != right[index].Epoch {
			return order, order == 0
		}
	}
	return len(left) - len(right), false
}

// HasHistoryOf reports whether the descriptor's lineage is that of other, or replaces it. Either may be nil.
func (descriptor *ShardDescriptor) HasHistoryOf(other *ShardDescriptor) bool {
	order, isConflict := descriptor.CompareLineage(other)
	return order >= 0 && !isConflict
}

// HasGivenUp reports whether a recovery of the descriptor's shard has given up the split that created other.
// In one history, a shard keeps its start key for ever.
func (descriptor *ShardDescriptor) HasGivenUp(other *ShardDescriptor) bool {
	isDirectory := descriptor.GetShardID() == identity.DirectoryShardID || other.GetShardID() == identity.DirectoryShardID
	order, _ := descriptor.CompareLineage(other)
	return order > 0 && !isDirectory && descriptor.Id != other.Id && descriptor.GetKeySpan().ContainsKey(other.Start)
}
