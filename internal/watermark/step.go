package watermark

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
)

// FindStep reports whether the watermark changes at key, so that marks contains that key. It returns the lower of the two values.
func (marks Map) FindStep(key []byte) (lower hlc.Timestamp, isFound bool) {
	before, after := marks.Base, marks.getAtKey(key)
	index := slices.IndexFunc(marks.Lagging, func(span Span) bool {
		return bytes.Compare(span.Start, key) < 0 && (span.EndsAfter(key) || bytes.Equal(span.End, key))
	})
	if index >= 0 {
		before = marks.Lagging[index].Timestamp
	}
	return min(before, after), before != after
}
