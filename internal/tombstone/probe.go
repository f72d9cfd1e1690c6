package tombstone

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// A binary search over a large level's bounds misses the CPU cache twice per step. Probes hold the
// search's first steps in one small array, in breadth-first order. When the search has narrowed to
// [low, high), the key shares the common prefix of those two bounds, so a few bytes after that
// prefix usually decide the next comparison.

// minProbedLeaves is about the width of the range at which the probes end.
const minProbedLeaves = 4

// probe holds six bytes of a bound in its high 48 bits, and their offset in its low 16 bits.
type probe uint64

// makeProbe pads key with zeros, so that a lower probe implies a lower key.
func makeProbe(key []byte, offset int) probe {
	var padded [8]byte
	if offset+len(padded) <= len(key) {
		padded = [8]byte(key[offset:])
	} else if offset < len(key) {
		copy(padded[:], key[offset:])
	}
	return probe(binary.BigEndian.Uint64(padded[:])&^math.MaxUint16 | uint64(offset))
}

// buildProbes fills level.probes. Probe 1 is the root, and probe i has the children 2i and 2i+1.
func (level *level) buildProbes() {
	level.probes = make([]probe, 1<<(bits.Len(uint(level.getLeafCount()/minProbedLeaves|1))-1))
	level.fillProbes(1, 0, level.getLeafCount(), 0)
}

// fillProbes fills the subtree for the leaves [low, high), whose bounds share at least offset bytes.
func (level *level) fillProbes(position, low, high, offset int) {
	if position >= len(level.probes) {
		return
	}
	lowKey, highKey := level.getBound(low), level.getBound(high)
	for offset < min(len(lowKey), len(highKey), math.MaxUint16) && lowKey[offset] == highKey[offset] {
		offset++
	}
	middle := (low + high) / 2
	level.probes[position] = makeProbe(level.getBound(middle), offset)
	level.fillProbes(2*position, low, middle, offset)
	level.fillProbes(2*position+1, middle, high, offset)
}

// narrowSearch returns a short range of leaves [low, high) that holds key.
func (level *level) narrowSearch(key []byte) (low, high int) {
	high = level.getLeafCount()
	for position := 1; position < len(level.probes); {
		middle, boundProbe := int(uint(low+high)/2), level.probes[position]
		keyProbe := makeProbe(key, int(uint16(boundProbe)))
		if keyProbe > boundProbe || keyProbe == boundProbe && bytes.Compare(key, level.getBound(middle)) >= 0 {
			low, position = middle, 2*position+1
		} else {
			high, position = middle, 2*position
		}
	}
	return low, high
}
