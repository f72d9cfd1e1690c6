package shard

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/sealset"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// applyChangeSeals refuses a change that would reverse one logged after its fence, because it may be a delayed duplicate.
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
		state.Seals = state.Seals.AddSpans(spans, timestamp)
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

// checkSealFence refuses a sealing write or part that would reverse a removal logged after its fence.
func (state *State) checkSealFence(request *pb.WriteRequest) *pb.Error {
	fence := hlc.Timestamp(request.GetPurge().GetFence().GetToken())
	if shardpb.IsSealing(request) && state.hasSealRemovalAfter(state.clipSpans(request.RangeDeletes), fence) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE, "shard %d has removed a seal since timestamp %d", state.Descriptor.Id, fence)
	}
	return nil
}

// indexSealingParts derives sealingParts, in an array that no other State shares.
func (state *State) indexSealingParts() {
	state.sealingParts = nil
	for _, prepared := range state.Prepared {
		if shardpb.IsSealing(prepared.Part) {
			state.sealingParts = append(state.sealingParts, prepared)
		}
	}
}

// HasSealingPart reports whether an unresolved purge with a seal overlaps span.
func (state *State) HasSealingPart(span keyspan.Span) bool {
	return slices.ContainsFunc(state.sealingParts, func(prepared *PreparedWrite) bool { return prepared.Overlaps(span) })
}

// NewSealingConflict returns the retryable error of a request that must wait for a sealing part.
func (state *State) NewSealingConflict() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d has an unfinished purge with a seal in the span", state.Descriptor.Id)
}

// CheckSealConflict returns the error of a write that must wait for a sealing part, or nil. No result is stored for
// it, so a leader need not log the write.
func (state *State) CheckSealConflict(request *pb.WriteRequest) *pb.Error {
	if state.putsKeyOfSealingPart(request) && !state.putsSealedKey(request) {
		return state.NewSealingConflict()
	}
	return nil
}

func (state *State) putsKeyOfSealingPart(request *pb.WriteRequest) bool {
	return len(state.sealingParts) > 0 && slices.ContainsFunc(request.GetMutations(), func(next *pb.Mutation) bool {
		return !next.Delete && state.HasSealingPart(keyspan.FromKey(next.Key))
	})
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
		return !next.Delete && state.Seals.ContainsKey(next.Key)
	})
}

// importSeals returns the seals of a checkpoint. Those of an installed snapshot are in its metadata, and others in segments.
func importSeals(segments []*lsm.MetadataSegment, metadata *shardpb.Metadata) (*sealset.Set, error) {
	segments = slices.Clip(segments)
	for _, data := range metadata.SealBlocks {
		segments = append(segments, sealset.NewSegment(data))
	}
	return sealset.ImportSegments(segments)
}
