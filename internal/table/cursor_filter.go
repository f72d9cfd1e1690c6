package table

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// scanNode holds what scans have learned about the children of an index block. It outlives the eviction
// of blocks, and holds no key or value.
//
// Trees that share a table after a split share its nodes. That is safe, because whether a version is
// hidden at a timestamp does not depend on the tree that reads it.
type scanNode struct {
	// mutex guards the elements of intervals.
	mutex     sync.RWMutex
	intervals []EmptyIntervals
	// A node above data blocks has vectors, and any other has children.
	vectors  []atomic.Pointer[tombstone.DeletionVector]
	children []atomic.Pointer[scanNode]
}

func (node *scanNode) getMemoryBytes() int64 {
	return int64(unsafe.Sizeof(*node)) + int64(len(node.intervals))*int64(unsafe.Sizeof(EmptyIntervals{})+unsafe.Sizeof(node))
}

// evictScanNodes clears the account first, so a concurrent cursor can leave it too high but not too low.
func (table *Table) evictScanNodes() {
	table.scanAccount.SetBytes(0)
	table.scanRoot.Store(nil)
}

// GetVersionCount implements tombstone.VersionList.
func (current *block) GetVersionCount() int { return current.getCount() }

// GetVersion implements tombstone.VersionList.
func (current *block) GetVersion(position int) (key []byte, origin, commit hlc.Timestamp) {
	return GetRecordVersion(current.getRecord(position))
}

// SetFilter applies filter to a cursor that was just opened in ModeForward or ModeReverse.
func (cursor *Cursor) SetFilter(filter *ScanFilter) { cursor.filter = filter }

// EnableVectors makes a filtered cursor omit every hidden version after its last entry.
func (cursor *Cursor) EnableVectors() {
	cursor.usesVectors = cursor.filter.MayHide(cursor.table.GetMinOrigin())
	if cursor.usesVectors && cursor.leaf.low < cursor.leaf.high {
		cursor.updateLeafVector()
	}
}

// updateLeafVector sets hiddenFrom for the current leaf.
func (cursor *Cursor) updateLeafVector() {
	parent := cursor.createScanNodes()
	slot := &parent.scanNode.vectors[parent.getTakenIndex(cursor.mode == ModeReverse)]
	previous := slot.Load()
	vector := cursor.filter.UpdateVector(previous, cursor.leaf.block)
	if vector != previous && slot.CompareAndSwap(previous, vector) {
		cursor.table.scanAccount.AddBytes(vector.GetMemoryBytes() - previous.GetMemoryBytes())
	}
	if cursor.hiddenFrom = vector.HiddenFrom; cursor.hiddenFrom != nil {
		cursor.filter.ExcessWork += LeafWork
	}
}

// countOmittedRecord counts the work of a data or index record that the cursor has examined and omits.
func (cursor *Cursor) countOmittedRecord() {
	if cursor.omittedCount++; cursor.omittedCount%recordsPerWork == 0 && cursor.filter != nil {
		cursor.filter.ExcessWork++
	}
}

// loadScanNode omits the empty children at the start of an index block that a filtered cursor enters.
func (cursor *Cursor) loadScanNode(entered *blockRange) {
	if slot := cursor.getScanNodeSlot(len(cursor.path)); slot != nil {
		if entered.scanNode = slot.Load(); entered.scanNode != nil {
			cursor.table.scanAccount.MarkUsed()
			cursor.skipEmptyChildren(entered)
			// The parent may lack the interval of a block whose children are all empty.
			entered.hasNewInterval = entered.low >= entered.high && entered.startIndex < 0 && entered.endIndex < 0
		}
	}
}

// skipHiddenRecords returns false if the leaf has no more records that are not hidden.
func (cursor *Cursor) skipHiddenRecords() bool {
	low, high, hiddenFrom, readTimestamp := cursor.leaf.low, cursor.leaf.high, cursor.hiddenFrom, cursor.filter.ReadTimestamp
	if cursor.mode == ModeReverse {
		for low < high && tombstone.IsHiddenAt(hiddenFrom[high-1], readTimestamp) {
			high--
		}
	} else {
		for low < high && tombstone.IsHiddenAt(hiddenFrom[low], readTimestamp) {
			low++
		}
	}
	cursor.leaf.low, cursor.leaf.high = low, high
	return low < high
}

func (cursor *Cursor) skipEmptyChildren(parent *blockRange) {
	node, low, high, readTimestamp := parent.scanNode, parent.low, parent.high, cursor.filter.ReadTimestamp
	node.mutex.RLock()
	if intervals := node.intervals; cursor.mode == ModeReverse {
		for low < high && intervals[high-1].ContainsTimestamp(readTimestamp) {
			high--
		}
	} else {
		for low < high && intervals[low].ContainsTimestamp(readTimestamp) {
			low++
		}
	}
	node.mutex.RUnlock()
	parent.low, parent.high = low, high
}

// getScanNodeSlot returns the slot of the node for the index block at depth, or nil if its parent has no node.
func (cursor *Cursor) getScanNodeSlot(depth int) *atomic.Pointer[scanNode] {
	if depth == 0 {
		return &cursor.table.scanRoot
	}
	if parent := &cursor.path[depth-1]; parent.scanNode != nil {
		return &parent.scanNode.children[parent.getTakenIndex(cursor.mode == ModeReverse)]
	}
	return nil
}

// createScanNodes gives each block of the path its node, and returns the last block.
func (cursor *Cursor) createScanNodes() *blockRange {
	for depth := range cursor.path {
		for current := &cursor.path[depth]; current.scanNode == nil; {
			slot := cursor.getScanNodeSlot(depth)
			if current.scanNode = slot.Load(); current.scanNode != nil {
				break
			}
			created := &scanNode{intervals: make([]EmptyIntervals, current.getCount())}
			if depth+1 < cursor.table.height {
				created.children = make([]atomic.Pointer[scanNode], current.getCount())
			} else {
				created.vectors = make([]atomic.Pointer[tombstone.DeletionVector], current.getCount())
			}
			if slot.CompareAndSwap(nil, created) {
				current.scanNode = created
				cursor.table.scanAccount.AddBytes(created.getMemoryBytes())
			}
		}
	}
	return &cursor.path[len(cursor.path)-1]
}

// recordInterval stores the interval of the child that the last block of the path has taken.
func (cursor *Cursor) recordInterval(interval EmptyInterval) {
	parent := cursor.createScanNodes()
	parent.hasNewInterval = true
	parent.scanNode.mutex.Lock()
	defer parent.scanNode.mutex.Unlock()
	parent.scanNode.intervals[parent.getTakenIndex(cursor.mode == ModeReverse)].AddInterval(interval)
}

// leaveOmittedLeaf records the interval of a leaf that yielded no entry, if it has one, and returns its placeholder.
func (cursor *Cursor) leaveOmittedLeaf() *Entry {
	interval, isEmpty := cursor.filter.FindEmptyInterval(cursor.leaf.block, cursor.hiddenFrom)
	if cursor.isLeafOmitted, cursor.followsEmptyLeaf = false, isEmpty; isEmpty {
		cursor.recordInterval(interval)
	}
	if cursor.hiddenFrom == nil {
		cursor.filter.ExcessWork += LeafWork
	}
	isReverse := cursor.mode == ModeReverse
	cursor.entry = MakePlaceholder(cursor.leaf.getKey(cursor.leaf.getTakenIndex(isReverse)), isReverse)
	return &cursor.entry
}

// leaveIndexBlock removes the last block of the path, and records its interval if all its children are empty.
func (cursor *Cursor) leaveIndexBlock() {
	last := &cursor.path[len(cursor.path)-1]
	if cursor.path = cursor.path[:len(cursor.path)-1]; !last.hasNewInterval || len(cursor.path) == 0 {
		return
	}
	common := EmptyInterval{Until: hlc.MaxTimestamp}
	last.scanNode.mutex.RLock()
	for index := range last.scanNode.intervals {
		interval, _ := last.scanNode.intervals[index].FindInterval(cursor.filter.ReadTimestamp)
		common = common.Intersect(interval)
	}
	last.scanNode.mutex.RUnlock()
	if common.ContainsTimestamp(cursor.filter.ReadTimestamp) {
		cursor.recordInterval(common)
	}
}

// skipCoveredChild reports whether the bounds of the child that was just taken prove it empty, and records that.
func (cursor *Cursor) skipCoveredChild(parent *block, index int) bool {
	firstKey := cursor.table.Span.Start
	for depth := range cursor.path {
		if takenIndex := cursor.path[depth].getTakenIndex(cursor.mode == ModeReverse); takenIndex > 0 {
			firstKey = cursor.path[depth].getKey(takenIndex - 1)
		}
	}
	lastKey, _, maxTimestamp := parent.GetVersion(index)
	interval, isEmpty := cursor.filter.FindCoveredInterval(firstKey, lastKey, maxTimestamp)
	if isEmpty {
		cursor.recordInterval(interval)
	}
	return isEmpty
}
