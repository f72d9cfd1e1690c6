package shard

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// After a merge, a gap keeps the former bound while changes of its time can be read, which is until the GC threshold reaches its end.
// A deletion after the merge is above the gap, so it is not erased earlier. A bound that is already marked is not kept.

// addSourceGaps follows the merge of the GC thresholds.
func (state *State) addSourceGaps(source *State) {
	if source.Boundary.GetPurgeTimestamp() == 0 {
		state.LogGaps = state.LogGaps.joinAt(source.Descriptor.Start, source.LogGaps)
	} else {
		state.LogGaps = state.LogGaps.MergeGaps(source.LogGaps)
	}
	state.LogGaps = state.LogGaps.RemoveSpansThrough(state.GCThreshold)
}

// joinAt returns the gaps of the shard that results from merging the keys from bound on, which have sourceGaps.
func (gaps LogGaps) joinAt(bound []byte, sourceGaps LogGaps) LogGaps {
	restrictGaps := func(own, other LogGaps, span keyspan.Span) LogGaps {
		restricted := slices.Clone(own)
		for index, gap := range own {
			if gap.Span != nil || !slices.ContainsFunc(other, func(shared *shardpb.LogGap) bool { return proto.Equal(shared, gap) }) {
				restricted[index] = copyWithSpan(gap, gap.Span.GetKeySpan().Intersect(span))
			}
		}
		return restricted
	}
	return restrictGaps(gaps, sourceGaps, keyspan.Span{End: bound}).MergeGaps(restrictGaps(sourceGaps, gaps, keyspan.Span{Start: bound}))
}

// clipTo returns the gaps of a split-off shard with span.
func (gaps LogGaps) clipTo(span keyspan.Span) (clipped LogGaps) {
	for _, gap := range gaps {
		keys := gap.Span.GetKeySpan().Intersect(span)
		if keys.IsEmpty() {
			continue
		}
		if bytes.Equal(keys.Start, span.Start) {
			keys.Start = nil
		}
		if bytes.Equal(keys.End, span.End) {
			keys.End = nil
		}
		clipped = append(clipped, copyWithSpan(gap, keys))
	}
	return clipped
}

// RemoveSpansThrough returns gaps in which those that end at or below timestamp cover all keys.
func (gaps LogGaps) RemoveSpansThrough(timestamp hlc.Timestamp) LogGaps {
	widened := slices.Clone(gaps)
	for index, gap := range gaps {
		if gap.Span != nil && gap.EndTimestamp <= uint64(timestamp) {
			widened[index] = copyWithSpan(gap, keyspan.Span{})
		}
	}
	return widened.MergeGaps(nil)
}

// FindFirstPart returns the longest prefix of span whose keys all have the same gaps in the time from after to through.
func (gaps LogGaps) FindFirstPart(span keyspan.Span, after, through hlc.Timestamp) keyspan.Span {
	for _, gap := range gaps {
		for _, bound := range [][]byte{gap.Span.GetStart(), gap.Span.GetEnd()} {
			if overlapsTime(gap, after, through) && bytes.Compare(span.Start, bound) < 0 && span.EndsAfter(bound) {
				span.End = bound
			}
		}
	}
	return span
}

func copyWithSpan(gap *shardpb.LogGap, span keyspan.Span) *shardpb.LogGap {
	copied := proto.CloneOf(gap)
	if copied.Span = nil; len(span.Start)+len(span.End) > 0 {
		copied.Span = pb.NewSpan(span)
	}
	return copied
}
