package lsm

import (
	"bytes"
	"sort"

	"github.com/wilvane/tidemark/internal/tombstone"
)

// EstimateCopiedTombstoneBytes returns the memory that a split at keys, which are sorted, would add: each key strictly inside a
// tombstone makes one more copy of it. It does no I/O.
func (tree *Tree) EstimateCopiedTombstoneBytes(keys [][]byte) int64 {
	view := tree.peekView()
	if view == nil || view.tombstones.GetCount() == 0 {
		return 0
	}
	copyCount := 0
	view.tombstones.SampleTombstones(tombstoneSampleCount, func(sampled tombstone.Tombstone, weight int) {
		above := keys[sort.Search(len(keys), func(index int) bool { return bytes.Compare(keys[index], sampled.Span.Start) > 0 }):]
		copyCount += weight * sort.Search(len(above), func(index int) bool { return !sampled.Span.EndsAfter(above[index]) })
	})
	memoryBytes, _ := tree.EstimateTombstoneBytes()
	return memoryBytes / int64(view.tombstones.GetCount()) * int64(copyCount)
}
