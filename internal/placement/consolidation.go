package placement

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// A consolidation merges the small shards of a release before 0.14.0. It removes each such bound at most once, and the bound of
// a later split is not its concern, so it needs no margin against splits. See journal/consolidation.md.
const (
	// PreferredShardsPerNode is the number of shards below which larger ones save little CPU time, and balance worse.
	PreferredShardsPerNode = 8
	// A group has at most maxGroupSizeShare of the split size, which is about the mean of shards that have grown, and leaves room for a daily cycle.
	maxGroupSizeShare = 0.75
	// A group could double its request rate before it is a hot shard.
	maxGroupRateShare = hotShardShare / 2
)

// Merge joins Source to Target, which precedes it.
type Merge struct{ Target, Source *Shard }

// groupLimits bound the sums over the shards that become one.
type groupLimits struct{ bytes, requestRate float64 }

// planConsolidation divides the shards into groups of adjacent ones. Only the first shard of a group is a target, so each row is copied
// once. A node stores the copy of one merge at a time.
func (planner *planner) planConsolidation(splitBytes uint64) {
	limits, isNeeded := planner.computeGroupLimits(splitBytes)
	if !isNeeded {
		return
	}
	isBusy := map[identity.NodeID]bool{}
	for index := range planner.shards {
		if shard := &planner.shards[index]; shard.IsMergeTarget {
			for _, voter := range shard.voters {
				isBusy[voter] = true
			}
		}
	}
	// A group that has begun goes first. Otherwise a change of sizes could assign its target to the group before it.
	pairs := planner.listFirstPairs(limits)
	slices.SortStableFunc(pairs, func(left, right [2]*plannedShard) int { return cmp.Compare(right[0].Bytes, left[0].Bytes) })
	for _, pair := range pairs {
		target, source := pair[0], pair[1]
		isUnavailable := func(id identity.NodeID) bool {
			node := planner.GetNode(id)
			return isBusy[id] || node.IsDegraded || !node.CanReceive()
		}
		if target.isBusy || source.isBusy || source.IsMergeDelayed || slices.ContainsFunc(target.voters, isUnavailable) ||
			!planner.isLive(source.voters) || !planner.HasSpace(nil, target.voters, source.Bytes) {
			continue
		}
		for _, voter := range target.voters {
			isBusy[voter] = true
		}
		planner.plan.Merges = append(planner.plan.Merges, Merge{Target: target.Shard, Source: source.Shard})
	}
}

func (planner *planner) computeGroupLimits(splitBytes uint64) (_ groupLimits, isNeeded bool) {
	var totalBytes, totalRate float64
	shardCount, nodeCount := 0, float64(planner.memberCount)
	for index := range planner.shards {
		if shard := &planner.shards[index]; !shard.Descriptor.GetShardID().IsSystem() {
			shardCount, totalBytes, totalRate = shardCount+1, totalBytes+float64(shard.Bytes), totalRate+shard.RequestRate
			isNeeded = isNeeded || shard.HasLegacyBound
		}
	}
	return groupLimits{
		bytes:       min(maxGroupSizeShare*float64(splitBytes), totalBytes/nodeCount/PreferredShardsPerNode),
		requestRate: max(minSplitRequestRate, maxGroupRateShare*totalRate/nodeCount),
	}, isNeeded && shardCount > PreferredShardsPerNode*planner.memberCount
}

// listFirstPairs returns the first two shards of each group. A shard with over half of a group's bytes is never copied.
func (planner *planner) listFirstPairs(limits groupLimits) (pairs [][2]*plannedShard) {
	sourcesByStart := map[string]*plannedShard{}
	for index := range planner.shards {
		if shard := &planner.shards[index]; shard.HasLegacyBound && float64(shard.Bytes) <= limits.bytes/2 {
			sourcesByStart[string(shard.Descriptor.Start)] = shard
		}
	}
	for index := range planner.shards {
		target := &planner.shards[index]
		if target.Descriptor.GetShardID().IsSystem() || sourcesByStart[string(target.Descriptor.Start)] == target {
			continue
		}
		last, byteCount, requestRate := target, target.Bytes, target.RequestRate
		for next := sourcesByStart[string(last.Descriptor.End)]; next != nil; last, next = next, sourcesByStart[string(next.Descriptor.End)] {
			byteCount, requestRate = byteCount+next.Bytes, requestRate+next.RequestRate
			if float64(byteCount) > limits.bytes || requestRate > limits.requestRate {
				target, byteCount, requestRate = next, next.Bytes, next.RequestRate
			} else if last == target && !target.IsUnmeasured {
				pairs = append(pairs, [2]*plannedShard{target, next})
			}
		}
	}
	return pairs
}
