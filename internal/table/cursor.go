package table

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/prefetch"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	bulkWindowBytes = 256 << 10
	// prefetchBytes is how far ahead of a cursor a cached block's records are prefetched.
	prefetchBytes = 1024
)

// Mode selects how a cursor reads.
type Mode uint8

// The modes of a cursor.
const (
	ModeForward Mode = iota
	ModeReverse
	ModeGet  // Forward, over a span that holds one key.
	ModeBulk // Forward, without the block cache.
)

// blockRange is a block and the records [low, high) that a cursor has yet to visit.
type blockRange struct {
	*block
	low, high int
	// startIndex and endIndex are the children that may hold the span's bounds, or -1.
	startIndex, endIndex int
}

func (current *blockRange) takeIndex(isReverse bool) int {
	if isReverse {
		current.high--
		return current.high
	}
	current.low++
	return current.low - 1
}

// Cursor yields a table's entries within a span. The zero value is closed.
type Cursor struct {
	// leaf is the current data block, and path holds the index blocks above it.
	leaf blockRange
	mode Mode
	// prefetchOffset is the edge of the prefetched part of leaf.data.
	prefetchOffset int
	entry          Entry
	hiddenCutoff   hlc.Timestamp
	hiddenInterval keyspan.Span

	path  []blockRange
	table *Table
	span  keyspan.Span
	err   error

	reader, bulkReader blockReader
	bulkBlock          *block
}

// Open positions a closed cursor before the first entry of span, in the mode's direction.
func (cursor *Cursor) Open(table *Table, span keyspan.Span, mode Mode) {
	cursor.table, cursor.span, cursor.mode = table, span, mode
	if !span.IsEmpty() {
		cursor.enterBlock(table.root, len(span.Start) > 0, !span.IsUnbounded())
	}
}

// Close drops the cursor's references, and keeps its buffers for the next Open.
func (cursor *Cursor) Close() {
	clear(cursor.path[:cap(cursor.path)])
	cursor.path, cursor.reader.window, cursor.bulkReader.window = cursor.path[:0], cursor.reader.window[:0], cursor.bulkReader.window[:0]
	cursor.leaf, cursor.entry.Key, cursor.entry.Value, cursor.table, cursor.err = blockRange{}, nil, nil, nil, nil
	cursor.hiddenCutoff, cursor.hiddenInterval, cursor.span = 0, keyspan.Span{}, keyspan.Span{}
}

// GetError returns the error that ended the iteration, if any.
func (cursor *Cursor) GetError() error { return cursor.err }

// Next returns the next entry, or nil at the end or after an error. The entry is valid until the
// following call. Its key and value stay valid after that, except in ModeBulk.
func (cursor *Cursor) Next() *Entry {
	isReverse := cursor.mode == ModeReverse
	for {
		for cursor.leaf.low >= cursor.leaf.high {
			if !cursor.enterNextBlock() {
				return nil
			}
		}
		offset := int(cursor.leaf.offsets[cursor.leaf.takeIndex(isReverse)])
		if cursor.mode != ModeBulk {
			cursor.prefetchRecords(offset)
		}
		entry := &cursor.entry
		entry.DecodeRecord(cursor.leaf.data[offset:])
		if cursor.hiddenCutoff == 0 || !tombstone.CoversVersion(cursor.hiddenCutoff, entry.Timestamp) || !cursor.isInHiddenInterval(entry.Key) {
			return entry
		}
	}
}

// prefetchRecords keeps between one and two times prefetchBytes after offset in flight.
func (cursor *Cursor) prefetchRecords(offset int) {
	leaf, edge := &cursor.leaf, cursor.prefetchOffset
	if cursor.mode == ModeReverse {
		if limit := int(leaf.offsets[leaf.low]); edge > max(limit, offset-prefetchBytes) {
			cursor.prefetchOffset = max(limit, edge-prefetchBytes)
			prefetch.LoadSlice(leaf.data[cursor.prefetchOffset:edge])
		}
	} else if limit := int(leaf.offsets[leaf.high]); edge < min(limit, offset+prefetchBytes) {
		cursor.prefetchOffset = min(limit, edge+prefetchBytes)
		prefetch.LoadSlice(leaf.data[edge:cursor.prefetchOffset])
	}
}

// SkipHidden lets Next omit the entries in interval that cutoff covers, without reading the blocks
// that hold only those. The last entry that Next returned must be in interval.
func (cursor *Cursor) SkipHidden(interval keyspan.Span, cutoff hlc.Timestamp) {
	cursor.hiddenInterval, cursor.hiddenCutoff = interval, cutoff
	if tombstone.CoversVersion(cutoff, cursor.table.MaxTimestamp) && interval.ContainsSpan(cursor.span) {
		cursor.leaf, cursor.path = blockRange{}, cursor.path[:0]
	}
}

// isInHiddenInterval checks only the bound that lies ahead.
func (cursor *Cursor) isInHiddenInterval(key []byte) bool {
	if cursor.mode == ModeReverse {
		return bytes.Compare(cursor.hiddenInterval.Start, key) <= 0
	}
	return cursor.hiddenInterval.EndsAfter(key)
}

func (cursor *Cursor) isChildHidden(parent *block, index int) bool {
	if !tombstone.CoversVersion(cursor.hiddenCutoff, GetRecordTimestamp(parent.getRecord(index))) {
		return false
	}
	if cursor.mode == ModeReverse {
		return index > 0 && cursor.isInHiddenInterval(parent.getKey(index-1))
	}
	return cursor.isInHiddenInterval(parent.getKey(index))
}

// enterBlock makes a child of the last block of path current. hasStart and hasEnd say whether it may
// hold keys before and after the span.
func (cursor *Cursor) enterBlock(child *block, hasStart, hasEnd bool) {
	entered := blockRange{block: child, high: child.getCount(), startIndex: -1, endIndex: -1}
	if hasStart || hasEnd {
		child.prefetchSearch()
	}
	if hasStart {
		entered.low = child.findKey(cursor.span.Start)
		entered.startIndex = entered.low
	}
	if hasEnd {
		entered.high = child.findKey(cursor.span.End)
		entered.endIndex = entered.high
	}
	if len(cursor.path) < cursor.table.height {
		// The first child whose last key is past the span may start within it.
		entered.high = min(entered.high+1, child.getCount())
		cursor.path = append(cursor.path, entered)
		return
	}
	cursor.leaf, cursor.prefetchOffset = entered, int(child.offsets[entered.low])
	if cursor.mode == ModeReverse {
		cursor.prefetchOffset = int(child.offsets[entered.high])
	}
}

// enterNextBlock takes one step through the tree. It returns false at the end.
func (cursor *Cursor) enterNextBlock() bool {
	for len(cursor.path) > 0 {
		parent := &cursor.path[len(cursor.path)-1]
		if parent.low >= parent.high {
			cursor.path = cursor.path[:len(cursor.path)-1]
			continue
		}
		index := parent.takeIndex(cursor.mode == ModeReverse)
		if cursor.hiddenCutoff != 0 && cursor.isChildHidden(parent.block, index) {
			continue
		}
		// Bulk reads go to the file, so that they find its corruption while the cache still hides it.
		var child *block
		if cursor.mode != ModeBulk {
			child = getBlock(&parent.children[index])
		}
		if child == nil {
			if child, cursor.err = cursor.readChild(parent.block, index); cursor.err != nil {
				cursor.path = cursor.path[:0]
			}
		}
		if child != nil {
			cursor.enterBlock(child, index == parent.startIndex, index == parent.endIndex)
			return true
		}
	}
	return false
}

// readChild returns nil if the child's filter excludes the key of a get.
func (cursor *Cursor) readChild(parent *block, index int) (*block, error) {
	var reference Entry
	reference.DecodeRecord(parent.getRecord(index))
	handle, isIndex := decodeBlockHandle(reference.Value), len(cursor.path) < cursor.table.height
	switch {
	case cursor.mode == ModeGet && !mayContainKey(reference.Value[blockHandleBytes:], cursor.span.Start):
		return nil, nil
	case cursor.mode == ModeBulk && !isIndex:
		if cursor.bulkBlock == nil {
			cursor.bulkBlock = &block{}
		}
		if err := cursor.bulkReader.fillBlock(cursor.bulkBlock, cursor.table, handle, false, bulkWindowBytes); err != nil {
			return nil, err
		}
		return cursor.bulkBlock, nil
	}
	child, err := cursor.reader.readBlock(cursor.table, handle, isIndex)
	if err == nil && cursor.mode != ModeBulk {
		cursor.table.store.cache.addBlock(&parent.children[index], child)
	}
	return child, err
}
