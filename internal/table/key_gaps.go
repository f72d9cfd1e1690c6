package table

import "bytes"

// A channel's messages are in every table of a shard, but a page needs those of only one or two. A data block therefore ends where a
// long sequence of similar keys does, and the index has the exact keys on both sides of that gap. See journal/cold-reads.md.

// minGapBytes is how many bytes of the previous block's common prefix a key must lack. The carry of a counter changes only one.
const minGapBytes = 2

// gapDetector finds the gaps in a sorted sequence of keys.
type gapDetector struct {
	// prefix is empty from a gap to the end of the next block that is not small.
	prefix []byte
}

func (detector *gapDetector) followsGap(key []byte) bool {
	return !bytes.HasPrefix(key, detector.prefix)
}

func (detector *gapDetector) observeBlock(records, lastKey []byte) {
	if firstKey := GetRecordKey(records); len(records) >= blockBytes/2 && !bytes.Equal(firstKey, lastKey) {
		detector.prefix = append(detector.prefix[:0], lastKey[:max(GetCommonPrefixLength(firstKey, lastKey)-minGapBytes+1, 0)]...)
	}
}

// getFirstKey returns the first key of a data block that follows a gap, and otherwise nil.
func (table *Table) getFirstKey(parent *block, index int) []byte {
	if value := parent.getValue(index); len(value) > firstKeyOffset && table.ID != 0 {
		return value[firstKeyOffset:]
	}
	return nil
}

// deferFirstBlock makes a filtered cursor yield a placeholder before it reads its first data block, if the index shows that
// the block begins after the span does. The scan may end before that key.
func (cursor *Cursor) deferFirstBlock() (isDeferred bool) {
	if cursor.filter == nil || cursor.isInterleaved || len(cursor.path) < cursor.table.height {
		return false
	}
	parent, isReverse := &cursor.path[len(cursor.path)-1], cursor.mode == ModeReverse
	bound := cursor.table.getFirstKey(parent.block, parent.low)
	if isReverse {
		bound = parent.getKey(parent.high - 1)
	}
	cursor.isDeferred = bound != nil && cursor.span.ContainsKey(bound)
	if cursor.isDeferred {
		cursor.entry = MakePlaceholder(bound, isReverse)
	}
	return cursor.isDeferred
}

// tryEnterDeferredBlock notes a wait for the disk, as SeekTogether would have.
func (cursor *Cursor) tryEnterDeferredBlock() (isEntered bool) {
	cursor.wasDeferred = false
	return cursor.readMode.IsBlocking() && cursor.needsFileRead() && cursor.tryEnterChild()
}

// resumeInterleavedCursors ends the deferral of the cursors that begin within the earliest deferred block, and reports whether
// there are any. The scan needs all or none of those, so their disk reads should overlap.
func resumeInterleavedCursors(cursors []Cursor) (isResumed bool) {
	var first *Cursor
	for index := range cursors {
		cursor := &cursors[index]
		if cursor.isDeferred && (first == nil || (bytes.Compare(cursor.entry.Key, first.entry.Key) > 0) == (cursor.mode == ModeReverse)) {
			first = cursor
		}
	}
	for index := range cursors {
		if cursor := &cursors[index]; cursor.isDeferred && cursor != first && first.mayReachKey(cursor.entry.Key) {
			cursor.isDeferred, cursor.isInterleaved, isResumed = false, true, true
		}
	}
	if isResumed {
		first.isDeferred, first.isInterleaved = false, true
	}
	return isResumed
}

// mayReachKey reports whether the deferred block extends to key, in the cursor's direction.
func (cursor *Cursor) mayReachKey(key []byte) bool {
	parent := &cursor.path[len(cursor.path)-1]
	if cursor.mode == ModeReverse {
		return parent.high > 1 && bytes.Compare(parent.getKey(parent.high-2), key) < 0
	}
	return bytes.Compare(key, parent.getKey(parent.low)) <= 0
}
