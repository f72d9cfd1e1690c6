package watermark

import (
	"bytes"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
)

// GetSides returns the watermarks just before key and at key, in ascending order. If they differ, marks contains key.
func (marks Map) GetSides(key []byte) (lower, higher hlc.Timestamp) {
	before, at := marks.Base, marks.getAtKey(key)
	count := sort.Search(len(marks.Lagging), func(index int) bool { return bytes.Compare(marks.Lagging[index].Start, key) >= 0 })
	if count > 0 {
		if last := marks.Lagging[count-1]; last.EndsAfter(key) || bytes.Equal(last.End, key) {
			before = last.Timestamp
		}
	}
	return min(before, at), max(before, at)
}

// ListSteps returns, in order, the keys at which the watermark changes.
func (marks Map) ListSteps() [][]byte { return listBounds(marks, Map{})[1:] }
