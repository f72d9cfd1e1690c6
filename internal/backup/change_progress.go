package backup

import (
	"bytes"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

// changeProgress gives each key a timestamp from which its change files should continue. Its spans divide all keys, in order.
// Too low a timestamp only repeats changes, and coverage is computed from the files themselves.
type changeProgress []watermark.Span

func (progress changeProgress) findRange(span keyspan.Span) (first, end int) {
	first = sort.Search(len(progress), func(index int) bool { return progress[index].EndsAfter(span.Start) })
	return first, sort.Search(len(progress), func(index int) bool { return !span.EndsAfter(progress[index].Start) })
}

// listParts returns the parts that divide span.
func (progress changeProgress) listParts(span keyspan.Span) []watermark.Span {
	first, end := progress.findRange(span)
	parts := slices.Clone(progress[first:end])
	for index := range parts {
		parts[index].Span = parts[index].Intersect(span)
	}
	return parts
}

// raiseSpan gives each key of span, which is not empty, at least timestamp.
func (progress *changeProgress) raiseSpan(span keyspan.Span, timestamp hlc.Timestamp) {
	first, end := progress.findRange(span)
	first, end = max(first-1, 0), min(end+1, len(*progress)) // The neighbors may be joined.
	var parts []watermark.Span
	addPart := func(part keyspan.Span, timestamp hlc.Timestamp) {
		if last := len(parts) - 1; last >= 0 && parts[last].Timestamp == timestamp {
			parts[last].End = part.End
		} else {
			parts = append(parts, watermark.Span{Span: part, Timestamp: timestamp})
		}
	}
	for _, old := range (*progress)[first:end] {
		if !old.Overlaps(span) || old.Timestamp >= timestamp {
			addPart(old.Span, old.Timestamp)
			continue
		}
		raised := old.Intersect(span)
		if !bytes.Equal(old.Start, raised.Start) {
			addPart(keyspan.Span{Start: old.Start, End: raised.Start}, old.Timestamp)
		}
		addPart(raised, timestamp)
		if !bytes.Equal(old.End, raised.End) {
			addPart(keyspan.Span{Start: raised.End, End: old.End}, old.Timestamp)
		}
	}
	*progress = slices.Replace(*progress, first, end, parts...)
}
