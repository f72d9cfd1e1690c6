package table

import (
	"bytes"
	"iter"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// A compaction's output takes over its inputs' share of both caches, and no more. See journal/cache-retention.md.

// leafVisit packs the records [low, high) of a data block that were within a cursor's span, and the cursor's direction.
type leafVisit uint32

const maxVisitIndex = 1<<15 - 1

func (leaf *blockRange) recordVisit(isReverse bool) {
	visit := uint32(min(leaf.low, maxVisitIndex)<<16 | min(leaf.high, maxVisitIndex)<<1)
	if isReverse {
		visit |= 1
	}
	if leaf.lastVisit.Load() != visit {
		leaf.lastVisit.Store(visit)
	}
}

func (visit leafVisit) unpackFields() (low, high int, isReverse bool) {
	return int(visit >> 16), int(visit >> 1 & maxVisitIndex), visit&1 != 0
}

// listHotLeaves yields the cached data blocks under an index block that have had a hit since eviction last passed them.
func (current *block) listHotLeaves() iter.Seq[*block] {
	return func(yield func(*block) bool) { current.visitHotLeaves(yield) }
}

func (current *block) visitHotLeaves(visit func(*block) bool) bool {
	for index := range current.children {
		if child := current.children[index].Load(); child != nil && !child.visitHotLeaves(visit) {
			return false
		}
	}
	return current.children != nil || !current.isReferenced.Load() || visit(current)
}

// WarmBlocks repeats in table the last read of each hot block of input, of which it will replace a part. It polls isCancelled.
func (table *Table) WarmBlocks(input *Table, isCancelled func() bool) error {
	var cursor Cursor
	for leaf := range input.root.listHotLeaves() {
		if !table.Span.EndsAfter(leaf.getKey(0)) || bytes.Compare(leaf.getKey(leaf.getCount()-1), table.Span.Start) < 0 {
			continue
		}
		low, high, isReverse := leafVisit(leaf.lastVisit.Load()).unpackFields()
		switch {
		case low >= high: // The span lay between two keys, or beside the block.
			low = min(low, leaf.getCount()-1)
			high = low + 1
			fallthrough
		case !isReverse:
			cursor.Open(table, keyspan.Span{Start: leaf.getKey(low)}, ModeForward)
		default:
			cursor.Open(table, keyspan.Span{End: keyspan.GetSuccessor(leaf.getKey(high - 1))}, ModeReverse)
		}
		for byteCount := int(leaf.offsets[high] - leaf.offsets[low]); byteCount > 0 && cursor.Next() != nil; {
			byteCount -= cursor.entry.GetRecordSize()
		}
		if cursor.err != nil || isCancelled() {
			return cursor.err
		}
		cursor.Close()
	}
	return nil
}

// WarmFilters loads the filters of table for the keys whose filters in input are hot.
func (table *Table) WarmFilters(input *Table) error {
	for index, firstKey := 0, input.Span.Start; input.HasFilterBlocks() && index < input.filters.getCount(); index++ {
		lastKey, filter := input.filters.getKey(index), input.filters.children[index].Load()
		isHot := filter != nil && filter.isReferenced.Load() && table.Span.EndsAfter(firstKey) && bytes.Compare(lastKey, table.Span.Start) >= 0
		for loaded := table.findFilter(firstKey); isHot && loaded <= table.findFilter(lastKey); loaded++ {
			if err := table.loadFilterBlock(loaded, ReadBlocking); err != nil {
				return err
			}
		}
		firstKey = lastKey
	}
	return nil
}

// EstimateUncachedBytes samples how much of the file is not in the kernel's page cache. It does not wait for the disk.
func (table *Table) EstimateUncachedBytes() (byteCount int64) {
	const sampleCount = 8
	var sample [1]byte
	for index := range int64(sampleCount) {
		if table.readAt(sample[:], table.Length*(2*index+1)/(2*sampleCount), ReadNonBlocking) != nil {
			byteCount += table.FileBytes / sampleCount
		}
	}
	return byteCount
}
