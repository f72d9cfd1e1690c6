// Package keyspan defines half-open ranges of keys.
package keyspan

import (
	"bytes"
	"fmt"
)

// Span is the key range [Start, End). An empty End means no upper bound, so the zero Span
// holds every key. The slices are immutable.
type Span struct {
	Start, End []byte
}

// FromKey returns the span that holds only key.
func FromKey(key []byte) Span {
	return Span{Start: key, End: GetSuccessor(key)}
}

// FromPrefix returns the span of the keys that begin with prefix.
func FromPrefix(prefix []byte) Span {
	length := len(prefix)
	for length > 0 && prefix[length-1] == 0xff {
		length--
	}
	if length == 0 {
		return Span{Start: prefix}
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return Span{Start: prefix, End: end}
}

// GetSuccessor returns a new slice with the lowest key above key.
func GetSuccessor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}

// IsUnbounded reports whether the span has no upper bound.
func (span Span) IsUnbounded() bool { return len(span.End) == 0 }

// IsEmpty reports whether the span holds no key.
func (span Span) IsEmpty() bool { return !span.EndsAfter(span.Start) }

// EndsAfter reports whether key is below the span's upper bound.
func (span Span) EndsAfter(key []byte) bool {
	return span.IsUnbounded() || bytes.Compare(key, span.End) < 0
}

// ContainsKey reports whether key is in the span.
func (span Span) ContainsKey(key []byte) bool {
	return bytes.Compare(span.Start, key) <= 0 && span.EndsAfter(key)
}

// ContainsSpan reports whether every key of other is in the span.
func (span Span) ContainsSpan(other Span) bool {
	return bytes.Compare(span.Start, other.Start) <= 0 &&
		(span.IsUnbounded() || (!other.IsUnbounded() && bytes.Compare(other.End, span.End) <= 0))
}

// Overlaps reports whether two non-empty spans share a key.
func (span Span) Overlaps(other Span) bool {
	return span.EndsAfter(other.Start) && other.EndsAfter(span.Start)
}

// Intersect returns the keys in both spans. The result is empty if they do not overlap.
func (span Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, span.Start) > 0 {
		span.Start = other.Start
	}
	if !other.IsUnbounded() && span.EndsAfter(other.End) {
		span.End = other.End
	}
	return span
}

// ListKeysOutside returns the keys that are not in the span, as up to two spans in key order.
func (span Span) ListKeysOutside() (outside []Span) {
	if len(span.Start) > 0 {
		outside = append(outside, Span{End: span.Start})
	}
	if !span.IsUnbounded() {
		outside = append(outside, Span{Start: span.End})
	}
	return outside
}

// Equal reports whether the spans have the same bounds.
func (span Span) Equal(other Span) bool {
	return bytes.Equal(span.Start, other.Start) && bytes.Equal(span.End, other.End)
}

// String formats the span with quoted keys.
func (span Span) String() string {
	if span.IsUnbounded() {
		return fmt.Sprintf("[%q, unbounded)", span.Start)
	}
	return fmt.Sprintf("[%q, %q)", span.Start, span.End)
}
