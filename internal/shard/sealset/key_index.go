package sealset

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// keyIndex searches sorted keys by the eight bytes that follow their common prefix. It reads a key only if those bytes tie.
type keyIndex struct {
	prefix        []byte
	abbreviations []uint64
}

// newKeyIndex indexes one or more keys.
func newKeyIndex(keyCount int, getKey func(int) []byte) keyIndex {
	first, last, length := getKey(0), getKey(keyCount-1), 0
	for length < len(first) && first[length] == last[length] {
		length++
	}
	index := keyIndex{prefix: bytes.Clone(first[:length]), abbreviations: make([]uint64, keyCount)}
	for position := range keyCount {
		index.abbreviations[position] = index.abbreviateKey(getKey(position))
	}
	return index
}

func (index *keyIndex) abbreviateKey(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key[len(index.prefix):])
	return binary.BigEndian.Uint64(padded[:])
}

// findFloor returns the position of the last key at or below key, or else zero.
func (index *keyIndex) findFloor(key []byte, getKey func(int) []byte) int {
	if !bytes.HasPrefix(key, index.prefix) {
		if bytes.Compare(key, index.prefix) < 0 {
			return 0
		}
		return len(index.abbreviations) - 1
	}
	abbreviation := index.abbreviateKey(key)
	return max(sort.Search(len(index.abbreviations), func(position int) bool {
		other := index.abbreviations[position]
		return other > abbreviation || other == abbreviation && bytes.Compare(getKey(position), key) > 0
	})-1, 0)
}
