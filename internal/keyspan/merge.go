package keyspan

import (
	"bytes"
	"slices"
)

// Merge returns the keys of non-empty spans as sorted spans that neither overlap nor touch.
func Merge(spans []Span) (merged []Span) {
	if len(spans) == 0 { // The sort would allocate.
		return nil
	}
	for _, span := range slices.SortedFunc(slices.Values(spans), func(left, right Span) int { return bytes.Compare(left.Start, right.Start) }) {
		if last := len(merged) - 1; last < 0 || !merged[last].EndsAfter(span.Start) && !bytes.Equal(merged[last].End, span.Start) {
			merged = append(merged, span)
		} else if !merged[last].ContainsSpan(span) {
			merged[last].End = span.End
		}
	}
	return merged
}
