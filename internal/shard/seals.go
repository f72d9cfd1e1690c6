package shard

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// applyChangeSeals applies a command that only older releases logged. It refuses a change that would reverse one logged after its fence.
func (state *State) applyChangeSeals(change *shardpb.ChangeSeals, timestamp hlc.Timestamp) *pb.Error {
	spans := state.clipSpans(change.Spans)
	switch fence := hlc.Timestamp(change.Fence); {
	case change.IsRemoval && slices.ContainsFunc(spans, state.HasSealingPart):
		return state.NewSealingConflict()
	case change.IsRemoval && !state.hasSealAfter(spans, fence):
		state.Seals = state.Seals.RemoveSpans(spans)
		if change.RecordsSpans {
			state.recordSealRemovals(spans, timestamp)
		} else {
			state.SealRemovalTimestamp = timestamp
		}
	case !change.IsRemoval && !state.hasSealRemovalAfter(spans, fence):
		state.Seals = state.Seals.AddSpans(spans, "", timestamp)
	default:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "the seals of shard %d have changed since timestamp %d",
			state.Descriptor.Id, fence)
	}
	return nil
}

// clipSpans returns the union of the keys of spans that lie in the shard.
func (state *State) clipSpans(spans []*pb.Span) (clipped []keyspan.Span) {
	for _, span := range spans {
		if part := span.GetKeySpan().Intersect(state.Descriptor.GetKeySpan()); !part.IsEmpty() {
			clipped = append(clipped, part)
		}
	}
	return keyspan.Merge(clipped)
}

// resolveSeals applies the part of a write that changes seals, and has committed at commit.
func (state *State) resolveSeals(part *pb.WriteRequest, commit hlc.Timestamp) {
	if part.SealChange.GetRetention() != nil {
		state.resolveRetention(part.SealChange, part.Purge.GetPrincipal(), commit)
		return
	}
	spans, timestamp := state.clipSpans(shardpb.ListSpans(part)), state.HighestTimestamp
	name := getSealName(part, commit)
	switch {
	case shardpb.AddsSeals(part):
		state.Seals = state.Seals.AddSpans(spans, name, timestamp)
		return
	case name == "":
		state.Seals = state.Seals.RemoveSpans(spans)
	default:
		state.Seals = state.Seals.RemoveName(spans, name)
	}
	state.recordSealRemovals(spans, timestamp)
}

// getSealName returns the name of the seal that a write changes. It is empty for a removal of all seals, and in older logs.
func getSealName(request *pb.WriteRequest, commit hlc.Timestamp) string {
	if request.SealChange != nil || request.Purge.SealName == nil {
		return request.SealChange.GetName()
	}
	return cmp.Or(*request.Purge.SealName, shardpb.MakePurgeID(shardpb.ConvertRequestID(request.Id), commit))
}

// checkSealCount refuses a creation that would give a key of spans too many seals. Older logs have no such limit.
func (state *State) checkSealCount(request *pb.WriteRequest, spans []keyspan.Span) *pb.Error {
	name := getSealName(request, 0) // A purge's ID is new, whatever its commit timestamp.
	if name == "" {
		return nil
	}
	for _, span := range spans {
		for seal := range state.Seals.ListSeals(span) {
			names := seal.ListNames()
			if len(names) >= pb.MaxSealCountPerKey && !slices.Contains(names, name) {
				return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
					"the key %.64q has %d seals, and the limit is %d; reuse the name of one, or remove some",
					seal.Start, len(names), pb.MaxSealCountPerKey)
			}
		}
	}
	return nil
}

// checkSealFence refuses a write or part that would reverse a change of seals logged after its fence, because it may be delayed.
// It also applies checkSealCount.
func (state *State) checkSealFence(request *pb.WriteRequest) *pb.Error {
	if !shardpb.ChangesSeals(request) {
		return nil
	}
	spans, change := state.clipSpans(shardpb.ListSpans(request)), request.SealChange
	fence := hlc.Timestamp(max(request.Purge.GetFence().GetToken(), change.GetFence()))
	switch {
	case change.GetRetention() != nil:
		_, failure := state.CheckRetentionChange(change)
		return failure
	case shardpb.AddsSeals(request):
		if state.hasSealRemovalAfter(spans, fence) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE, "shard %d has removed a seal since timestamp %d", state.Descriptor.Id, fence)
		}
		return state.checkSealCount(request, spans)
	case state.hasSealAfter(spans, fence):
		return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE, "shard %d has added a seal since timestamp %d", state.Descriptor.Id, fence)
	}
	return nil
}

// indexSealingParts derives sealingParts, in an array that no other State shares.
func (state *State) indexSealingParts() {
	state.sealingParts = nil
	for _, prepared := range state.Prepared {
		if shardpb.ChangesSeals(prepared.Part) && prepared.Part.SealChange.GetRetention() == nil {
			state.sealingParts = append(state.sealingParts, prepared)
		}
	}
}

// HasSealingPart reports whether an unresolved write seals or unseals a key of span.
func (state *State) HasSealingPart(span keyspan.Span) bool {
	return state.hasSealingPartOfKind(span, false) || state.hasSealingPartOfKind(span, true)
}

func (state *State) hasSealingPartOfKind(span keyspan.Span, isRemoval bool) bool {
	return slices.ContainsFunc(state.sealingParts, func(prepared *PreparedWrite) bool {
		if change := prepared.Part.SealChange; change != nil {
			return change.IsRemoval == isRemoval && change.Span.GetKeySpan().Overlaps(span)
		}
		return !isRemoval && prepared.Overlaps(span)
	})
}

// NewSealingConflict returns the retryable error of a request that must wait for a sealing part.
func (state *State) NewSealingConflict() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d has an unfinished change of seals in the span", state.Descriptor.Id)
}

// CheckSealConflict returns the error of a write whose result depends on an unresolved change of seals, or nil.
// No result is stored for it, so a leader need not log the write.
func (state *State) CheckSealConflict(request *pb.WriteRequest) *pb.Error {
	if change := request.GetSealChange(); change.GetRetention() != nil {
		return state.CheckRetentionConflict(change.Span.GetKeySpan())
	}
	if len(state.sealingParts) == 0 {
		return nil
	}
	var hasConflict bool
	if shardpb.ChangesSeals(request) { // Opposite changes take the same order on every shard.
		hasConflict = slices.ContainsFunc(shardpb.ListSpans(request), func(span *pb.Span) bool {
			return state.hasSealingPartOfKind(span.GetKeySpan(), shardpb.AddsSeals(request))
		}) && state.checkSealFence(request) == nil // A stale change is refused at once, because further ones could keep it waiting.
	} else {
		isRefused := state.putsSealedKey(request)
		hasConflict = slices.ContainsFunc(request.GetMutations(), func(next *pb.Mutation) bool {
			return !next.Delete && state.isSealedPut(request, next) == isRefused &&
				state.hasSealingPartOfKind(shardpb.GetMutationSpan(request, next), isRefused)
		})
	}
	if hasConflict {
		return state.NewSealingConflict()
	}
	return nil
}

func (state *State) hasSealAfter(spans []keyspan.Span, timestamp hlc.Timestamp) bool {
	for _, span := range spans {
		for seal := range state.Seals.ListSeals(span) {
			if seal.Timestamp > timestamp {
				return true
			}
		}
	}
	return false
}

// putsSealedKey reports whether request puts a key that is sealed in this shard.
func (state *State) putsSealedKey(request *pb.WriteRequest) bool {
	return state.Seals != nil && slices.ContainsFunc(request.GetMutations(), func(next *pb.Mutation) bool {
		return !next.Delete && state.isSealedPut(request, next)
	})
}

// isSealedPut reports whether the key of put is sealed in this shard. A stamped key that has no commit timestamp yet counts with
// the present one, and the commit limit of its part covers the later ones.
func (state *State) isSealedPut(request *pb.WriteRequest, put *pb.Mutation) bool {
	switch {
	case !put.HasStampedKey():
		return state.Seals.ContainsKey(put.Key)
	case request.Plan.GetIsExact() || !version.CommitLimits.IsEnabled(state.ClusterVersion):
		return state.hasSealAfter([]keyspan.Span{shardpb.GetMutationSpan(request, put)}, 0)
	}
	return state.Seals.ContainsKey(put.GetKeySpan(max(request.Plan.GetMinTimestamp(), uint64(state.HighestTimestamp))).Start)
}
