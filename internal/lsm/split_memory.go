package lsm

import (
	"bytes"
	"sort"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// EstimateCopiedTombstoneBytes returns the memory that a split at keys, which are sorted, would add: each key strictly inside a
// tombstone makes one more copy of it. It does no I/O.
func (tree *Tree) EstimateCopiedTombstoneBytes(keys [][]byte) int64 {
	view := tree.peekView()
	if view == nil || view.tombstones.GetCount() == 0 {
		return 0
	}
	copyCount := 0
	view.tombstones.SampleSpans(tombstoneSampleCount, func(span keyspan.Span, weight int) {
		above := keys[sort.Search(len(keys), func(index int) bool { return bytes.Compare(keys[index], span.Start) > 0 }):]
		copyCount += weight * sort.Search(len(above), func(index int) bool { return !span.EndsAfter(above[index]) })
	})
	memoryBytes, _ := tree.EstimateTombstoneBytes()
	return memoryBytes / int64(view.tombstones.GetCount()) * int64(copyCount)
}
