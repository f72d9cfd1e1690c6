package table

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/wilvane/tidemark/internal/prefetch"
)

const (
	headerAndKeyBytes     = 48
	maxPrefetchedTieCount = 16
)

// keyIndex finds a key in a cached block by reading few CPU cache lines, which is what a search
// costs. It is computed when the block is read. Its arrays make a block four lines long.
type keyIndex struct {
	// heads holds, for each record, the first 8 bytes of its key after prefix, padded with zeros.
	// It is nil in the blocks of bulk reads.
	heads []uint64
	// prefix is common to all keys. It points into shortPrefix if it fits.
	prefix      []byte
	shortPrefix [24]byte
	// lastHeads holds the last head of each group of groupSize, except for the last group.
	lastHeads [11]uint64
	groupSize int
}

func (current *block) buildKeyIndex() {
	count, firstKey := current.getCount(), current.getKey(0)
	current.prefix = firstKey[:GetCommonPrefixLength(firstKey, current.getKey(count-1))]
	if len(current.prefix) <= len(current.shortPrefix) {
		current.prefix = append(current.shortPrefix[:0], current.prefix...)
	}
	current.heads = make([]uint64, count)
	for index := range current.heads {
		key := current.getKey(index)
		current.heads[index] = makeHead(key[min(len(current.prefix), len(key)):])
	}
	current.groupSize = count/(len(current.lastHeads)+1) + 1
	for group := range current.lastHeads {
		current.lastHeads[group] = current.heads[min((group+1)*current.groupSize, count)-1]
	}
}

func makeHead(suffix []byte) uint64 {
	if len(suffix) >= 8 {
		return binary.BigEndian.Uint64(suffix)
	}
	var head uint64
	for index, value := range suffix {
		head |= uint64(value) << (56 - 8*index)
	}
	return head
}

// GetCommonPrefixLength returns the number of leading bytes that left and right share.
func GetCommonPrefixLength(left, right []byte) int {
	length, limit := 0, min(len(left), len(right))
	for length+8 <= limit && binary.LittleEndian.Uint64(left[length:]) == binary.LittleEndian.Uint64(right[length:]) {
		length += 8
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}

// keySearch is a search that has not read the heads yet. The first head at or above head is in [low, high].
type keySearch struct {
	head      uint64
	low, high int
}

// beginSearch reads only the block's own fields, and prefetches what finishSearch and its caller read.
func (current *block) beginSearch(key []byte) (search keySearch) {
	count := current.getCount()
	if current.heads == nil {
		return keySearch{high: count}
	}
	switch order := bytes.Compare(key[:min(len(key), len(current.prefix))], current.prefix); {
	case order > 0:
		search.low, search.high = count, count
	case order == 0:
		search.head = makeHead(key[len(current.prefix):])
		search.low = min(count, findHead(current.lastHeads[:], search.head)*current.groupSize)
		search.high = min(count, search.low+current.groupSize)
		prefetch.LoadSlice(current.heads[search.low:search.high])
	}
	current.prefetchPositions(search.low, search.high)
	return search
}

// prefetchPositions prefetches the children or offsets at [low-1, high].
func (current *block) prefetchPositions(low, high int) {
	if low = max(low-1, 0); current.children != nil {
		prefetch.LoadSlice(current.children[low:min(high+1, len(current.children))])
	} else {
		prefetch.LoadSlice(current.offsets[low : high+1])
	}
}

func (current *block) prefetchRecord(index, maxBytes int) {
	record := current.data[current.offsets[index]:current.offsets[index+1]]
	prefetch.LoadSlice(record[:min(len(record), maxBytes)])
}

// finishSearch returns the index of the first record whose key is at or above key.
func (current *block) finishSearch(search keySearch, key []byte) int {
	low, high := search.low, search.high
	if current.heads != nil && low < high {
		low += findHead(current.heads[low:high], search.head)
		// A key with the same head starts with a short suffix, unless that ends like padding.
		suffix := key[len(current.prefix):]
		if low == high || current.heads[low] != search.head || len(suffix) == 0 || (len(suffix) <= 8 && suffix[len(suffix)-1] != 0) {
			return low
		}
		for high = low + 1; high < len(current.heads) && current.heads[high] == search.head; {
			high++
		}
	}
	// Once few records are left, they are loaded together rather than one after another.
	for isPrefetched := current.heads == nil; low < high; {
		if !isPrefetched && high-low <= maxPrefetchedTieCount {
			for index := low; index < high; index++ {
				current.prefetchRecord(index, headerAndKeyBytes)
			}
			isPrefetched = true
		}
		if middle := (low + high) / 2; bytes.Compare(current.getKey(middle), key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// findHead returns the index of the first of heads, which is not empty, at or above head.
func findHead(heads []uint64, head uint64) int {
	// The subtraction's borrow replaces a branch that cannot be predicted.
	base := 0
	for count := len(heads); count > 1; count -= count / 2 {
		_, isBelow := bits.Sub64(heads[base+count/2], head, 0)
		base += (count / 2) & -int(isBelow)
	}
	_, isBelow := bits.Sub64(heads[base], head, 0)
	return base + int(isBelow)
}
