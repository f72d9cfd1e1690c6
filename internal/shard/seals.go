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
	var spans []keyspan.Span
	for _, span := range change.Spans {
		if clipped := span.GetKeySpan().Intersect(state.Descriptor.GetKeySpan()); !clipped.IsEmpty() {
			spans = append(spans, clipped)
		}
	}
	spans = keyspan.Merge(spans)
	switch fence := hlc.Timestamp(change.Fence); {
	case change.IsRemoval && !state.hasSealAfter(spans, fence):
		state.Seals, state.SealRemovalTimestamp = state.Seals.RemoveSpans(spans), timestamp
	case !change.IsRemoval && state.SealRemovalTimestamp <= fence:
		state.Seals = state.Seals.AddSpans(spans, timestamp)
	default:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "the seals of shard %d have changed since timestamp %d",
			state.Descriptor.Id, fence)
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
