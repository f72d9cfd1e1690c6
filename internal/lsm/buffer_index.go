package lsm

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/prefetch"
	"github.com/wilvane/tidemark/internal/table"
)

const (
	nodeCapacity = 32
	// bulkNodeCount is how full a rebuild leaves the nodes.
	bulkNodeCount = nodeCapacity * 3 / 4
	// Inserting one record costs about as much as rebuilding the index for this many.
	insertCostRatio = 4
)

// bufferIndex is a B+tree over the first recordCount records of a write buffer.
type bufferIndex struct {
	chunks      chunkList
	recordCount int
	// root is nil while the index is empty.
	root *node
}

// node is a sorted array of records. In a leaf they are entries. In an inner node, record i is the
// first entry of child i+1.
type node struct {
	// children is nil in a leaf. It comes first, so it is all that the garbage collector scans.
	children *[nodeCapacity + 1]*node
	count    int32
	// prefixLength counts leading bytes that every key within the node's bounds shares.
	prefixLength int32
	versionBounds
	heads   [nodeCapacity]keyHead
	records [nodeCapacity]recordReference
}

// versionBounds are at least the commit timestamp and the origin of every entry under a node.
type versionBounds struct{ maxTimestamp, maxOrigin hlc.Timestamp }

func (bounds *versionBounds) includeBounds(other versionBounds) {
	bounds.maxTimestamp, bounds.maxOrigin = max(bounds.maxTimestamp, other.maxTimestamp), max(bounds.maxOrigin, other.maxOrigin)
}

func (bounds *versionBounds) includeRecord(record []byte) {
	_, origin, commit := table.GetRecordVersion(record)
	bounds.includeBounds(versionBounds{commit, origin})
}

// nodeBounds names the separators on both sides of a node. A node at an edge of the tree lacks one.
type nodeBounds struct{ lower, upper *recordReference }

func (bounds nodeBounds) narrowToChild(parent *node, position int) nodeBounds {
	if position > 0 {
		bounds.lower = &parent.records[position-1]
	}
	if position < int(parent.count) {
		bounds.upper = &parent.records[position]
	}
	return bounds
}

// findKey returns the position of the first record in current whose key is at or above key, which
// is within the node's bounds.
func (index *bufferIndex) findKey(current *node, key []byte) (int, keyHead) {
	head, heads := makeKeyHead(key[current.prefixLength:]), current.heads[:current.count]
	if len(heads) == 0 {
		return 0, head
	}
	low := 0
	for count := len(heads); count > 1; count -= count / 2 {
		low += (count / 2) & -heads[low+count/2].countBelow(head)
	}
	low += heads[low].countBelow(head)
	if !head.isTruncated() || low == len(heads) || heads[low] != head {
		return low, head
	}
	for high := len(heads); low < high; {
		if middle := (low + high) / 2; heads[middle] == head && bytes.Compare(index.chunks.getKey(current.records[middle]), key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, head
}

// findEntry returns the position of the first record in current whose order relative to entry is at least minOrder.
func (index *bufferIndex) findEntry(current *node, entry *table.Entry, minOrder int) (int, keyHead) {
	position, head := index.findKey(current, entry.Key)
	return index.skipVersions(current, position, head, entry, minOrder), head
}

// skipVersions completes findEntry from the results of findKey.
func (index *bufferIndex) skipVersions(current *node, position int, head keyHead, entry *table.Entry, minOrder int) int {
	for ; position < int(current.count) && current.heads[position] == head; position++ {
		var other table.Entry
		other.DecodeRecord(index.chunks.getRecord(current.records[position]))
		if other.Compare(entry) >= minOrder {
			break
		}
	}
	return position
}

func (current *node) insertRecord(position int, head keyHead, reference recordReference) {
	copy(current.heads[position+1:current.count+1], current.heads[position:])
	copy(current.records[position+1:current.count+1], current.records[position:])
	current.heads[position], current.records[position] = head, reference
	current.count++
}

func (index *bufferIndex) needsRebuild(recordCount int) bool {
	return insertCostRatio*(recordCount-index.recordCount) > recordCount
}

// addRecords extends the index to references, of which it holds a prefix.
func (index *bufferIndex) addRecords(chunks chunkList, references []recordReference) {
	index.chunks = chunks
	if index.needsRebuild(len(references)) {
		index.root = index.buildTree(chunks.appendSorted(nil, references))
	} else {
		for group := range slices.Chunk(references[index.recordCount:], prefetchDistance) {
			index.insertGroup(group)
		}
	}
	index.recordCount = len(references)
}

// insertGroup descends to the leaves of up to prefetchDistance records at once, so that their cache misses overlap.
// A record whose leaf is full descends again after the others, because a split invalidates their paths.
func (index *bufferIndex) insertGroup(group []recordReference) {
	index.prefetchKeys(group)
	var path [prefetchDistance]*node
	for member := range group {
		path[member] = index.root
	}
	for path[0].children != nil {
		for member, reference := range group {
			current, record := path[member], index.chunks.getRecord(reference)
			current.includeRecord(record)
			position, _ := index.findRecord(current, record)
			path[member] = current.children[position]
			prefetch.LoadValue(path[member])
		}
	}
	for member, reference := range group {
		if leaf, record := path[member], index.chunks.getRecord(reference); leaf.count < nodeCapacity {
			leaf.includeRecord(record)
			position, head := index.findRecord(leaf, record)
			leaf.insertRecord(position, head, reference)
			path[member] = nil
		}
	}
	for member, reference := range group {
		if path[member] != nil {
			index.insertRecord(reference)
		}
	}
}

// findRecord returns the position in current at which record belongs.
func (index *bufferIndex) findRecord(current *node, record []byte) (int, keyHead) {
	position, head := index.findKey(current, table.GetRecordKey(record))
	if position < int(current.count) && current.heads[position] == head {
		var entry table.Entry
		entry.DecodeRecord(record)
		position = index.skipVersions(current, position, head, &entry, 0)
	}
	return position, head
}

// insertRecord splits each full node on the way down, so that a parent always has room.
func (index *bufferIndex) insertRecord(reference recordReference) {
	var entry table.Entry
	entry.DecodeRecord(index.chunks.getRecord(reference))
	if index.root.count == nodeCapacity {
		index.root = &node{children: &[nodeCapacity + 1]*node{index.root}, versionBounds: index.root.versionBounds}
	}
	for current, bounds := index.root, (nodeBounds{}); ; {
		current.includeBounds(versionBounds{entry.Timestamp, entry.GetOrigin()})
		position, head := index.findEntry(current, &entry, 0)
		if current.children == nil {
			current.insertRecord(position, head, reference)
			return
		}
		child := current.children[position]
		if child.count == nodeCapacity {
			index.splitChild(current, position, bounds)
		} else {
			current, bounds = child, bounds.narrowToChild(current, position)
		}
	}
}

func (index *bufferIndex) splitChild(parent *node, position int, parentBounds nodeBounds) {
	const middle = nodeCapacity / 2
	left := parent.children[position]
	right, firstMoved := &node{prefixLength: left.prefixLength, versionBounds: left.versionBounds}, middle
	if left.children != nil {
		firstMoved++
		right.children = new([nodeCapacity + 1]*node)
		copy(right.children[:], left.children[firstMoved:])
	}
	copy(right.heads[:], left.heads[firstMoved:])
	right.count, left.count = int32(copy(right.records[:], left.records[firstMoved:])), middle

	separator := left.records[middle]
	copy(parent.children[position+2:], parent.children[position+1:parent.count+1])
	parent.children[position+1] = right
	parent.insertRecord(position, makeKeyHead(index.chunks.getKey(separator)[parent.prefixLength:]), separator)
	for offset, half := range []*node{left, right} {
		if slices.ContainsFunc(half.heads[:half.count], keyHead.isTruncated) {
			if length := index.getPrefixLength(parentBounds.narrowToChild(parent, position+offset)); length > half.prefixLength {
				index.prefetchKeys(half.records[:half.count])
				index.computeHeads(half, length)
			}
		}
	}
}

func (index *bufferIndex) getPrefixLength(bounds nodeBounds) int32 {
	if bounds.lower == nil || bounds.upper == nil {
		return 0
	}
	return int32(table.GetCommonPrefixLength(index.chunks.getKey(*bounds.lower), index.chunks.getKey(*bounds.upper)))
}

func (index *bufferIndex) prefetchKeys(references []recordReference) {
	for _, reference := range references {
		index.chunks.prefetchKey(reference)
	}
}

func (index *bufferIndex) computeHeads(current *node, prefixLength int32) {
	current.prefixLength = prefixLength
	for position, reference := range current.records[:current.count] {
		record := index.chunks.getRecord(reference)
		current.heads[position] = makeKeyHead(table.GetRecordKey(record)[prefixLength:])
		current.includeRecord(record)
	}
}

func (index *bufferIndex) buildTree(sorted []recordReference) *node {
	childSize := 1
	for childSize*bulkNodeCount < len(sorted) {
		childSize *= bulkNodeCount
	}
	return index.buildNode(sorted, 0, childSize)
}

// buildNode builds the subtree that starts at sorted[start], with childSize entries under each child.
func (index *bufferIndex) buildNode(sorted []recordReference, start, childSize int) *node {
	built, end := &node{}, min(start+childSize*bulkNodeCount, len(sorted))
	if childSize == 1 {
		index.prefetchKeys(sorted[end:min(end+bulkNodeCount, len(sorted))])
		built.count = int32(copy(built.records[:], sorted[start:end]))
	} else {
		built.children = new([nodeCapacity + 1]*node)
		for position, first := 0, start; first < end; position, first = position+1, first+childSize {
			child := index.buildNode(sorted, first, childSize/bulkNodeCount)
			built.children[position], built.count = child, int32(position)
			built.includeBounds(child.versionBounds)
			if position > 0 {
				built.records[position-1] = sorted[first]
			}
		}
	}
	var bounds nodeBounds
	if start > 0 && end < len(sorted) {
		bounds = nodeBounds{&sorted[start], &sorted[end]}
	}
	index.computeHeads(built, index.getPrefixLength(bounds))
	return built
}
