package shard

import (
	"bytes"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// A split's key is a prefix of a row's key, so it must not outlive a purge of its span. A shard marks its start key when such a
// purge applies, or when a split falls within one. The mark outlasts the tombstone, until the leader has removed the key by a merge.

// copyWithoutPurge accepts nil.
func copyWithoutPurge(boundary *shardpb.Boundary) *shardpb.Boundary {
	return &shardpb.Boundary{IsManual: boundary.GetIsManual(), ExpirationTimestamp: boundary.GetExpirationTimestamp()}
}

// markBoundary records a purge of span, which may begin before the shard. The order of calls does not matter.
func (state *State) markBoundary(span keyspan.Span, commit hlc.Timestamp) {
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
			child.markBoundary(deleted.Span, deleted.Commit)
		}
	}
}

// GetPurgedPrefix returns the shard's part of the purged span that its Boundary records.
func (state *State) GetPurgedPrefix() keyspan.Span {
	return state.Descriptor.GetKeySpan().Intersect(keyspan.Span{End: state.Boundary.GetPurgeEnd()})
}

// addRemovedBounds adds those of the source of a merge, and its start key if that is marked.
func (state *State) addRemovedBounds(source *State) {
	var added []*shardpb.RemovedBound
	if commit := source.Boundary.GetPurgeTimestamp(); commit != 0 && version.RemovedBounds.IsEnabled(state.ClusterVersion) &&
		!state.Descriptor.GetShardID().IsSystem() {
		added = append(added, &shardpb.RemovedBound{PurgeTimestamp: commit, Timestamp: uint64(hlc.MaxTimestamp)})
	}
	state.RemovedBounds = shardpb.JoinRemovedBounds(state.RemovedBounds, source.RemovedBounds, added)
}

// updateRemovedBounds gives timestamp to the bound that State.Merge no longer has. It drops the bounds that are two erasure
// deadlines behind the GC threshold.
func (state *State) updateRemovedBounds(timestamp hlc.Timestamp) {
	var kept []*shardpb.RemovedBound
	for _, bound := range state.RemovedBounds {
		if hlc.Timestamp(bound.Timestamp) == hlc.MaxTimestamp && state.Merge.GetPhase() != MergeFinished {
			bound = &shardpb.RemovedBound{PurgeTimestamp: bound.PurgeTimestamp, Timestamp: uint64(timestamp)}
		}
		if hlc.Timestamp(bound.Timestamp) > state.GCThreshold.Add(-2*state.GCPolicy.GetErasureDeadline()) {
			kept = append(kept, bound)
		}
	}
	state.RemovedBounds = kept
}
