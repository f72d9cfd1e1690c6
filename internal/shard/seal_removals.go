package shard

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A shard keeps the spans of its recent removals of seals, so that a removal makes only the fences of its own keys stale.
// Each limit widens a record in keys or in time. That can refuse a valid fence, but never admits a stale one.
// Apply depends on these values, so a change needs a new cluster version.
const (
	maxSealRemovalCount      = 256
	maxSealRemovalBoundBytes = 256
	sealRemovalLifetime      = time.Minute
)

func newSealRemoval(span keyspan.Span, timestamp uint64) *shardpb.SealRemoval {
	return &shardpb.SealRemoval{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End), Timestamp: timestamp}
}

func getRemovedSpan(removal *shardpb.SealRemoval) keyspan.Span {
	return keyspan.Span{Start: removal.Start, End: removal.End}
}

// hasSealRemovalAfter reports whether a removal of a key of spans may have been logged above fence.
func (state *State) hasSealRemovalAfter(spans []keyspan.Span, fence hlc.Timestamp) bool {
	return state.SealRemovalTimestamp > fence || slices.ContainsFunc(state.SealRemovals, func(removal *shardpb.SealRemoval) bool {
		return hlc.Timestamp(removal.Timestamp) > fence && slices.ContainsFunc(spans, getRemovedSpan(removal).Overlaps)
	})
}

// recordSealRemovals adds a removal of spans at timestamp, which is the shard's highest.
func (state *State) recordSealRemovals(spans []keyspan.Span, timestamp hlc.Timestamp) {
	state.expireSealRemovals(timestamp)
	removals := slices.Clone(state.SealRemovals)
	for _, span := range spans {
		span = truncateBounds(span)
		removals = slices.DeleteFunc(removals, func(removal *shardpb.SealRemoval) bool { return span.ContainsSpan(getRemovedSpan(removal)) })
		index := sort.Search(len(removals), func(index int) bool { return bytes.Compare(removals[index].Start, span.Start) > 0 })
		if removals = slices.Insert(removals, index, newSealRemoval(span, uint64(timestamp))); len(removals) > maxSealRemovalCount {
			removals = mergeClosestRemovals(removals)
		}
	}
	state.SealRemovals = removals
}

// truncateBounds returns a span that contains span, and whose bounds have at most maxSealRemovalBoundBytes.
func truncateBounds(span keyspan.Span) keyspan.Span {
	span.Start = span.Start[:min(len(span.Start), maxSealRemovalBoundBytes)]
	if len(span.End) > maxSealRemovalBoundBytes {
		span.End = keyspan.FromPrefix(span.End[:maxSealRemovalBoundBytes]).End
	}
	return span
}

// mergeClosestRemovals joins, in place, the two adjacent removals whose joint bounds have the longest common prefix.
// One tenant's many removals thus merge with each other, and stay within its prefix.
func mergeClosestRemovals(removals []*shardpb.SealRemoval) []*shardpb.SealRemoval {
	var closest keyspan.Span
	closestIndex, longestPrefixLength := 0, -1
	for index, right := range removals[1:] {
		joined, prefixLength := getRemovedSpan(removals[index]), 0
		if len(right.End) == 0 || !joined.EndsAfter(right.End) {
			joined.End = right.End
		}
		for prefixLength < min(len(joined.Start), len(joined.End)) && joined.Start[prefixLength] == joined.End[prefixLength] {
			prefixLength++
		}
		if prefixLength > longestPrefixLength {
			closest, closestIndex, longestPrefixLength = joined, index, prefixLength
		}
	}
	merged := newSealRemoval(closest, max(removals[closestIndex].Timestamp, removals[closestIndex+1].Timestamp))
	return slices.Replace(removals, closestIndex, closestIndex+2, merged)
}

// expireSealRemovals leaves only the timestamp of old removals. Their bounds may be keys of purged rows, so
// none outlasts the GC threshold.
func (state *State) expireSealRemovals(timestamp hlc.Timestamp) {
	threshold := max(state.GCThreshold, timestamp.Add(-sealRemovalLifetime))
	var kept []*shardpb.SealRemoval
	for _, removal := range state.SealRemovals {
		if logged := hlc.Timestamp(removal.Timestamp); logged > threshold {
			kept = append(kept, removal)
		} else {
			state.SealRemovalTimestamp = max(state.SealRemovalTimestamp, logged)
		}
	}
	state.SealRemovals = kept
}

// clipSealRemovals returns the parts of removals that lie in span.
func clipSealRemovals(removals []*shardpb.SealRemoval, span keyspan.Span) (clipped []*shardpb.SealRemoval) {
	for _, removal := range removals {
		if part := getRemovedSpan(removal).Intersect(span); !part.IsEmpty() {
			clipped = append(clipped, newSealRemoval(truncateBounds(part), removal.Timestamp))
		}
	}
	return clipped
}
