package table

import (
	"math"
	"math/rand/v2"
	"slices"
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

// SampleVisitor receives an entry and the number of entries that it represents. It returns false to end the sampling.
type SampleVisitor = func(entry *Entry, weight float64) bool

// SampleEntries visits the entries of every block that NewSampler chooses.
func (table *Table) SampleEntries(spans []keyspan.Span, blockCount int, visit SampleVisitor) error {
	for sampler := table.NewSampler(spans, blockCount); ; {
		isDone, err := sampler.ReadBlock(visit)
		if isDone {
			return err
		}
	}
}

// NewSampler chooses about blockCount small and blockCount large data blocks, evenly spread over spans, which are sorted and
// disjoint. Their entries may be outside the spans. The weights are 1 if it chooses every block. It bypasses the block
// cache, and may omit versions that are not the table's newest of their key.
func (table *Table) NewSampler(spans []keyspan.Span, blockCount int) *Sampler {
	sampler := &Sampler{table: table, spans: spans}
	// An equal share for each index block would skip data blocks of a full one, although all would fit.
	limit := blockCount + boundaryBlockCount
	classes := []blockClass{smallBlocks, largeBlocks}
	if sampler.countBlocks(table.root, table.Span.Start, table.height, limit) <= limit {
		classes = []blockClass{allBlocks}
	}
	for _, class := range classes {
		if sampler.err == nil {
			sampler.chooseChildren(table.root, chosenSubtree{sampledChild{lowerBound: table.Span.Start}, class, table.height, blockCount, 1})
		}
	}
	return sampler
}

// ReadBlock visits the entries of the next chosen data block. isDone is set if there is none, if visit has returned
// false, and with an error.
func (sampler *Sampler) ReadBlock(visit SampleVisitor) (isDone bool, _ error) {
	for sampler.err == nil && len(sampler.unread) > 0 {
		next := sampler.unread[len(sampler.unread)-1]
		sampler.unread = sampler.unread[:len(sampler.unread)-1]
		if next.height == 0 {
			return sampler.visitDataBlock(next, visit)
		}
		var index *block
		index, sampler.err = sampler.reader.readBlock(sampler.table, next.handle, true, ReadBlocking)
		if sampler.err == nil {
			sampler.chooseChildren(index, next)
		}
	}
	return true, sampler.err
}

// blockClass selects the data blocks of one pass. Large blocks may hold most of the bytes, and small ones most of the entries.
type blockClass uint8

const (
	allBlocks   blockClass = iota // Every block is read.
	smallBlocks                   // They are sampled uniformly.
	largeBlocks                   // They are sampled by decoded length.
)

// Sampler reads a stratified sample of a table, block by block. It holds no resource.
type Sampler struct {
	table *Table
	spans []keyspan.Span
	// unread is a stack.
	unread []chosenSubtree
	// random has a fixed seed. A SamplePhase would alias with blocks that end at the gaps between equal channels.
	random rand.PCG
	reader blockReader
	leaf   block
	err    error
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

// chosenSubtree has height levels of index blocks, and represents weight subtrees. About blockCount of its data blocks are read.
type chosenSubtree struct {
	sampledChild
	class              blockClass
	height, blockCount int
	weight             float64
}

// chooseChildren divides the children of parent, the root of subtree, into about blockCount strata, and adds one
// child of each to unread, with a probability proportional to its size.
func (sampler *Sampler) chooseChildren(parent *block, subtree chosenSubtree) {
	class, blockCount, firstIndex := subtree.class, subtree.blockCount, len(sampler.unread)
	children, totalSize := sampler.listSizedChildren(parent, subtree.lowerBound, subtree.height, class)
	stratumCount := len(children)
	if class != allBlocks {
		stratumCount = min(stratumCount, blockCount)
	}
	for index := range stratumCount {
		for group := children[index*len(children)/stratumCount : (index+1)*len(children)/stratumCount]; len(group) > 0; {
			// Adjacent large blocks can be most of the bytes, so their strata are bounded by size too.
			length, size, childBlockCount := 1, group[0].size, (blockCount+stratumCount-1)/stratumCount
			for ; length < len(group) && (class != largeBlocks || size+group[length].size <= 2*totalSize/int64(blockCount)); length++ {
				size += group[length].size
			}
			if class == largeBlocks {
				childBlockCount = max(childBlockCount, int(int64(blockCount)*size/totalSize))
			}
			stratum := group[:length]
			for offset := int64(sampler.random.Uint64() % uint64(size)); offset >= stratum[0].size; stratum = stratum[1:] {
				offset -= stratum[0].size
			}
			weight := subtree.weight * float64(size) / float64(stratum[0].size)
			sampler.unread = append(sampler.unread, chosenSubtree{stratum[0], class, subtree.height - 1, childBlockCount, weight})
			group = group[length:]
		}
	}
	slices.Reverse(sampler.unread[firstIndex:])
}

// listSizedChildren returns the children that overlap the spans and may hold blocks of class, or none after an error.
func (sampler *Sampler) listSizedChildren(parent *block, lowerBound []byte, height int,
	class blockClass) (sized []sampledChild, totalSize int64) {
	for _, child := range sampler.listChildren(parent, lowerBound) {
		var largeBytes int64
		if class != allBlocks {
			if largeBytes, sampler.err = sampler.table.findLargeBytes(parent, child.index, height); sampler.err != nil {
				return nil, 0
			}
		}
		switch {
		case class == largeBlocks:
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
func (sampler *Sampler) countBlocks(parent *block, lowerBound []byte, height, limit int) (count int) {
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
func (sampler *Sampler) listChildren(parent *block, lowerBound []byte) (children []sampledChild) {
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

func (sampler *Sampler) visitDataBlock(chosen chosenSubtree, visit SampleVisitor) (isDone bool, _ error) {
	if err := sampler.reader.fillBlock(&sampler.leaf, sampler.table, chosen.handle, false, readOnce); err != nil {
		return true, err
	}
	var entry Entry
	for index := range sampler.leaf.getCount() {
		entry.DecodeRecord(sampler.leaf.getRecord(index))
		if !visit(&entry, chosen.weight) {
			return true, nil
		}
	}
	return false, nil
}
