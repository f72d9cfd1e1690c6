package shard

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/retentionset"
	"github.com/wilvane/tidemark/internal/version"
)

// A change of retention is a SealChange, so it takes the two phases and the fence of a change of seals. While it is prepared, it
// excludes the overlapping changes, so its checks still hold when it commits. It also excludes the deletes of the policies that
// it overlaps, because it may have committed.

// RetentionEffect is what a change of retention does to one shard.
type RetentionEffect struct {
	// Previous is the policy that the change replaces or removes, or the zero Policy.
	Previous retentionset.Policy
	// Keep applies afterwards to the keys of the span that no inner policy governs.
	Keep         time.Duration
	IsShortening bool
}

// CheckRetentionConflict returns a retryable error while an unresolved change of retention overlaps span, or nil.
func (state *State) CheckRetentionConflict(span keyspan.Span) *pb.Error {
	if slices.ContainsFunc(state.Prepared, func(prepared *PreparedWrite) bool {
		change := prepared.Part.GetSealChange()
		return change.GetRetention() != nil && change.Span.GetKeySpan().Overlaps(span)
	}) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d has an unfinished change of retention in the span", state.Descriptor.Id)
	}
	return nil
}

// CheckRetentionChange returns the effect of change, or why the shard refuses it. The effect depends on the span's own policy
// and on the enclosing one, so a change of either makes the fence stale. For a shortening, so does a removal inside the span, because
// the limits of a purge were checked without the rows of the inner policies.
func (state *State) CheckRetentionChange(change *pb.SealChange) (RetentionEffect, *pb.Error) {
	span, fence := change.Retention.Span.GetKeySpan(), hlc.Timestamp(change.Fence)
	neighbors := state.Retention.FindNeighbors(span)
	if max(neighbors.Equal.Timestamp, neighbors.Outer.Timestamp) > fence || state.hasEnclosingRemovalAfter(span, fence) {
		return RetentionEffect{}, state.newStaleRetentionError(fence)
	}
	if neighbors.Crossing.Timestamp != 0 { // The caller may have no right to see its bounds.
		return RetentionEffect{}, pb.NewInvalidError("the span partly overlaps that of %s; the spans of policies must be nested or disjoint",
			neighbors.Crossing.GetID())
	}
	effect, previousKeep := RetentionEffect{Previous: neighbors.Equal, Keep: time.Duration(change.Retention.KeepNanoseconds)}, neighbors.Outer.Keep
	if change.IsRemoval {
		effect.Keep = neighbors.Outer.Keep
	}
	if neighbors.Equal.Timestamp != 0 {
		previousKeep = neighbors.Equal.Keep
	}
	effect.IsShortening = retentionset.IsShorter(effect.Keep, previousKeep)
	if effect.IsShortening && version.InnerPolicyFences.IsEnabled(state.ClusterVersion) && state.hasSealRemovalAfter([]keyspan.Span{span}, fence) {
		return RetentionEffect{}, state.newStaleRetentionError(fence)
	}
	return effect, nil
}

func (state *State) newStaleRetentionError(fence hlc.Timestamp) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE,
		"the retention of the span has changed on shard %d since timestamp %d", state.Descriptor.Id, fence)
}

// hasEnclosingRemovalAfter reports whether a removal of all of the shard's keys of span may have been logged above fence.
func (state *State) hasEnclosingRemovalAfter(span keyspan.Span, fence hlc.Timestamp) bool {
	firstKey := span.Intersect(state.Descriptor.GetKeySpan()).Start
	return state.hasSealRemovalAfter([]keyspan.Span{keyspan.FromKey(firstKey)}, fence)
}

// resolveRetention applies a change that has committed at commit. user is empty for a part that was prepared before version.PolicyAuthors.
func (state *State) resolveRetention(change *pb.SealChange, user string, commit hlc.Timestamp) {
	span := change.Retention.Span.GetKeySpan()
	if change.IsRemoval {
		state.Retention = state.Retention.RemovePolicy(span)
		state.recordSealRemovals(state.clipSpans([]*pb.Span{change.Span}), state.HighestTimestamp)
		return
	}
	policy := retentionset.Policy{Span: span, Keep: time.Duration(change.Retention.KeepNanoseconds), Timestamp: commit}
	if user != "" {
		policy.AuthorHash = xxhash.Sum64String(user)
	}
	state.Retention = state.Retention.PutPolicy(policy)
}

// hasOutdatedPolicy reports whether request is the delete of a policy that may not govern all of its span in this shard.
func (state *State) hasOutdatedPolicy(request *pb.WriteRequest) bool {
	policyID := request.Purge.GetPolicyId()
	if policyID == "" {
		return false
	}
	span := request.RangeDeletes[0].GetKeySpan()
	if !state.Descriptor.GetKeySpan().ContainsSpan(span) || state.CheckRetentionConflict(span) != nil {
		return true
	}
	for region, policy := range state.Retention.ListRegions(span) {
		return !region.Equal(span) || policy.GetID() != policyID
	}
	return true
}
