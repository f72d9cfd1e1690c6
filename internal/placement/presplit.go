package placement

import (
	"bytes"
	"slices"
)

const (
	// preferredGroupCount trades moves against the number of adjacent shards on the same nodes.
	preferredGroupCount = 480
	// maxGroupFanout and maxSplitKeyCount bound one split above and within a group.
	maxGroupFanout   = moveBudget
	maxSplitKeyCount = 128
	// maxPreSplitMoveBytes is the size above which a shard splits on its current nodes.
	maxPreSplitMoveBytes = 64 << 20
)

// PreSplit is an assignment of new shards to copysets. Its first plan makes it, and only one plan may use it at a time.
//
// n keys bound n+1 intervals. Consecutive intervals form a group, and each group has a copyset. A
// shard moves to the copyset of its first interval and splits there, at group boundaries while it
// spans several groups. So each group moves once, however many shards it becomes.
type PreSplit struct {
	keys [][]byte
	// copysets has one element for each group.
	copysets []Copyset
}

// NewPreSplit spreads the shards that begin at keys, which are sorted and distinct. An equal layout gives
// an equal assignment, so another planner can continue it.
func NewPreSplit(keys [][]byte) *PreSplit { return &PreSplit{keys: keys} }

func (preSplit *PreSplit) getGroup(interval int) int {
	return interval * len(preSplit.copysets) / (len(preSplit.keys) + 1)
}

func (preSplit *PreSplit) isWholeGroup(interval int) bool {
	group := preSplit.getGroup(interval)
	return preSplit.getGroup(interval-1) != group && preSplit.getGroup(interval+1) != group
}

// selectKeys returns the next split keys of a shard that spans the intervals first to last.
func (preSplit *PreSplit) selectKeys(first, last int) [][]byte {
	var groupStarts [][]byte
	for interval := first + 1; interval <= last; interval++ {
		if preSplit.getGroup(interval) != preSplit.getGroup(interval-1) {
			groupStarts = append(groupStarts, preSplit.keys[interval-1])
		}
	}
	candidates, limit := groupStarts, maxGroupFanout-1
	if len(groupStarts) == 0 {
		candidates, limit = preSplit.keys[first:last], maxSplitKeyCount
	}
	keys := make([][]byte, min(limit, len(candidates)))
	for index := range keys {
		keys[index] = candidates[(index+1)*(len(candidates)+1)/(len(keys)+1)-1]
	}
	return keys
}

func (planner *planner) continuePreSplit(preSplit *PreSplit) {
	if preSplit.copysets == nil {
		preSplit.copysets = planner.copysets
		if nodeCount := planner.memberCount; len(planner.copysets) > 1 {
			preSplit.copysets = planner.assignGroups(min(len(preSplit.keys)+1, nodeCount*max(1, preferredGroupCount/nodeCount)))
		}
	}
	planner.plan.RemainingKeyCount = len(preSplit.keys)
	for index := range planner.shards {
		shard := &planner.shards[index]
		descriptor := shard.Descriptor
		if descriptor.GetShardID().IsSystem() {
			continue
		}
		first, startsAtKey := slices.BinarySearchFunc(preSplit.keys, descriptor.Start, bytes.Compare)
		if startsAtKey {
			first++
			planner.plan.RemainingKeyCount--
		}
		last := len(preSplit.keys)
		if len(descriptor.End) > 0 {
			last, _ = slices.BinarySearchFunc(preSplit.keys, descriptor.End, bytes.Compare)
		}
		// A finished shard moves only if it is a whole group.
		if first == last && (!startsAtKey || !preSplit.isWholeGroup(first)) {
			continue
		}
		target := planner.getPreSplitTarget(preSplit, shard, first)
		switch {
		case shard.isBusy || IsChanging(descriptor):
			planner.plan.MovingShardCount++
		case target.countMissing(shard.voters) > 0:
			planner.plan.MovingShardCount++
			if planner.canStartMove(shard, target) {
				planner.startMove(shard, target)
			}
		case first < last:
			planner.plan.Splits = append(planner.plan.Splits, Split{Descriptor: descriptor, Keys: preSplit.selectKeys(first, last)})
		}
	}
}

// getPreSplitTarget returns the group's copyset, or the next one whose nodes can receive the shard.
// It returns nil for a shard that stays on its nodes.
func (planner *planner) getPreSplitTarget(preSplit *PreSplit, shard *plannedShard, interval int) Copyset {
	if shard.Bytes > maxPreSplitMoveBytes || !planner.usesCopysets(shard.voters) {
		return nil
	}
	for offset := range preSplit.copysets {
		target := preSplit.copysets[(preSplit.getGroup(interval)+offset)%len(preSplit.copysets)]
		if planner.canMove(shard.voters, target) && !planner.hasSheddingNode(target) {
			return target
		}
	}
	return nil
}
