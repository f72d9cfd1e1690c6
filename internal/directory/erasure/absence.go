package erasure

import (
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/watermark"
)

// A node that does not report has no part in a round. The shards' leaders instead say which keys it cannot hold, from their
// replicated shard.Exposure. That gives watermarks for its files, which stay true whatever it receives later.

// maxUnexposedRunCount bounds the lagging spans that absent nodes add to the cluster record, which every node receives.
const maxUnexposedRunCount = 1024

// ExposureQuery asks what some absent nodes can hold.
type ExposureQuery struct {
	Absences []*directorypb.Absence
	// No node was behind the watermarks Cluster when it last reported.
	Cluster watermark.Map
	// A shard whose GC threshold is below ErasureTarget counts as exposed, so that it delays no other.
	ErasureTarget hlc.Timestamp
	// The shards may have lost entries through RecoveryTimestamp.
	RecoveryTimestamp hlc.Timestamp
}

// DescribeShard answers the query for the shard with state.
func (query *ExposureQuery) DescribeShard(state *shard.State) *directorypb.ShardExposure {
	span, logWatermark := state.Descriptor.GetKeySpan(), hlc.MaxTimestamp
	for _, absence := range query.Absences {
		reached := max(min(hlc.Timestamp(absence.Watermark), query.Cluster.GetLowestIn(span)), 1)
		if reached <= query.RecoveryTimestamp || state.IsExposedTo(identity.NodeID(absence.NodeId), reached) {
			logWatermark = min(logWatermark, hlc.Timestamp(absence.Watermark))
		}
	}
	exposure := &directorypb.ShardExposure{Span: pb.NewSpan(span), Timestamp: uint64(state.HighestTimestamp)}
	switch {
	case logWatermark <= query.RecoveryTimestamp:
		exposure.ExposedSpan = pb.NewSpan(keyspan.Span{})
	case logWatermark != hlc.MaxTimestamp || state.GCThreshold < query.ErasureTarget:
		exposure.ExposedSpan = pb.NewSpan(state.GetLoggedSpan(logWatermark))
	default:
		exposure.Timestamp = uint64(state.GCThreshold)
	}
	return exposure
}

// ComputeAbsentWatermarks returns watermarks for the files of the absent nodes. They are zero unless shards cover all keys,
// because any shard can have logged any key.
func ComputeAbsentWatermarks(shards []*directorypb.ShardExposure) watermark.Map {
	var spans, exposedSpans, unreachedSpans []keyspan.Span
	marks := watermark.MakeUnlimited()
	for _, exposure := range shards {
		spans, marks.Base = append(spans, exposure.Span.GetKeySpan()), min(marks.Base, hlc.Timestamp(exposure.Timestamp))
		if exposure.ExposedSpan != nil {
			exposedSpans = append(exposedSpans, exposure.ExposedSpan.GetKeySpan())
		}
	}
	exposedSpans = keyspan.Merge(exposedSpans)
	for _, span := range spans {
		if index := findSpan(exposedSpans, span.Start); index == len(exposedSpans) || !exposedSpans[index].Overlaps(span) {
			unreachedSpans = append(unreachedSpans, span)
		}
	}
	if covered := keyspan.Merge(spans); len(covered) == 0 || !covered[0].ContainsSpan(keyspan.Span{}) {
		return watermark.Map{}
	}
	if len(unreachedSpans) == 0 || marks.Base == 0 {
		return watermark.Map{}
	}
	var start []byte
	for _, run := range selectLongestRuns(unreachedSpans) {
		if len(run.Start) > 0 {
			marks.Lagging = append(marks.Lagging, watermark.Span{Span: keyspan.Span{Start: start, End: run.Start}})
		}
		start = run.End
	}
	if len(start) > 0 {
		marks.Lagging = append(marks.Lagging, watermark.Span{Span: keyspan.Span{Start: start}})
	}
	return marks
}

// findSpan returns the index of the first of spans, which are sorted and disjoint, that ends after key.
func findSpan(spans []keyspan.Span, key []byte) int {
	return sort.Search(len(spans), func(index int) bool { return spans[index].EndsAfter(key) })
}

// selectLongestRuns merges spans, and returns in key order the maxUnexposedRunCount results that have the most of them.
func selectLongestRuns(spans []keyspan.Span) (selected []keyspan.Span) {
	runs := keyspan.Merge(spans)
	counts, indexes := make([]int, len(runs)), make([]int, len(runs))
	for _, span := range spans {
		index := findSpan(runs, span.Start)
		counts[index], indexes[index] = counts[index]+1, index
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return counts[right] - counts[left] })
	for _, index := range slices.Sorted(slices.Values(indexes[:min(len(runs), maxUnexposedRunCount)])) {
		selected = append(selected, runs[index])
	}
	return selected
}
