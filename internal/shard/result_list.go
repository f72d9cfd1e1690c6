package shard

import (
	"cmp"
	"slices"
	"sort"
)

// maxResultBlockLength bounds what the insertion of a late result moves. While one request of a
// client is unanswered, the list holds the results of all its later ones.
const maxResultBlockLength = 256

// resultList holds results in order of sequence. The zero value is empty. It must not be copied.
type resultList struct {
	// blocks are not empty.
	blocks [][]storedResult
	// Results with a sequence below lowest are removed, but may still be in blocks.
	lowest uint64
	// These are the first arrays of blocks. Most clients have two results in a shard, which then cost no further cache miss.
	inlineBlocks  [1][]storedResult
	inlineResults [2]storedResult
}

// isLongerThan may count removed results. count is below maxResultBlockLength.
func (list *resultList) isLongerThan(count int) bool {
	return len(list.blocks) > 1 || len(list.blocks) == 1 && len(list.blocks[0]) > count
}

func (list *resultList) getExtraBlockCount() int { return max(len(list.blocks)-1, 0) }

// searchSequence returns where the result for sequence is or belongs. The list is not empty.
func (list *resultList) searchSequence(sequence uint64) (blockIndex, position int, isFound bool) {
	blockIndex = len(list.blocks) - 1
	if last := list.blocks[blockIndex]; last[len(last)-1].sequence < sequence {
		return blockIndex, len(last), false
	}
	blockIndex = sort.Search(blockIndex, func(index int) bool { return list.blocks[index+1][0].sequence > sequence })
	position, isFound = slices.BinarySearchFunc(list.blocks[blockIndex], sequence, func(result storedResult, sequence uint64) int {
		return cmp.Compare(result.sequence, sequence)
	})
	return blockIndex, position, isFound
}

func (list *resultList) findResult(sequence uint64) (result storedResult, isFound bool) {
	if len(list.blocks) > 0 && sequence >= list.lowest {
		if blockIndex, position, isFound := list.searchSequence(sequence); isFound {
			return list.blocks[blockIndex][position], true
		}
	}
	return result, false
}

// addResult keeps an earlier result with the same sequence.
func (list *resultList) addResult(result storedResult) {
	if len(list.blocks) == 0 {
		list.blocks = append(list.inlineBlocks[:0], append(list.inlineResults[:0], result))
		return
	}
	blockIndex, position, isFound := list.searchSequence(result.sequence)
	switch block := list.blocks[blockIndex]; {
	case isFound:
	case len(block) < maxResultBlockLength:
		list.blocks[blockIndex] = slices.Insert(block, position, result)
	case position == len(block):
		list.blocks = slices.Insert(list.blocks, blockIndex+1, append(make([]storedResult, 0, maxResultBlockLength), result))
	default:
		list.blocks[blockIndex] = block[:len(block)/2]
		list.blocks = slices.Insert(list.blocks, blockIndex+1, slices.Clone(block[len(block)/2:]))
		list.addResult(result)
	}
}

// removeBelow removes the results with a sequence below lowest, which never decreases. It frees them in batches.
func (list *resultList) removeBelow(lowest uint64) {
	list.lowest = lowest
	for len(list.blocks) > 1 && list.blocks[1][0].sequence <= lowest {
		list.blocks[0], list.blocks = nil, list.blocks[1:]
	}
	if len(list.blocks) > 0 {
		if first := list.blocks[0]; first[len(first)/2].sequence < lowest {
			list.blocks[0] = first[:copy(first, first[len(first)/2:])]
		}
	}
}

// removeIf removes the results for which isRemoved holds. It passes none below lowest, which only some replicas still have.
func (list *resultList) removeIf(isRemoved func(storedResult) bool) {
	for index, block := range list.blocks {
		list.blocks[index] = slices.DeleteFunc(block, func(result storedResult) bool {
			return result.sequence < list.lowest || isRemoved(result)
		})
	}
	list.blocks = slices.DeleteFunc(list.blocks, func(block []storedResult) bool { return len(block) == 0 })
}

// listResults yields the results in order.
func (list *resultList) listResults(yield func(storedResult) bool) {
	for _, block := range list.blocks {
		for _, result := range block {
			if result.sequence >= list.lowest && !yield(result) {
				return
			}
		}
	}
}
