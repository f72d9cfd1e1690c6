package tidemarkpb

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/identity"
)

// GetEpoch returns the history that the descriptor belongs to.
func (descriptor *ShardDescriptor) GetEpoch() identity.Epoch {
	return identity.GetEpoch(descriptor.GetGeneration())
}

// IsSame reports whether both identify one recovery, whatever each knows of the epochs that it has replaced.
func (recovery *ShardRecovery) IsSame(other *ShardRecovery) bool {
	return recovery.Epoch == other.Epoch && bytes.Equal(recovery.ShardStart, other.ShardStart)
}

// HasRecovery reports whether the descriptor's lineage has recovery.
func (descriptor *ShardDescriptor) HasRecovery(recovery *ShardRecovery) bool {
	return slices.ContainsFunc(descriptor.GetLineage(), recovery.IsSame)
}

// findDivergence returns the first recoveries in which the two lineages differ, or nil if one extends the other.
func (descriptor *ShardDescriptor) findDivergence(other *ShardDescriptor) (left, right *ShardRecovery) {
	for index := range min(len(descriptor.GetLineage()), len(other.GetLineage())) {
		if left, right := descriptor.Lineage[index], other.Lineage[index]; !left.IsSame(right) {
			return left, right
		}
	}
	return nil, nil
}

// CompareLineage orders the histories of two overlapping descriptors. The result is positive if descriptor's replaces
// other's, and negative in the opposite case. It is zero for one history, and also if isConflict: each continues another
// recovery of one shard, and neither has replaced the other. Their epochs come from clocks, and prove no order.
func (descriptor *ShardDescriptor) CompareLineage(other *ShardDescriptor) (order int, isConflict bool) {
	left, right := descriptor.findDivergence(other)
	if left == nil {
		return len(descriptor.GetLineage()) - len(other.GetLineage()), false
	}
	// Of two recovered shards that overlap, the one with the lower start key has given up the split that led to the other.
	if order = bytes.Compare(right.ShardStart, left.ShardStart); order != 0 {
		return order, false
	}
	if slices.Contains(left.ReplacedEpochs, right.Epoch) {
		order++
	}
	if slices.Contains(right.ReplacedEpochs, left.Epoch) {
		order--
	}
	return order, order == 0
}

// MakeReplacementOf returns what MergeReplacements needs to resolve a conflict against other, or nil if there is none.
func (descriptor *ShardDescriptor) MakeReplacementOf(other *ShardDescriptor) *ShardRecovery {
	if _, isConflict := descriptor.CompareLineage(other); !isConflict {
		return nil
	}
	left, right := descriptor.findDivergence(other)
	return &ShardRecovery{Epoch: left.Epoch, ShardStart: left.ShardStart, ReplacedEpochs: []uint64{right.Epoch}}
}

// MergeReplacements returns the lineage with the replaced epochs that replacements have for its recoveries. It changes no argument.
func (descriptor *ShardDescriptor) MergeReplacements(replacements []*ShardRecovery) (lineage []*ShardRecovery, isChanged bool) {
	lineage = slices.Clone(descriptor.GetLineage())
	for _, replacement := range replacements {
		index := slices.IndexFunc(lineage, replacement.IsSame)
		for _, epoch := range replacement.ReplacedEpochs {
			if index >= 0 && !slices.Contains(lineage[index].ReplacedEpochs, epoch) {
				lineage[index] = proto.CloneOf(lineage[index])
				lineage[index].ReplacedEpochs = append(lineage[index].ReplacedEpochs, epoch)
				isChanged = true
			}
		}
	}
	return lineage, isChanged
}

// AppendReplacements appends to known each of recoveries that has replaced an epoch, unless known has an equal one.
func AppendReplacements(known, recoveries []*ShardRecovery) []*ShardRecovery {
	for _, recovery := range recoveries {
		isEqual := func(other *ShardRecovery) bool {
			return other.IsSame(recovery) && slices.Equal(other.ReplacedEpochs, recovery.ReplacedEpochs)
		}
		if len(recovery.ReplacedEpochs) > 0 && !slices.ContainsFunc(known, isEqual) {
			known = append(known, recovery)
		}
	}
	return known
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
