package keyspan

// SubtractInnerSpans returns the keys of span without those of the spans in nested that lie inside it and differ from it.
// The elements of nested are nested or disjoint, and sorted by their start, an outer one first.
func (span Span) SubtractInnerSpans(nested []Span) (kept []Span) {
	remaining := span
	for _, inner := range nested {
		if inner.ContainsSpan(span) || !remaining.ContainsSpan(inner) {
			continue
		}
		if !inner.ContainsKey(remaining.Start) {
			kept = append(kept, Span{Start: remaining.Start, End: inner.Start})
		}
		remaining.Start = inner.End
		if inner.IsUnbounded() || remaining.IsEmpty() {
			return kept
		}
	}
	return append(kept, remaining)
}
