package lsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"unsafe"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
)

const (
	nodeCapacity = 32

	// Chunks double in size, so that a buffer with few entries stays small.
	minChunkBytes = 512
	maxChunkBytes = 64 << 10
	// A larger record gets a chunk of its own.
	maxSharedRecordBytes = maxChunkBytes / 8

	headKeyBytes = 15
)

// writeBuffer holds the entries that are in no table yet: records in append-only chunks, and a
// B+tree that orders them. Only the inner nodes and the list of chunks contain pointers.
//
// It has one writer. Readers take the mutex only to copy a batch of record references.
type writeBuffer struct {
	mutex  sync.RWMutex
	chunks [][]byte
	// New records go to chunks[openChunk] at openOffset.
	openChunk, openOffset int
	// root is nil while the buffer is empty.
	root *innerNode
	// memoryBytes counts chunks and nodes; rawBytes counts keys and values.
	memoryBytes, rawBytes int64
	minTimestamp          hlc.Timestamp
}

// recordReference is a chunk index in the high 32 bits and an offset in the low 32 bits.
type recordReference uint64

// keyHead orders keys without reading their records. It holds the first headKeyBytes after a
// node's common prefix, padded with zeros, and then their count, or headKeyBytes+1 if more follow.
type keyHead struct{ high, low uint64 }

func makeKeyHead(suffix []byte) keyHead {
	if len(suffix) > headKeyBytes {
		return keyHead{binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[8:])&^0xff | (headKeyBytes + 1)}
	}
	var padded [headKeyBytes + 1]byte
	copy(padded[:], suffix)
	return keyHead{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:]) | uint64(len(suffix))}
}

func (head keyHead) isTruncated() bool { return byte(head.low) > headKeyBytes }

func (head keyHead) isBelow(other keyHead) bool {
	return head.high < other.high || (head.high == other.high && head.low < other.low)
}

// node is a sorted array of records: a leaf's entries, or an inner node's separators.
type node struct {
	count int32
	// prefixLength counts leading bytes that every key within the node's bounds shares.
	prefixLength int32
	// maxTimestamp is at least that of every entry under the node.
	maxTimestamp hlc.Timestamp
	heads        [nodeCapacity]keyHead
	records      [nodeCapacity]recordReference
}

// innerNode has count+1 children, either all inner nodes or all leaves. Separator i is the first
// entry of child i+1.
type innerNode struct {
	node
	hasLeaves bool
	// children point to nodes. An inner node's address is that of its first field.
	children [nodeCapacity + 1]*node
}

func (parent *innerNode) getInnerChild(index int) *innerNode {
	return (*innerNode)(unsafe.Pointer(parent.children[index])) //nolint:gosec // The child is an innerNode's first field.
}

func getRecord(chunks [][]byte, reference recordReference) []byte {
	return chunks[reference>>32][uint32(reference):]
}

func (buffer *writeBuffer) getKey(reference recordReference) []byte {
	return table.GetRecordKey(getRecord(buffer.chunks, reference))
}

// findKey returns the index of the first record in current whose key is at or above key, which is
// within the node's bounds.
func (buffer *writeBuffer) findKey(current *node, key []byte) (int, keyHead) {
	head := makeKeyHead(key[current.prefixLength:])
	heads := current.heads[:current.count]
	low, high := 0, len(heads)
	for low < high {
		middle := (low + high) / 2
		if heads[middle].isBelow(head) || (heads[middle] == head && head.isTruncated() &&
			bytes.Compare(buffer.getKey(current.records[middle]), key) < 0) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, head
}

// findEntry returns the index of the first record in current that does not sort before entry.
func (buffer *writeBuffer) findEntry(current *node, entry *table.Entry) (int, keyHead) {
	index, head := buffer.findKey(current, entry.Key)
	for ; index < int(current.count) && current.heads[index] == head; index++ {
		var other table.Entry
		other.DecodeRecord(getRecord(buffer.chunks, current.records[index]))
		if other.Compare(entry) >= 0 {
			break
		}
	}
	return index, head
}

func (current *node) insertRecord(index int, head keyHead, reference recordReference) {
	copy(current.heads[index+1:current.count+1], current.heads[index:])
	copy(current.records[index+1:current.count+1], current.records[index:])
	current.heads[index], current.records[index] = head, reference
	current.count++
}

// addEntry copies entry into the buffer, and returns the growth of memoryBytes.
func (buffer *writeBuffer) addEntry(entry *table.Entry) int64 {
	if len(entry.Key) > table.MaxKeyBytes {
		panic(fmt.Sprintf("key has %d bytes: the limit is %d", len(entry.Key), table.MaxKeyBytes))
	}
	buffer.mutex.Lock()
	previousBytes := buffer.memoryBytes
	if buffer.root == nil || entry.Timestamp < buffer.minTimestamp {
		buffer.minTimestamp = entry.Timestamp
	}
	buffer.insertRecord(entry, buffer.appendRecord(entry))
	growth := buffer.memoryBytes - previousBytes
	buffer.mutex.Unlock()
	return growth
}

func (buffer *writeBuffer) appendRecord(entry *table.Entry) recordReference {
	size := entry.GetRecordSize()
	buffer.rawBytes += int64(len(entry.Key) + len(entry.Value))
	if len(buffer.chunks) == 0 || buffer.openOffset+size > len(buffer.chunks[buffer.openChunk]) {
		if size > maxSharedRecordBytes && len(buffer.chunks) > 0 {
			buffer.chunks = append(buffer.chunks, entry.AppendRecord(make([]byte, 0, size)))
			buffer.memoryBytes += int64(size)
			return recordReference(len(buffer.chunks)-1) << 32
		}
		chunkBytes := max(size, min(maxChunkBytes, max(minChunkBytes, int(buffer.memoryBytes))))
		buffer.openChunk, buffer.openOffset = len(buffer.chunks), 0
		buffer.chunks = append(buffer.chunks, make([]byte, chunkBytes))
		buffer.memoryBytes += int64(chunkBytes)
	}
	reference := recordReference(buffer.openChunk)<<32 | recordReference(buffer.openOffset)
	entry.AppendRecord(getRecord(buffer.chunks, reference)[:0])
	buffer.openOffset += size
	return reference
}

func (buffer *writeBuffer) allocateLeaf() *node {
	buffer.memoryBytes += int64(unsafe.Sizeof(node{}))
	return &node{}
}

func (buffer *writeBuffer) allocateInnerNode(hasLeaves bool, firstChild *node) *innerNode {
	buffer.memoryBytes += int64(unsafe.Sizeof(innerNode{}))
	return &innerNode{hasLeaves: hasLeaves, children: [nodeCapacity + 1]*node{firstChild}}
}

// nodeBounds names the separators on both sides of a node. A node at an edge of the tree lacks one.
type nodeBounds struct{ lower, upper *recordReference }

func (bounds nodeBounds) narrowToChild(parent *innerNode, index int) nodeBounds {
	if index > 0 {
		bounds.lower = &parent.records[index-1]
	}
	if index < int(parent.count) {
		bounds.upper = &parent.records[index]
	}
	return bounds
}

// insertRecord splits each full node on the way down, so that a parent always has room.
func (buffer *writeBuffer) insertRecord(entry *table.Entry, reference recordReference) {
	if buffer.root == nil {
		buffer.root = buffer.allocateInnerNode(true, buffer.allocateLeaf())
	} else if buffer.root.count == nodeCapacity {
		maxTimestamp := buffer.root.maxTimestamp
		buffer.root = buffer.allocateInnerNode(false, &buffer.root.node)
		buffer.root.maxTimestamp = maxTimestamp
	}
	parent, bounds := buffer.root, nodeBounds{}
	for {
		parent.maxTimestamp = max(parent.maxTimestamp, entry.Timestamp)
		index, _ := buffer.findEntry(&parent.node, entry)
		child := parent.children[index]
		if child.count == nodeCapacity {
			buffer.splitChild(parent, index, bounds)
			continue
		}
		if parent.hasLeaves {
			child.maxTimestamp = max(child.maxTimestamp, entry.Timestamp)
			position, head := buffer.findEntry(child, entry)
			child.insertRecord(position, head, reference)
			return
		}
		parent, bounds = parent.getInnerChild(index), bounds.narrowToChild(parent, index)
	}
}

func (buffer *writeBuffer) splitChild(parent *innerNode, index int, parentBounds nodeBounds) {
	const middle = nodeCapacity / 2
	left := parent.children[index]
	var right *node
	firstMoved := middle
	if parent.hasLeaves {
		right = buffer.allocateLeaf()
	} else {
		firstMoved++
		leftInner := parent.getInnerChild(index)
		rightInner := buffer.allocateInnerNode(leftInner.hasLeaves, nil)
		copy(rightInner.children[:], leftInner.children[firstMoved:])
		right = &rightInner.node
	}
	copy(right.heads[:], left.heads[firstMoved:])
	right.count = int32(copy(right.records[:], left.records[firstMoved:]))
	right.prefixLength, right.maxTimestamp, left.count = left.prefixLength, left.maxTimestamp, middle

	separator := left.records[middle]
	head := left.heads[middle]
	if left.prefixLength != parent.prefixLength {
		head = makeKeyHead(buffer.getKey(separator)[parent.prefixLength:])
	}
	copy(parent.children[index+2:], parent.children[index+1:parent.count+1])
	parent.children[index+1] = right
	parent.insertRecord(index, head, separator)
	buffer.extendPrefix(left, parentBounds.narrowToChild(parent, index))
	buffer.extendPrefix(right, parentBounds.narrowToChild(parent, index+1))
}

// extendPrefix recomputes the heads after the longest possible prefix, if two of them are ambiguous.
func (buffer *writeBuffer) extendPrefix(current *node, bounds nodeBounds) {
	isAmbiguous := false
	for index := 1; index < int(current.count) && !isAmbiguous; index++ {
		isAmbiguous = current.heads[index] == current.heads[index-1] && current.heads[index].isTruncated()
	}
	if !isAmbiguous || bounds.lower == nil || bounds.upper == nil {
		return
	}
	prefixLength := int32(table.GetCommonPrefixLength(buffer.getKey(*bounds.lower), buffer.getKey(*bounds.upper)))
	if prefixLength > current.prefixLength {
		current.prefixLength = prefixLength
		for index, reference := range current.records[:current.count] {
			current.heads[index] = makeKeyHead(buffer.getKey(reference)[prefixLength:])
		}
	}
}
