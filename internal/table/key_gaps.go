package table

import "bytes"

// A channel's messages are in every table of a shard, but a page needs those of only one or two. A data block therefore ends where a
// long sequence of similar keys does, and the index has the exact keys on both sides of that gap. See journal/cold-reads.md.

const (
	// minGapBytes is how many bytes of a sequence's common prefix a key must lack. The carry of a counter changes only one.
	minGapBytes = 2
	// A sequence counts from half a block of records, which bounds the index. In a young table, most channels have few
	// messages, and the index is small, so it counts from youngSequenceBytes.
	sequenceBytes, youngSequenceBytes = blockBytes / 2, 1 << 10
)

// gapDetector finds the gaps in a sorted sequence of keys.
type gapDetector struct {
	// prefix is empty from a gap to the end of the next sequence.
	prefix []byte
	// observedBytes is the part of the next data block that has been in a sequence.
	observedBytes int
}

func (detector *gapDetector) followsGap(key []byte) bool {
	return !bytes.HasPrefix(key, detector.prefix)
}

// observeRecords takes the next data block so far. Each minBytes of it are a sequence.
func (detector *gapDetector) observeRecords(records, lastKey []byte, minBytes int) {
	if sequence := records[detector.observedBytes:]; len(sequence) >= minBytes {
		if firstKey := GetRecordKey(sequence); !bytes.Equal(firstKey, lastKey) {
			detector.prefix = append(detector.prefix[:0], lastKey[:max(GetCommonPrefixLength(firstKey, lastKey)-minGapBytes+1, 0)]...)
			detector.observedBytes = len(records)
		}
	}
}

// observeBlock ends a data block, of which observeRecords may have seen a part.
func (detector *gapDetector) observeBlock(records, lastKey []byte) {
	detector.observeRecords(records, lastKey, sequenceBytes)
	detector.observedBytes = 0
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
	first := findFirstCursor(cursors, func(cursor *Cursor) bool { return cursor.isDeferred })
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
		if firstKey := cursor.table.getFirstKey(parent.block, parent.high-1); firstKey != nil {
			return bytes.Compare(firstKey, key) <= 0
		}
		return parent.high > 1 && bytes.Compare(parent.getKey(parent.high-2), key) < 0
	}
	return bytes.Compare(key, parent.getKey(parent.low)) <= 0
}

// FetchDeferredBlocks follows a scan that has lacked a block after it had begun. If that block is small, the scan will probably pass
// it too, so this records the blocks of the next deferred cursors, which would otherwise take one round of fetches each.
func FetchDeferredBlocks(cursors []Cursor, mode ReadMode) {
	const expectedBytes = 8 << 10 // A page of 50 messages, as it is stored.
	for mode.fetches.sumUnstartedBytes() < expectedBytes {
		next := findFirstCursor(cursors, (*Cursor).hasPlaceholder)
		if next == nil {
			return
		}
		if next.isDeferred, next.wasDeferred = false, false; next.needsFileRead() {
			next.tryEnterChild()
		}
	}
}

func (cursor *Cursor) hasPlaceholder() bool { return cursor.isDeferred || cursor.wasDeferred }

// findFirstCursor returns the selected cursor with the first key in the scan's direction, or nil.
func findFirstCursor(cursors []Cursor, isSelected func(*Cursor) bool) (first *Cursor) {
	for index := range cursors {
		cursor := &cursors[index]
		if isSelected(cursor) && (first == nil || (bytes.Compare(cursor.entry.Key, first.entry.Key) > 0) == (cursor.mode == ModeReverse)) {
			first = cursor
		}
	}
	return first
}
