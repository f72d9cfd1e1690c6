package lsm

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const bufferBatchSize = 64

// bufferCursor yields a write buffer's entries within a span. It may omit those that are added
// after it was opened.
type bufferCursor struct {
	buffer    *writeBuffer
	isReverse bool
	// span holds the keys that no batch has covered yet. A batch holds all versions of its keys.
	span        keyspan.Span
	isExhausted bool
	// Subtrees within hiddenInterval that hiddenCutoff covers are omitted.
	hiddenInterval keyspan.Span
	hiddenCutoff   hlc.Timestamp

	chunks    [][]byte
	batch     []recordReference
	position  int
	entry     table.Entry
	successor []byte
}

func (cursor *bufferCursor) open(buffer *writeBuffer, span keyspan.Span, isReverse bool) {
	cursor.buffer, cursor.span, cursor.isReverse, cursor.isExhausted = buffer, span, isReverse, span.IsEmpty()
}

// Close drops the cursor's references, so that it can be pooled.
func (cursor *bufferCursor) Close() {
	*cursor = bufferCursor{batch: cursor.batch[:0], successor: cursor.successor}
}

// Next returns nil after the last entry.
func (cursor *bufferCursor) Next() *table.Entry {
	if cursor.position == len(cursor.batch) && !cursor.readBatch() {
		return nil
	}
	cursor.entry.DecodeRecord(getRecord(cursor.chunks, cursor.batch[cursor.position]))
	cursor.position++
	return &cursor.entry
}

// SkipHidden lets Next omit entries in interval that cutoff covers.
func (cursor *bufferCursor) SkipHidden(interval keyspan.Span, cutoff hlc.Timestamp) {
	cursor.hiddenInterval, cursor.hiddenCutoff = interval, cutoff
}

// GetError returns nil, because reading memory cannot fail.
func (*bufferCursor) GetError() error { return nil }

func (cursor *bufferCursor) readBatch() bool {
	cursor.batch, cursor.position = cursor.batch[:0], 0
	if cursor.isExhausted {
		return false
	}
	buffer := cursor.buffer
	buffer.mutex.RLock()
	cursor.chunks = buffer.chunks
	cursor.isExhausted = buffer.root == nil || cursor.collectChildren(buffer.root, true, !cursor.span.IsUnbounded(), nodeBounds{})
	buffer.mutex.RUnlock()
	if !cursor.isExhausted {
		lastKey := cursor.getKey(cursor.batch[len(cursor.batch)-1])
		if cursor.isReverse {
			cursor.span.End, cursor.isExhausted = lastKey, len(lastKey) == 0
		} else {
			cursor.successor = append(append(cursor.successor[:0], lastKey...), 0)
			cursor.span.Start = cursor.successor
		}
	}
	return len(cursor.batch) > 0
}

func (cursor *bufferCursor) getKey(reference recordReference) []byte {
	return table.GetRecordKey(getRecord(cursor.chunks, reference))
}

// findRange returns the indexes of the span's bounds in current. hasStart and hasEnd say whether
// they are within the node's bounds.
func (cursor *bufferCursor) findRange(current *node, hasStart, hasEnd bool) (low, high int) {
	high = int(current.count)
	if hasStart {
		low, _ = cursor.buffer.findKey(current, cursor.span.Start)
	}
	if hasEnd {
		high, _ = cursor.buffer.findKey(current, cursor.span.End)
	}
	return low, high
}

// collectChildren adds the subtree's entries to the batch. It returns false if the batch is full.
func (cursor *bufferCursor) collectChildren(parent *innerNode, hasStart, hasEnd bool, parentBounds nodeBounds) bool {
	low, high := cursor.findRange(&parent.node, hasStart, hasEnd)
	for step := range high - low + 1 {
		index := low + step
		if cursor.isReverse {
			index = high - step
		}
		child, bounds := parent.children[index], parentBounds.narrowToChild(parent, index)
		childHasStart, childHasEnd := hasStart && index == low, hasEnd && index == high
		switch {
		case cursor.hiddenCutoff != 0 && cursor.isHidden(child, bounds):
		case parent.hasLeaves:
			if !cursor.collectEntries(child, childHasStart, childHasEnd) {
				return false
			}
		case !cursor.collectChildren(parent.getInnerChild(index), childHasStart, childHasEnd, bounds):
			return false
		}
	}
	return true
}

func (cursor *bufferCursor) isHidden(current *node, bounds nodeBounds) bool {
	return tombstone.CoversVersion(cursor.hiddenCutoff, current.maxTimestamp) && bounds.lower != nil && bounds.upper != nil &&
		cursor.hiddenInterval.ContainsKey(cursor.getKey(*bounds.lower)) && cursor.hiddenInterval.EndsAfter(cursor.getKey(*bounds.upper))
}

func (cursor *bufferCursor) collectEntries(leaf *node, hasStart, hasEnd bool) bool {
	low, high := cursor.findRange(leaf, hasStart, hasEnd)
	for step := range high - low {
		index := low + step
		if cursor.isReverse {
			index = high - 1 - step
		}
		reference := leaf.records[index]
		if count := len(cursor.batch); count >= bufferBatchSize && !bytes.Equal(cursor.getKey(reference), cursor.getKey(cursor.batch[count-1])) {
			return false
		}
		cursor.batch = append(cursor.batch, reference)
	}
	return true
}

// sampleKeys passes about sampleCount evenly spaced keys to visit, each with the raw bytes that it represents.
func (buffer *writeBuffer) sampleKeys(sampleCount int, visit func(key []byte, weight float64)) {
	buffer.mutex.RLock()
	defer buffer.mutex.RUnlock()
	if buffer.root == nil {
		return
	}
	var sampleNode func(current *innerNode, weight float64)
	sampleNode = func(current *innerNode, weight float64) {
		weight /= float64(current.count + 1)
		for index, child := range current.children[:current.count+1] {
			switch {
			case weight*float64(sampleCount) < float64(buffer.rawBytes):
				visit(buffer.getKey(child.records[child.count/2]), weight)
			case !current.hasLeaves:
				sampleNode(current.getInnerChild(index), weight)
			default:
				for _, reference := range child.records[:child.count] {
					visit(buffer.getKey(reference), weight/float64(child.count))
				}
			}
		}
	}
	sampleNode(buffer.root, float64(buffer.rawBytes))
}
