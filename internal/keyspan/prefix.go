package keyspan

import "slices"

// AddPrefix returns the keys that are prefix followed by a key of span.
func AddPrefix(prefix string, span Span) Span {
	result := Span{Start: slices.Concat([]byte(prefix), span.Start), End: slices.Concat([]byte(prefix), span.End)}
	if span.IsUnbounded() {
		result.End = FromPrefix([]byte(prefix)).End
	}
	return result
}

// GetCoveringPrefix returns the longest prefix, up to maxLength bytes, of every key in the span.
// If two spans overlap, the covering prefix of one is a prefix of the other's.
func (span Span) GetCoveringPrefix(maxLength int) []byte {
	length := min(len(span.Start), maxLength)
	for !FromPrefix(span.Start[:length]).ContainsSpan(span) {
		length--
	}
	return span.Start[:length]
}

// ExtendToPrefixes returns a span with every key that shares its first length bytes with a key of the span.
func (span Span) ExtendToPrefixes(length int) Span {
	span.Start = span.Start[:min(len(span.Start), length)]
	if len(span.End) > length {
		span.End = FromPrefix(span.End[:length]).End
	}
	return span
}
