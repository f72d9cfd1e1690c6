package lsm

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/wilvane/tidemark/internal/table"
)

const (
	headKeyBytes = 15
	// Up to this many items are sorted by insertion.
	maxInsertionCount = 24
	// prefetchDistance is how many records ahead of their use they are prefetched.
	prefetchDistance = 16
)

// keyHead orders keys without reading their records. It holds the first headKeyBytes after a
// common prefix, padded with zeros, and then their count, or headKeyBytes+1 if more follow.
type keyHead struct{ high, low uint64 }

func makeKeyHead(suffix []byte) keyHead {
	switch length := len(suffix); {
	case length > headKeyBytes:
		return keyHead{binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[8:])&^0xff | (headKeyBytes + 1)}
	case length >= 8:
		return keyHead{binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[length-8:])<<(8*(16-length)) | uint64(length)}
	default:
		head := keyHead{low: uint64(length)}
		for index, value := range suffix {
			head.high |= uint64(value) << (56 - 8*index)
		}
		return head
	}
}

func (head keyHead) isTruncated() bool { return byte(head.low) > headKeyBytes }

// countBelow returns 1 if head is below other, and otherwise 0, without a branch.
func (head keyHead) countBelow(other keyHead) int {
	_, borrow := bits.Sub64(head.low, other.low, 0)
	_, borrow = bits.Sub64(head.high, other.high, borrow)
	return int(borrow)
}

type sortItem struct {
	keyHead
	reference recordReference
}

var sortItemPool = sync.Pool{New: func() any { return new([]sortItem) }}

// growSlice is slices.Grow for megabytes. That clears its new memory without preemption, so a garbage
// collection that starts meanwhile stops the whole node until the last page has been faulted in.
func growSlice[Element any](elements []Element, count int) []Element {
	if len(elements)+count <= cap(elements) {
		return elements
	}
	return append(make([]Element, 0, 2*len(elements)+count+count/4), elements...)
}

// appendSorted appends references to destination in the order of their entries.
func (chunks chunkList) appendSorted(destination, references []recordReference) []recordReference {
	if len(references) == 0 {
		return destination
	}
	pooled := sortItemPool.Get().(*[]sortItem)
	defer sortItemPool.Put(pooled)
	*pooled = growSlice((*pooled)[:0], 2*len(references))
	items, scratch := (*pooled)[:len(references)], (*pooled)[len(references):2*len(references)]
	for index, reference := range references {
		items[index].reference = reference
	}
	chunks.sortItems(items, scratch, 0)
	destination = growSlice(destination, len(items))
	for index := range items {
		destination = append(destination, items[index].reference)
	}
	return destination
}

// sortItems sorts items whose keys share at least prefixLength bytes.
func (chunks chunkList) sortItems(items, scratch []sortItem, prefixLength int) {
	prefixLength = chunks.loadHeads(items, prefixLength)
	sortByHead(items, scratch)
	for start, end := 0, 0; start < len(items); start = end {
		for end = start + 1; end < len(items) && items[end].keyHead == items[start].keyHead; {
			end++
		}
		if ties := items[start:end]; len(ties) > 1 && ties[0].isTruncated() {
			chunks.sortItems(ties, scratch, prefixLength+headKeyBytes)
		} else if len(ties) > 1 {
			// Versions mostly arrive oldest first, and the sort by head is stable.
			slices.Reverse(ties)
			slices.SortFunc(ties, chunks.compareVersions)
		}
	}
}

func (chunks chunkList) compareVersions(left, right sortItem) int {
	var leftEntry, rightEntry table.Entry
	leftEntry.DecodeRecord(chunks.getRecord(left.reference))
	rightEntry.DecodeRecord(chunks.getRecord(right.reference))
	return leftEntry.CompareVersions(&rightEntry)
}

// loadHeads takes the heads after the keys' longest common prefix, and returns its length. The
// length is known after a few keys, so the pass rarely restarts late.
func (chunks chunkList) loadHeads(items []sortItem, knownLength int) int {
	for index := range min(prefetchDistance, len(items)) {
		chunks.prefetchKey(items[index].reference)
	}
	prefix, isFinal := chunks.getKey(items[0].reference), false
	for index := 0; index < len(items); index++ {
		if index+prefetchDistance < len(items) {
			chunks.prefetchKey(items[index+prefetchDistance].reference)
		}
		key := chunks.getKey(items[index].reference)
		if len(key) < len(prefix) || string(key[knownLength:len(prefix)]) != string(prefix[knownLength:]) {
			if prefix = prefix[:table.GetCommonPrefixLength(prefix, key)]; isFinal {
				// Restarting once for each byte would be quadratic.
				prefix = prefix[:knownLength]
			}
			index, isFinal = -1, index > 4*prefetchDistance
			continue
		}
		items[index].keyHead = makeKeyHead(key[len(prefix):])
	}
	return len(prefix)
}

// sortByHead is a stable most-significant-digit radix sort. It skips the bits that all items share.
func sortByHead(items, scratch []sortItem) {
	if len(items) <= maxInsertionCount {
		for end := 1; end < len(items); end++ {
			item, index := items[end], end
			for ; index > 0 && item.countBelow(items[index-1].keyHead) != 0; index-- {
				items[index] = items[index-1]
			}
			items[index] = item
		}
		return
	}
	var difference keyHead
	inversionCount := 0
	for index := 1; index < len(items); index++ {
		difference.high |= items[index].high ^ items[0].high
		difference.low |= items[index].low ^ items[0].low
		inversionCount += items[index].countBelow(items[index-1].keyHead)
	}
	if inversionCount == 0 {
		return
	}
	// The digit is the 8 bits from the first that differs, within one half of the head.
	highMask, shift := ^uint64(0), max(0, bits.Len64(difference.high)-8)
	if difference.high == 0 {
		highMask, shift = 0, max(0, bits.Len64(difference.low)-8)
	}
	getDigit := func(item *sortItem) byte { return byte((item.high&highMask | item.low&^highMask) >> (shift & 63)) }
	var ends [256]uint32
	for index := range items {
		ends[getDigit(&items[index])]++
	}
	var total uint32
	for digit, count := range ends {
		ends[digit], total = total, total+count
	}
	for index := range items {
		digit := getDigit(&items[index])
		scratch[ends[digit]] = items[index]
		ends[digit]++
	}
	copy(items, scratch)
	var start uint32
	for _, end := range ends {
		if end-start > 1 {
			sortByHead(items[start:end], scratch)
		}
		start = end
	}
}
