package fenwick

import (
	"bytes"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Cursor evaluates the rule for one read timestamp. It moves in either direction and does not
// allocate. It is not safe for concurrent use.
type Cursor struct {
	index *Index
	// observedCount is the number of tombstones that the read observes.
	observedCount int
	isPositioned  bool
	interval      keyspan.Span
	cutoff        hlc.Timestamp
}

// NewCursor returns a cursor over the tombstones with Commit <= readTimestamp.
func (index *Index) NewCursor(readTimestamp hlc.Timestamp) Cursor {
	return Cursor{index: index, observedCount: index.countObserved(readTimestamp)}
}

// Seek returns the highest cutoff over key, or zero. It does not retain key.
func (cursor *Cursor) Seek(key []byte) hlc.Timestamp {
	if cursor.observedCount == 0 || cursor.isPositioned && cursor.interval.ContainsKey(key) {
		return cursor.cutoff
	}
	index := cursor.index
	cursor.isPositioned, cursor.interval, cursor.cutoff = true, keyspan.Span{}, 0
	for count := cursor.observedCount; count > 0; count &= count - 1 {
		envelope := &index.getEntry(count - 1).envelope
		if envelope.maxCutoff <= cursor.cutoff {
			continue
		}
		steps := envelope.steps
		next := sort.Search(len(steps), func(position int) bool {
			return bytes.Compare(index.getBound(steps[position].bound), key) > 0
		})
		var interval keyspan.Span
		if next > 0 {
			interval.Start = index.getBound(steps[next-1].bound)
			cursor.cutoff = max(cursor.cutoff, index.getCutoff(steps[next-1].owner))
		}
		if next < len(steps) {
			interval.End = index.getBound(steps[next].bound)
		}
		cursor.interval = cursor.interval.Intersect(interval)
	}
	return cursor.cutoff
}

// GetInterval returns a span around the key of the last Seek in which the cutoff is constant.
// It need not be the widest such span.
func (cursor *Cursor) GetInterval() keyspan.Span { return cursor.interval }
