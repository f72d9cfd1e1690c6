package shard

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/sealset"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Seals with an owner overlap each other and State.Seals, so that each can end alone. A key is sealed while any seal has it.

// maxOwnedSealCount bounds the work of each change. Apply depends on it, so a change needs a new cluster version.
const maxOwnedSealCount = 1024

func newOwnedSeal(owner string, span keyspan.Span, timestamp uint64) *shardpb.OwnedSeal {
	return &shardpb.OwnedSeal{Owner: owner, Start: bytes.Clone(span.Start), End: bytes.Clone(span.End), Timestamp: timestamp}
}

func getOwnedSpan(seal *shardpb.OwnedSeal) keyspan.Span {
	return keyspan.Span{Start: seal.Start, End: seal.End}
}

// isRemovedBy reports whether a removal of span by owner, which may be empty, unseals a key of seal.
func isRemovedBy(seal *shardpb.OwnedSeal, owner string, span keyspan.Span) bool {
	return (owner == "" || owner == seal.Owner) && span.Overlaps(getOwnedSpan(seal))
}

// subtractOwnedSeals returns what a removal of span by owner leaves of seals, in a new array.
func subtractOwnedSeals(seals []*shardpb.OwnedSeal, owner string, span keyspan.Span) (kept []*shardpb.OwnedSeal) {
	for _, seal := range seals {
		if !isRemovedBy(seal, owner, span) {
			kept = append(kept, seal)
			continue
		}
		for _, outside := range span.ListKeysOutside() {
			kept = append(kept, clipOwnedSeals([]*shardpb.OwnedSeal{seal}, outside)...)
		}
	}
	return kept
}

// clipOwnedSeals returns the parts of seals that lie in span.
func clipOwnedSeals(seals []*shardpb.OwnedSeal, span keyspan.Span) (clipped []*shardpb.OwnedSeal) {
	for _, seal := range seals {
		if part := getOwnedSpan(seal).Intersect(span); !part.IsEmpty() {
			clipped = append(clipped, newOwnedSeal(seal.Owner, part, seal.Timestamp))
		}
	}
	return clipped
}

// setOwnedSeals replaces OwnedSeals, and derives OwnedSealKeys.
func (state *State) setOwnedSeals(seals []*shardpb.OwnedSeal) {
	spans := make([]keyspan.Span, len(seals))
	for index, seal := range seals {
		spans[index] = getOwnedSpan(seal)
	}
	var empty *sealset.Set
	state.OwnedSeals, state.OwnedSealKeys = seals, empty.AddSpans(keyspan.Merge(spans), hlc.MinValidTimestamp)
}

// hasOwnedSealAfter reports whether a removal of span by owner would end a seal that was logged above fence.
func (state *State) hasOwnedSealAfter(owner string, span keyspan.Span, fence hlc.Timestamp) bool {
	return slices.ContainsFunc(state.OwnedSeals, func(seal *shardpb.OwnedSeal) bool {
		return hlc.Timestamp(seal.Timestamp) > fence && isRemovedBy(seal, owner, span)
	})
}

// checkOwnedSealCount refuses a creation that would exceed maxOwnedSealCount. change may be nil.
func (state *State) checkOwnedSealCount(change *pb.SealChange) *pb.Error {
	if change.GetOwner() == "" || change.IsRemoval ||
		len(subtractOwnedSeals(state.OwnedSeals, change.Owner, change.Span.GetKeySpan())) < maxOwnedSealCount {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "owner is set, but shard %d has reached its limit of %d seals with an owner",
		state.Descriptor.Id, maxOwnedSealCount)
}
