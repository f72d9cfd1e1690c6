package table

import (
	"math"
	"sort"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// SamplePhase chooses one element in each of consecutive strata. It is deterministic, and does not alias with periodic data.
type SamplePhase struct{ fraction float64 }

// ChooseIndex returns an index below count.
func (phase *SamplePhase) ChooseIndex(count int) int {
	_, phase.fraction = math.Modf(phase.fraction + math.Phi)
	return int(phase.fraction * float64(count))
}

// boundaryBlockCount is the number of blocks that can overlap a span by their index keys and yet hold none of its entries.
const boundaryBlockCount = 2

// SampleEntries reads about blockCount small and blockCount large data blocks, evenly spread over spans, which are sorted and
// disjoint. It calls visit with each of their entries, in the spans or not, until visit returns false. weight is
// the number of entries that one represents, and is 1 if every block is read. It bypasses the block cache, and may omit
// versions that are not the table's newest of their key.
func (table *Table) SampleEntries(spans []keyspan.Span, blockCount int, visit func(entry *Entry, weight float64) bool) error {
	sampler := blockSampler{table: table, spans: spans, visit: visit}
	// An equal share for each index block would skip data blocks of a full one, although all would fit.
	limit := blockCount + boundaryBlockCount
	classes := []blockClass{largeBlocks, smallBlocks}
	if sampler.countBlocks(table.root, table.Span.Start, table.height, limit) <= limit {
		classes = []blockClass{allBlocks}
	}
	for _, sampler.class = range classes {
		if sampler.err != nil || !sampler.sampleChildren(table.root, table.Span.Start, table.height, blockCount, 1) {
			break
		}
	}
	return sampler.err
}

// blockClass selects the data blocks of one pass. Large blocks may hold most of the bytes, and small ones most of the entries.
type blockClass uint8

const (
	allBlocks   blockClass = iota // Every block is read.
	smallBlocks                   // They are sampled uniformly.
	largeBlocks                   // They are sampled by decoded length.
)

type blockSampler struct {
	table  *Table
	spans  []keyspan.Span
	visit  func(*Entry, float64) bool
	phase  SamplePhase
	reader blockReader
	leaf   block
	err    error
	class  blockClass
}

// sampledChild is a subtree that overlaps the spans.
type sampledChild struct {
	handle blockHandle
	// lowerBound is at or below its keys.
	lowerBound []byte
	// index is its position in the parent. Its probability within a stratum is proportional to size.
	index int
	size  int64
}

// sampleChildren divides the children of an index block into about blockCount strata, and enters one
// child of each, with a probability proportional to its size. It returns false to end the sampling.
func (sampler *blockSampler) sampleChildren(parent *block, lowerBound []byte, height, blockCount int, weight float64) bool {
	children, totalSize := sampler.listSizedChildren(parent, lowerBound, height)
	stratumCount := len(children)
	if sampler.class != allBlocks {
		stratumCount = min(stratumCount, blockCount)
	}
	for index := range stratumCount {
		for group := children[index*len(children)/stratumCount : (index+1)*len(children)/stratumCount]; len(group) > 0; {
			// Adjacent large blocks can be most of the bytes, so their strata are bounded by size too.
			length, size, childBlockCount := 1, group[0].size, (blockCount+stratumCount-1)/stratumCount
			for ; length < len(group) && (sampler.class != largeBlocks || size+group[length].size <= 2*totalSize/int64(blockCount)); length++ {
				size += group[length].size
			}
			if sampler.class == largeBlocks {
				childBlockCount = max(childBlockCount, int(int64(blockCount)*size/totalSize))
			}
			stratum := group[:length]
			for offset := int64(sampler.phase.ChooseIndex(int(size))); offset >= stratum[0].size; stratum = stratum[1:] {
				offset -= stratum[0].size
			}
			if !sampler.sampleChild(stratum[0], height-1, childBlockCount, weight*float64(size)/float64(stratum[0].size)) {
				return false
			}
			group = group[length:]
		}
	}
	return sampler.err == nil
}

// listSizedChildren returns the children that overlap the spans and may hold blocks of the sampler's class, or none after an error.
func (sampler *blockSampler) listSizedChildren(parent *block, lowerBound []byte, height int) (sized []sampledChild, totalSize int64) {
	for _, child := range sampler.listChildren(parent, lowerBound) {
		var largeBytes int64
		if sampler.class != allBlocks {
			if largeBytes, sampler.err = sampler.table.findLargeBytes(parent, child.index, height); sampler.err != nil {
				return nil, 0
			}
		}
		switch {
		case sampler.class == largeBlocks:
			child.size = largeBytes
		case height > 1: // The length of an index block follows its number of children.
			child.size = child.handle.length
		case largeBytes == 0:
			child.size = 1
		}
		if child.size > 0 {
			sized, totalSize = append(sized, child), totalSize+child.size
		}
	}
	return sized, totalSize
}

// countBlocks returns the number of data blocks below parent that overlap the spans, or any number above limit if there are more.
func (sampler *blockSampler) countBlocks(parent *block, lowerBound []byte, height, limit int) (count int) {
	children := sampler.listChildren(parent, lowerBound)
	if height == 1 || len(children) > limit {
		return len(children)
	}
	for _, child := range children {
		var index *block
		if index, sampler.err = sampler.reader.readBlock(sampler.table, child.handle, true, ReadBlocking); sampler.err != nil {
			break
		}
		if count += sampler.countBlocks(index, child.lowerBound, height-1, limit-count); count > limit || sampler.err != nil {
			break
		}
	}
	return count
}

// listChildren returns the children that overlap the spans. It omits a child with the same separator as the previous one,
// because that child holds only older versions of the previous one's last key.
func (sampler *blockSampler) listChildren(parent *block, lowerBound []byte) (children []sampledChild) {
	spans := sampler.spans
	for index := range parent.getCount() {
		spans = spans[sort.Search(len(spans), func(index int) bool { return spans[index].EndsAfter(lowerBound) }):]
		lastKey := parent.getKey(index)
		isShadowed := index > 0 && string(lastKey) == string(lowerBound)
		if len(spans) > 0 && string(spans[0].Start) <= string(lastKey) && !isShadowed {
			children = append(children, sampledChild{handle: parent.getChildHandle(index), lowerBound: lowerBound, index: index})
		}
		lowerBound = lastKey
	}
	return children
}

func (sampler *blockSampler) sampleChild(child sampledChild, height, blockCount int, weight float64) bool {
	if height > 0 {
		var index *block
		index, sampler.err = sampler.reader.readBlock(sampler.table, child.handle, true, ReadBlocking)
		return sampler.err == nil && sampler.sampleChildren(index, child.lowerBound, height, blockCount, weight)
	}
	if sampler.err = sampler.reader.fillBlock(&sampler.leaf, sampler.table, child.handle, false, readOnce); sampler.err != nil {
		return false
	}
	var entry Entry
	for index := range sampler.leaf.getCount() {
		if entry.DecodeRecord(sampler.leaf.getRecord(index)); !sampler.visit(&entry, weight) {
			return false
		}
	}
	return true
}
