package lsm

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// maxOmittedLeafCount bounds the leaves without a result that a cursor reads while it holds the index's mutex.
const maxOmittedLeafCount = 8

// leafVersions is a leaf as a tombstone.VersionList. It is valid while the index's mutex is held.
type leafVersions struct {
	chunks chunkList
	leaf   *node
}

func (versions *leafVersions) GetVersionCount() int { return int(versions.leaf.count) }

func (versions *leafVersions) GetVersion(position int) (key []byte, origin, commit hlc.Timestamp) {
	return table.GetRecordVersion(versions.chunks.getRecord(versions.leaf.records[position]))
}

// EnableVectors makes a filtered cursor omit every hidden version after its last entry.
func (cursor *bufferCursor) EnableVectors() {
	cursor.usesVectors = true
	cursor.buffer.index.vectorAccount.MarkUsed()
	cursor.discardBatch()
}

// evictVectors drops the deletion vectors of all leaves.
func (buffer *writeBuffer) evictVectors() {
	buffer.indexMutex.Lock()
	defer buffer.indexMutex.Unlock()
	buffer.index.root.clearVectors()
	buffer.index.vectorAccount.SetBytes(0)
}

func (current *node) clearVectors() {
	if current.vector = nil; current.children != nil {
		for _, child := range current.children[:current.count+1] {
			child.clearVectors()
		}
	}
}

// setVector replaces the deletion vector of a node with vector, which may be nil.
func (index *bufferIndex) setVector(current *node, vector *tombstone.DeletionVector) {
	index.vectorAccount.AddBytes(vector.GetMemoryBytes() - current.vector.GetMemoryBytes())
	current.vector = vector
}

// updateLeafVector returns the leaf's deletion vector, or nil if the scan meets no hidden version in it.
func (cursor *bufferCursor) updateLeafVector(leaf *node) []hlc.Timestamp {
	index := &cursor.buffer.index
	if !cursor.usesVectors || !cursor.filter.MayHide(min(index.minTimestamp, cursor.buffer.getMinLoadedOrigin())) {
		return nil
	}
	if leaf.vector == nil {
		index.prefetchKeys(leaf.records[:leaf.count])
	}
	cursor.versions = leafVersions{cursor.chunks, leaf}
	index.setVector(leaf, cursor.filter.UpdateVector(leaf.vector, &cursor.versions))
	return leaf.vector.HiddenFrom
}

// collectFiltered adds those of the leaf's records [low, high) that are above since and pass the
// filter. It returns false if the batch must end.
func (cursor *bufferCursor) collectFiltered(leaf *node, low, high int, hiddenFrom []hlc.Timestamp) bool {
	start, readTimestamp := len(cursor.batch), cursor.filter.ReadTimestamp
	cursor.filter.ExcessWork += table.LeafWork
	needsTimestamps := cursor.since != 0 || leaf.maxTimestamp > readTimestamp
	for position := low; position < high; position++ {
		if hiddenFrom != nil && tombstone.IsHiddenAt(hiddenFrom[position], readTimestamp) {
			continue
		}
		if needsTimestamps {
			timestamp := table.GetRecordTimestamp(cursor.chunks.getRecord(leaf.records[position]))
			if timestamp <= cursor.since || timestamp > readTimestamp {
				continue
			}
		}
		cursor.batch = append(cursor.batch, leaf.records[position])
	}
	if len(cursor.batch) > start {
		if cursor.isReverse {
			slices.Reverse(cursor.batch[start:])
		}
		return len(cursor.batch) < cursor.batchSize
	}
	cursor.versions = leafVersions{cursor.chunks, leaf}
	if interval, isEmpty := cursor.filter.FindEmptyInterval(&cursor.versions, hiddenFrom); isEmpty {
		leaf.emptyIntervals.AddInterval(interval)
		cursor.followsEmptyLeaf, cursor.hasNewInterval = true, true
	}
	if cursor.lastOmitted = leaf.records[high-1]; cursor.isReverse {
		cursor.lastOmitted = leaf.records[low]
	}
	cursor.omittedLeafCount++
	return cursor.omittedLeafCount < maxOmittedLeafCount
}

// skipCoveredNode reports whether bounds prove that every entry under current is hidden, and records that.
func (cursor *bufferCursor) skipCoveredNode(current *node, bounds nodeBounds) bool {
	if bounds.lower == nil || bounds.upper == nil {
		return false
	}
	firstKey, lastKey := cursor.chunks.getKey(*bounds.lower), cursor.chunks.getKey(*bounds.upper)
	interval, isEmpty := cursor.filter.FindCoveredInterval(firstKey, lastKey, current.maxTimestamp)
	if isEmpty {
		current.emptyIntervals.AddInterval(interval)
	}
	return isEmpty
}

// mergeChildIntervals sets the interval of an inner node, if all its children are empty at readTimestamp.
func (current *node) mergeChildIntervals(readTimestamp hlc.Timestamp) {
	common := table.EmptyInterval{Until: hlc.MaxTimestamp}
	for _, child := range current.children[:current.count+1] {
		interval, isFound := child.emptyIntervals.FindInterval(readTimestamp)
		if !isFound {
			return
		}
		common = common.Intersect(interval)
	}
	current.emptyIntervals.AddInterval(common)
}
