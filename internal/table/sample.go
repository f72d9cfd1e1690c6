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

// SampleEntries reads about blockCount evenly spread data blocks of those that overlap spans, which are sorted and
// disjoint. It calls visit with each of their entries, in the spans or not, until visit returns false. weight is
// the number of entries that one represents, and is 1 if every block is read. It bypasses the block cache.
func (table *Table) SampleEntries(spans []keyspan.Span, blockCount int, visit func(entry *Entry, weight float64) bool) error {
	sampler := blockSampler{table: table, spans: spans, visit: visit}
	// An equal share for each index block would skip data blocks of a full one, although all would fit.
	limit := blockCount + boundaryBlockCount
	sampler.readsAllBlocks = sampler.countBlocks(table.root, table.Span.Start, table.height, limit) <= limit
	if sampler.err == nil {
		sampler.sampleChildren(table.root, table.Span.Start, table.height, blockCount, 1)
	}
	return sampler.err
}

type blockSampler struct {
	table          *Table
	spans          []keyspan.Span
	visit          func(*Entry, float64) bool
	phase          SamplePhase
	reader         blockReader
	leaf           block
	err            error
	readsAllBlocks bool
}

// sampledChild is a subtree that overlaps the spans.
type sampledChild struct {
	handle blockHandle
	// lowerBound is at or below its keys.
	lowerBound []byte
}

// sampleChildren divides the children of an index block into at most blockCount strata, and enters one
// child of each, with a probability proportional to its length. It returns false to end the sampling.
func (sampler *blockSampler) sampleChildren(parent *block, lowerBound []byte, height, blockCount int, weight float64) bool {
	children := sampler.listChildren(parent, lowerBound)
	stratumCount := len(children)
	if !sampler.readsAllBlocks {
		stratumCount = min(stratumCount, blockCount)
	}
	for index := range stratumCount {
		stratum := children[index*len(children)/stratumCount : (index+1)*len(children)/stratumCount]
		var totalBytes int64
		for _, child := range stratum {
			totalBytes += child.handle.length
		}
		for offset := int64(sampler.phase.ChooseIndex(int(totalBytes))); offset >= stratum[0].handle.length; stratum = stratum[1:] {
			offset -= stratum[0].handle.length
		}
		childWeight := weight * float64(totalBytes) / float64(stratum[0].handle.length)
		if !sampler.sampleChild(stratum[0], height-1, (blockCount+stratumCount-1)/stratumCount, childWeight) {
			return false
		}
	}
	return true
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

func (sampler *blockSampler) listChildren(parent *block, lowerBound []byte) (children []sampledChild) {
	spans := sampler.spans
	for index := range parent.getCount() {
		spans = spans[sort.Search(len(spans), func(index int) bool { return spans[index].EndsAfter(lowerBound) }):]
		lastKey := parent.getKey(index)
		if len(spans) > 0 && string(spans[0].Start) <= string(lastKey) {
			children = append(children, sampledChild{parent.getChildHandle(index), lowerBound})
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
