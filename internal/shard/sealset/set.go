// Package sealset holds the sealed keys of one shard.
package sealset

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Seal is a span whose keys have the same names, with the timestamp of the command that last added one.
type Seal struct {
	keyspan.Span
	Timestamp hlc.Timestamp
	names     nameList
}

// indexBytesPerSeal is a seal's offset and its entry in a keyIndex.
const indexBytesPerSeal = 12

// Set is an immutable list of disjoint seals in key order. A changed set shares its unchanged blocks. Nil is the empty set.
type Set struct {
	blocks []*block
	// starts indexes the first key of each block.
	starts      keyIndex
	sealCount   int
	memoryBytes int64
}

func newSet(blocks []*block) *Set {
	if len(blocks) == 0 {
		return nil
	}
	set := &Set{blocks: blocks}
	set.starts = newKeyIndex(len(blocks), set.getBlockStart)
	for _, next := range blocks {
		set.sealCount += len(next.offsets)
		set.memoryBytes += int64(len(next.data) + indexBytesPerSeal*len(next.offsets))
	}
	return set
}

func (set *Set) getBlockStart(index int) []byte { return set.blocks[index].start }

func (set *Set) getBlocks() []*block {
	if set == nil {
		return nil
	}
	return set.blocks
}

// GetMemoryBytes estimates the memory of the seals.
func (set *Set) GetMemoryBytes() int64 {
	if set == nil {
		return 0
	}
	return set.memoryBytes
}

// GetCount returns the number of seals.
func (set *Set) GetCount() int {
	if set == nil {
		return 0
	}
	return set.sealCount
}

// findBlockIndex returns the index of the last block that starts at or below key, or else zero.
func (set *Set) findBlockIndex(key []byte) int {
	if set == nil {
		return 0
	}
	return set.starts.findFloor(key, set.getBlockStart)
}

// ContainsKey reports whether key is sealed.
func (set *Set) ContainsKey(key []byte) bool {
	if set == nil {
		return false
	}
	found := set.blocks[set.findBlockIndex(key)]
	return found.getSpan(found.findSealIndex(key)).ContainsKey(key)
}

// ListSeals yields the parts of the seals that lie in span, which is not empty.
func (set *Set) ListSeals(span keyspan.Span) iter.Seq[Seal] {
	return func(yield func(Seal) bool) {
		for _, next := range set.getBlocks()[set.findBlockIndex(span.Start):] {
			for index := next.findSealIndex(span.Start); index < len(next.offsets); index++ {
				seal := next.getSeal(index)
				if !span.EndsAfter(seal.Start) || seal.Overlaps(span) && !yield(Seal{seal.Intersect(span), seal.Timestamp, seal.names}) {
					return
				}
			}
		}
	}
}

// AddSpans returns the set in which spans are also sealed under name, at timestamp. They are sorted, disjoint and not empty.
func (set *Set) AddSpans(spans []keyspan.Span, name string, timestamp hlc.Timestamp) *Set {
	names := encodeNames([]string{name})
	return set.replaceSpans(spans, func(seals []Seal, span keyspan.Span) []Seal {
		firstIndex, remaining := len(seals), span
		addPart := func(part keyspan.Span, names nameList) {
			if len(seals) > firstIndex && bytes.Equal(seals[len(seals)-1].names, names) {
				seals[len(seals)-1].End = part.End
			} else {
				seals = append(seals, Seal{part, timestamp, names})
			}
		}
		for seal := range set.ListSeals(span) {
			if bytes.Compare(remaining.Start, seal.Start) < 0 {
				addPart(keyspan.Span{Start: remaining.Start, End: seal.Start}, names)
			}
			addPart(seal.Span, seal.addName(name))
			if bytes.Equal(seal.End, span.End) {
				return seals
			}
			remaining.Start = seal.End
		}
		addPart(remaining, names)
		return seals
	})
}

// RemoveName returns the set in which no key of spans is sealed under name. They are sorted, disjoint and not empty.
func (set *Set) RemoveName(spans []keyspan.Span, name string) *Set {
	return set.replaceSpans(spans, func(seals []Seal, span keyspan.Span) []Seal {
		for seal := range set.ListSeals(span) {
			names := slices.DeleteFunc(seal.ListNames(), func(other string) bool { return other == name })
			if len(names) > 0 {
				seals = append(seals, Seal{seal.Span, seal.Timestamp, encodeNames(names)})
			}
		}
		return seals
	})
}

// RemoveSpans returns the set without the keys of spans, which are sorted, disjoint and not empty.
func (set *Set) RemoveSpans(spans []keyspan.Span) *Set {
	return set.replaceSpans(spans, func(seals []Seal, _ keyspan.Span) []Seal { return seals })
}

// ClipTo returns the set without the keys outside span.
func (set *Set) ClipTo(span keyspan.Span) *Set {
	if set == nil || span.IsEmpty() {
		return nil
	}
	blocks := set.blocks[set.findBlockIndex(span.Start):]
	blockCount := sort.Search(len(blocks), func(index int) bool { return !span.EndsAfter(blocks[index].start) })
	return newSet(blocks[:blockCount]).RemoveSpans(span.ListKeysOutside())
}

// replaceSpans rewrites the blocks that spans affect. appendSeals adds the new seals of one span.
func (set *Set) replaceSpans(spans []keyspan.Span, appendSeals func([]Seal, keyspan.Span) []Seal) *Set {
	existing, endIndex := set.getBlocks(), 0
	blocks := make([]*block, 0, len(existing)+1)
	for len(spans) > 0 {
		// Each pass replaces existing[startIndex:endIndex], which only spans[:spanCount] affect.
		startIndex, spanCount := set.findBlockIndex(spans[0].Start), 0
		blocks, endIndex = append(blocks, existing[endIndex:startIndex]...), min(startIndex+1, len(existing))
		for spanCount < len(spans) && (endIndex == len(existing) || bytes.Compare(spans[spanCount].Start, existing[endIndex].start) < 0) {
			for endIndex < len(existing) && spans[spanCount].EndsAfter(existing[endIndex].start) {
				endIndex++
			}
			spanCount++
		}
		seals := subtractSpans(existing[startIndex:endIndex], spans[:spanCount])
		for _, span := range spans[:spanCount] {
			seals = appendSeals(seals, span)
		}
		slices.SortFunc(seals, func(left, right Seal) int { return bytes.Compare(left.Start, right.Start) })
		blocks, spans = appendBlocks(blocks, seals), spans[spanCount:]
	}
	return newSet(append(blocks, existing[endIndex:]...))
}

// subtractSpans returns the parts of the seals of blocks that lie outside spans.
func subtractSpans(blocks []*block, spans []keyspan.Span) (seals []Seal) {
	for _, next := range blocks {
		for index := range next.offsets {
			seal, isCovered := next.getSeal(index), false
			for ; len(spans) > 0 && seal.EndsAfter(spans[0].Start); spans = spans[1:] {
				if bytes.Compare(seal.Start, spans[0].Start) < 0 {
					seals = append(seals, Seal{keyspan.Span{Start: seal.Start, End: spans[0].Start}, seal.Timestamp, seal.names})
					seal.Start = spans[0].Start
				}
				if isCovered = spans[0].ContainsSpan(seal.Span); isCovered {
					break
				}
				if spans[0].EndsAfter(seal.Start) {
					seal.Start = spans[0].End
				}
			}
			if !isCovered {
				seals = append(seals, seal)
			}
		}
	}
	return seals
}
