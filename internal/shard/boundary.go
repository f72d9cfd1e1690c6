package shard

import (
	"bytes"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/watermark"
)

// A split's key is a prefix of a row's key, so it must not outlive the last such row. Every deletion of a key with that prefix marks
// the shard's Boundary. The mark outlasts the deletion, until the leader has found a remaining row with the prefix, or has removed
// the key by a merge. See journal/purged-bounds.md.

// RuleBoundMark is the Boundary.PurgeTimestamp of a split at the bound of a hold or load job, which delays no purge. The end of such
// a span is the prefix of none of its keys, so no deletion would mark it. The leader lowers the mark once no rule stores the key.
const RuleBoundMark = uint64(hlc.MaxTimestamp)

// copyWithoutPurge accepts nil.
func copyWithoutPurge(boundary *shardpb.Boundary) *shardpb.Boundary {
	return &shardpb.Boundary{IsManual: boundary.GetIsManual(), ExpirationTimestamp: boundary.GetExpirationTimestamp(), IsLegacy: boundary.GetIsLegacy()}
}

// MarksAllDeletions is false while only markPurgedSpan marks the Boundary.
func (state *State) MarksAllDeletions() bool { return state.isBoundGateEnabled(version.BoundPrefixes) }

// isBoundGateEnabled reports whether the shard has gate, which applies to a system shard only from version.SystemBounds on.
func (state *State) isBoundGateEnabled(gate version.Gate) bool {
	if state.Descriptor.GetShardID().IsSystem() {
		gate = version.SystemBounds
	}
	return gate.IsEnabled(state.ClusterVersion)
}

// HasDeletions reports whether a key of the shard may ever have been deleted.
func (state *State) HasDeletions() bool {
	return min(state.FirstPointDelete, state.FirstRangeDelete) != hlc.MaxTimestamp
}

// markBoundary records a deletion at commit that may have removed the last row with the start key as a prefix.
func (state *State) markBoundary(commit hlc.Timestamp) {
	previous, lowest := state.Boundary, uint64(commit)
	if previous.GetPurgeTimestamp() != 0 {
		lowest = min(lowest, previous.PurgeTimestamp)
	}
	isMarked := previous.GetPurgeTimestamp() == lowest && previous.GetMarkTimestamp() == uint64(state.HighestTimestamp)
	if !isMarked && len(state.Descriptor.Start) > 0 {
		state.Boundary = copyWithoutPurge(previous)
		state.Boundary.PurgeTimestamp, state.Boundary.MarkTimestamp = lowest, uint64(state.HighestTimestamp)
	}
}

func (state *State) observePointDelete(key []byte, commit hlc.Timestamp) {
	if bytes.HasPrefix(key, state.Descriptor.Start) && state.MarksAllDeletions() {
		state.markBoundary(commit)
	}
}

// observeRangeDelete takes a span that overlaps the shard.
func (state *State) observeRangeDelete(span keyspan.Span, commit hlc.Timestamp, isCrossShard bool) {
	switch start := state.Descriptor.Start; {
	case !state.MarksAllDeletions():
		if isCrossShard {
			state.markPurgedSpan(span, commit)
		}
	case span.ContainsKey(start) || bytes.HasPrefix(span.Start, start):
		state.markBoundary(commit)
	}
}

// markPurgedSpan records a purge of span, which may begin before the shard. The order of calls does not matter.
func (state *State) markPurgedSpan(span keyspan.Span, commit hlc.Timestamp) {
	start := state.Descriptor.Start
	if len(start) == 0 || !span.ContainsKey(start) || !version.ShardMerges.IsEnabled(state.ClusterVersion) {
		return
	}
	span.Start = start
	if span.ContainsSpan(state.Descriptor.GetKeySpan()) {
		span.End = nil // The shard's end may be a purged key too.
	}
	boundary := copyWithoutPurge(state.Boundary)
	boundary.PurgeTimestamp, boundary.PurgeEnd = uint64(commit), bytes.Clone(span.End)
	if previous := state.Boundary; previous.GetPurgeTimestamp() != 0 {
		marked := keyspan.Span{Start: start, End: previous.PurgeEnd}
		if !marked.ContainsSpan(span) || marked.Equal(span) && previous.PurgeTimestamp < uint64(commit) {
			boundary = proto.CloneOf(previous)
		}
	}
	boundary.MarkTimestamp, state.Boundary = uint64(state.HighestTimestamp), boundary
}

// markChildren marks the children, which are in key order, that start strictly inside a tombstone of the parent.
func (machine *Machine) markChildren(children []*State) {
	for _, deleted := range machine.tree.ListTombstonesAbove(machine.state.GCThreshold) {
		first := sort.Search(len(children), func(index int) bool { return bytes.Compare(children[index].Descriptor.Start, deleted.Span.Start) > 0 })
		for _, child := range children[first:] {
			if !deleted.Span.EndsAfter(child.Descriptor.Start) {
				break
			}
			child.observeRangeDelete(deleted.Span, deleted.Commit, true)
		}
	}
	for _, child := range children {
		if commit := child.Boundary.GetPurgeTimestamp(); commit != 0 && child.MarksAllDeletions() {
			child.markBoundary(hlc.Timestamp(commit)) // The Boundary of a Split has no MarkTimestamp.
		}
	}
}

// raiseClusterVersion marks a start key that the cluster has chosen, because earlier versions have missed deletions of its rows.
// It also records that the key dates from the time of small shards.
func (state *State) raiseClusterVersion(clusterVersion uint32) {
	if !version.LargeShards.IsEnabled(state.ClusterVersion) && version.LargeShards.IsEnabled(clusterVersion) &&
		len(state.Descriptor.Start) > 0 && !state.Descriptor.GetShardID().IsSystem() {
		boundary := &shardpb.Boundary{IsLegacy: true}
		proto.Merge(boundary, state.Boundary)
		state.Boundary = boundary
	}
	markedAllDeletions := state.MarksAllDeletions()
	state.ClusterVersion = max(state.ClusterVersion, clusterVersion)
	if !markedAllDeletions && state.MarksAllDeletions() &&
		(state.HasDeletions() && !state.Boundary.GetIsManual() || state.Boundary.GetPurgeTimestamp() != 0) {
		state.markBoundary(state.HighestTimestamp)
	}
}

// NewKeepBoundaryStep returns the step that keeps the start key despite the deletions that the state has.
func (state *State) NewKeepBoundaryStep() *shardpb.MergeStep {
	step := &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_KEEP_BOUNDARY, Id: state.Boundary.GetMarkTimestamp()}
	if state.MarksAllDeletions() {
		step.Id = uint64(min(state.HighestTimestamp, state.GetUnresolvedWatermark()))
	}
	return step
}

// keepBoundary removes the deletions through timestamp from the mark.
func (state *State) keepBoundary(timestamp uint64) {
	previous := state.Boundary
	state.Boundary = copyWithoutPurge(previous)
	if previous.GetMarkTimestamp() > timestamp {
		state.Boundary.PurgeTimestamp, state.Boundary.MarkTimestamp = max(previous.PurgeTimestamp, timestamp+1), previous.MarkTimestamp
	}
}

// FindFirstRuleBound returns the shard's lowest key that is a bound of a seal or a retention policy, or nil.
// Seals are clipped to the shard, so its start key counts only for a policy.
func (state *State) FindFirstRuleBound() (first []byte) {
	span := state.Descriptor.GetKeySpan()
	addBound := func(bound []byte) {
		if len(bound) > 0 && span.ContainsKey(bound) {
			first, span.End = bound, bound
		}
	}
	for seal := range state.Seals.ListSeals(span) {
		if addBound(seal.End); !bytes.Equal(seal.Start, span.Start) {
			addBound(seal.Start)
		}
		break
	}
	for policy := range state.Retention.ListPolicies(span) {
		addBound(policy.End)
		if addBound(policy.Start); bytes.Compare(policy.Start, span.Start) >= 0 {
			break
		}
	}
	return first
}

// IsStartKeyStoredByRule reports whether the start key is a prefix of a bound of a seal, a retention policy, or a hold or load job
// of policy. A merge would then remove it from no node. The mark stays, for the time after that rule.
func (state *State) IsStartKeyStoredByRule(policy *shardpb.GCPolicy) bool {
	hasPrefix := func(bound []byte) bool { return bytes.HasPrefix(bound, state.Descriptor.Start) }
	return hasPrefix(state.FindFirstRuleBound()) || slices.ContainsFunc(policy.ListBounds(), hasPrefix)
}

// mergeBoundary updates the mark for the keys of source, which the shard takes over.
func (state *State) mergeBoundary(source *State) {
	commit := source.Boundary.GetPurgeTimestamp()
	if state.MarksAllDeletions() {
		if commit != 0 { // The deleted rows may also have had the shard's start key as a prefix.
			state.observePointDelete(source.Descriptor.Start, hlc.Timestamp(commit))
		}
	} else if boundary := state.Boundary; boundary.GetPurgeTimestamp() != 0 && len(boundary.PurgeEnd) == 0 { // It covers the target's keys.
		state.Boundary = proto.CloneOf(boundary)
		state.Boundary.PurgeEnd = source.Descriptor.Start
		if commit != 0 {
			state.Boundary.PurgeEnd = source.Boundary.PurgeEnd
		}
	}
}

// addRemovedBounds adds those of the source of a merge, and its start key if that is marked.
func (state *State) addRemovedBounds(source *State) {
	var added []*shardpb.RemovedBound
	if commit := source.Boundary.GetPurgeTimestamp(); commit != 0 && state.isBoundGateEnabled(version.RemovedBounds) {
		added = append(added, &shardpb.RemovedBound{PurgeTimestamp: commit, Timestamp: uint64(hlc.MaxTimestamp)})
	}
	state.RemovedBounds = shardpb.JoinRemovedBounds(state.RemovedBounds, source.RemovedBounds, added)
}

// AwaitsDirectoryRecord reports whether the finished merge has removed a marked key, so that its FORGET step should follow the
// directory's record of the merged shard.
func (state *State) AwaitsDirectoryRecord() bool {
	return state.MarksAllDeletions() &&
		slices.ContainsFunc(state.RemovedBounds, func(bound *shardpb.RemovedBound) bool { return hlc.Timestamp(bound.Timestamp) == hlc.MaxTimestamp })
}

// GetBoundWatermark returns the timestamp through which the cluster's watermarks show that the shard's RemovedBounds are erased.
func (state *State) GetBoundWatermark(cluster watermark.Map) hlc.Timestamp {
	if state.Descriptor.GetShardID().IsSystem() {
		return cluster.Base
	}
	return cluster.GetLowestIn(state.Descriptor.GetKeySpan())
}

// updateRemovedBounds gives timestamp to the bound that State.Merge no longer has. It drops the bounds that are two erasure
// deadlines behind the GC threshold, and at or below erasedThrough.
func (state *State) updateRemovedBounds(timestamp hlc.Timestamp, isRecorded bool, erasedThrough hlc.Timestamp) {
	dropThrough := state.GCThreshold.Add(-2 * state.GCPolicy.GetErasureDeadline())
	if version.BoundWatermarks.IsEnabled(state.ClusterVersion) {
		dropThrough = min(dropThrough, erasedThrough)
	}
	var kept []*shardpb.RemovedBound
	for _, bound := range state.RemovedBounds {
		if hlc.Timestamp(bound.Timestamp) == hlc.MaxTimestamp && state.Merge.GetPhase() != MergeFinished {
			bound = &shardpb.RemovedBound{PurgeTimestamp: bound.PurgeTimestamp, Timestamp: uint64(timestamp), IsRecorded: isRecorded}
		}
		if hlc.Timestamp(bound.Timestamp) > dropThrough {
			kept = append(kept, bound)
		}
	}
	state.RemovedBounds = kept
}
