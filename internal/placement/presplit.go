package placement

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// preferredGroupCount trades moves against the number of adjacent shards on the same nodes.
	preferredGroupCount = 400
	// maxGroupFanout and maxSplitKeyCount bound one split above and within a group.
	maxGroupFanout   = moveBudget
	maxSplitKeyCount = 128
	// maxPreSplitMoveBytes is the size above which a shard splits on its current nodes.
	maxPreSplitMoveBytes = 64 << 20
)

// PreSplit is an immutable assignment of new shards to copysets.
//
// n keys bound n+1 intervals. Consecutive intervals form a group, and each group has a copyset. A
// shard moves to the copyset of its first interval and splits there, at group boundaries while it
// spans several groups. So each group moves once, however many shards it becomes.
type PreSplit struct {
	keys       [][]byte
	copysets   []Copyset
	groupCount int
}

// NewPreSplit spreads the shards that begin at keys, which are sorted and distinct, over the
// copysets whose nodes can all receive replicas.
func NewPreSplit(keys [][]byte, topology *Topology, copysets []Copyset) *PreSplit {
	copysets = slices.DeleteFunc(slices.Clone(copysets), func(copyset Copyset) bool { return !topology.canMove(nil, copyset) })
	preSplit := &PreSplit{keys: keys, copysets: copysets, groupCount: 1}
	if len(copysets) > 1 {
		preSplit.groupCount = min(len(keys)+1, len(copysets)*max(1, preferredGroupCount/len(copysets)))
	}
	return preSplit
}

func (preSplit *PreSplit) getGroup(interval int) int {
	return interval * preSplit.groupCount / (len(preSplit.keys) + 1)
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
	planner.plan.RemainingKeyCount = len(preSplit.keys)
	for index := range planner.shards {
		shard := &planner.shards[index]
		descriptor := shard.Descriptor
		if descriptor.GetShardID() == identity.DirectoryShardID {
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
		if first == last && !startsAtKey {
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

// getPreSplitTarget returns nil for a shard that stays on its nodes.
func (planner *planner) getPreSplitTarget(preSplit *PreSplit, shard *plannedShard, interval int) Copyset {
	if len(preSplit.copysets) == 0 || shard.Bytes > maxPreSplitMoveBytes {
		return nil
	}
	target := preSplit.copysets[preSplit.getGroup(interval)%len(preSplit.copysets)]
	if planner.hasLeavingNode(target) {
		return nil
	}
	return target
}
