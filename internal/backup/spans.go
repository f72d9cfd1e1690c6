package backup

import (
	"bytes"
	"iter"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/sealset"
	"github.com/wilvane/tidemark/internal/watermark"
)

func getOwnSpan(span keyspan.Span) keyspan.Span { return span }

// findOverlapping returns the elements that overlap span. Their spans are sorted and disjoint.
func findOverlapping[Element any](elements []Element, getSpan func(Element) keyspan.Span, span keyspan.Span) []Element {
	elements = elements[sort.Search(len(elements), func(index int) bool { return getSpan(elements[index]).EndsAfter(span.Start) }):]
	return elements[:sort.Search(len(elements), func(index int) bool { return !span.EndsAfter(getSpan(elements[index]).Start) })]
}

// subtractSpans returns the keys of spans that are not in removed. Both are sorted and disjoint.
func subtractSpans(spans, removed []keyspan.Span) (remaining []keyspan.Span) {
	for part := range (*sealset.Set)(nil).AddSpans(spans, "", 1).RemoveSpans(removed).ListSeals(keyspan.Span{}) {
		remaining = append(remaining, part.Span)
	}
	return keyspan.Merge(remaining)
}

// mapHolds gives each key the lowest timestamp of its holds, or MaxTimestamp.
func mapHolds(holds []*pb.Hold) watermark.Map {
	builder := watermark.NewBuilder(hlc.MaxTimestamp)
	for _, hold := range holds {
		builder.AddSpan(hold.Span.GetKeySpan(), hlc.Timestamp(hold.Timestamp))
	}
	return builder.BuildMap()
}

// divideByHolds returns the parts of span whose keys have the same timestamp in held, a result of mapHolds.
func divideByHolds(span keyspan.Span, held watermark.Map) (regions []watermark.Span) {
	for _, next := range findOverlapping(held.Lagging, func(lagging watermark.Span) keyspan.Span { return lagging.Span }, span) {
		if bytes.Compare(span.Start, next.Start) < 0 {
			regions = append(regions, watermark.Span{Span: keyspan.Span{Start: span.Start, End: next.Start}, Timestamp: held.Base})
		}
		next.Span = next.Intersect(span)
		regions, span.Start = append(regions, next), next.End
		if bytes.Equal(next.End, span.End) {
			return regions
		}
	}
	return append(regions, watermark.Span{Span: span, Timestamp: held.Base})
}

// divideBatches yields elements in batches of about maxBytes.
func divideBatches[Element any](elements []Element, getBytes func(Element) int, maxBytes int) iter.Seq[[]Element] {
	return func(yield func([]Element) bool) {
		first, byteCount := 0, 0
		for index, element := range elements {
			byteCount += getBytes(element)
			if byteCount >= maxBytes || index == len(elements)-1 {
				if !yield(elements[first : index+1]) {
					return
				}
				first, byteCount = index+1, 0
			}
		}
	}
}
