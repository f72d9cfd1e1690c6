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

// DescribeUnexposedShard returns nil if one of absences may hold rows of the shard with state, other than as a replica of a home
// shard. No node was behind the watermarks cluster when it last reported. The shard may have lost entries through recoveryTimestamp.
func DescribeUnexposedShard(state *shard.State, absences []*directorypb.Absence, cluster watermark.Map,
	recoveryTimestamp hlc.Timestamp,
) *directorypb.UnexposedShard {
	span, lowest := state.Descriptor.GetKeySpan(), hlc.MaxTimestamp
	for _, absence := range absences {
		reached := max(min(hlc.Timestamp(absence.Watermark), cluster.GetLowestIn(span)), 1)
		if reached <= recoveryTimestamp || state.IsExposedTo(identity.NodeID(absence.NodeId), reached) {
			return nil
		}
		lowest = min(lowest, reached)
	}
	return &directorypb.UnexposedShard{
		Span: pb.NewSpan(span), HomeSpan: pb.NewSpan(state.GetHomeSpan(lowest)), GcThreshold: uint64(state.GCThreshold),
	}
}

// ComputeAbsentWatermarks returns watermarks for the files of the absent nodes. They are zero for a key in none of shards.
func ComputeAbsentWatermarks(shards []*directorypb.UnexposedShard) watermark.Map {
	var spans, unreachedSpans []keyspan.Span
	for _, unexposed := range shards {
		spans = append(spans, unexposed.Span.GetKeySpan())
	}
	spans = keyspan.Merge(spans)
	marks := watermark.MakeUnlimited()
	for _, unexposed := range shards {
		if spans[findSpan(spans, unexposed.Span.GetStart())].ContainsSpan(unexposed.HomeSpan.GetKeySpan()) {
			unreachedSpans = append(unreachedSpans, unexposed.Span.GetKeySpan())
			marks.Base = min(marks.Base, hlc.Timestamp(unexposed.GcThreshold))
		}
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

// findSpan returns the index of the one of spans, which are sorted and disjoint, that contains key.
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
