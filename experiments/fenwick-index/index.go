// Package fenwick is a tombstone index that lost to internal/tombstone: it is shorter, but its
// historical lookups are up to six times slower. See journal/tombstone-index.md.
package fenwick

import (
	"cmp"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// Tombstone is the type that both indexes hold.
type Tombstone = tombstone.Tombstone

func compareTombstones(first, second *Tombstone) int {
	return cmp.Or(cmp.Compare(first.Commit, second.Commit), first.ID.Compare(second.ID),
		slices.Compare(first.Span.Start, second.Span.Start), slices.Compare(first.Span.End, second.Span.End))
}

// chunkLength is the number of entries that Insert copies to leave the previous Index unchanged.
const chunkLength = 32

// Index is an immutable set of tombstones. It is safe for concurrent use, and nil is the empty set.
//
// The tombstones are sorted by commit timestamp, so a read observes a prefix of them. They form a
// Fenwick tree: entry i (counted from 1) holds the envelope of the tombstones (i - lowbit(i), i],
// and any prefix is the union of at most log2(n) envelopes.
//
//	tombstone   1   2   3   4   5   6   7
//	envelopes  [1] [1-2]
//	                   [3] [1-4]
//	                           [5] [5-6]
//	                                   [7]     a read that observes 7 uses [7], [5-6] and [1-4]
//
// The structure depends only on the set, not on the order of insertion.
type Index struct {
	chunks []*[chunkLength]entry
	count  int
}

type entry struct {
	tombstone Tombstone
	envelope  envelope
}

// GetCount returns the number of tombstones.
func (index *Index) GetCount() int {
	if index == nil {
		return 0
	}
	return index.count
}

func (index *Index) getEntry(position int) *entry {
	return &index.chunks[uint(position)/chunkLength][uint(position)%chunkLength]
}

// Insert returns the union of the index and batch, in any order. It ignores duplicates and empty
// spans, and retains the keys but not the slice. It takes amortized O(log n) time for each
// tombstone at or after the batch's lowest commit timestamp.
func (index *Index) Insert(batch []Tombstone) *Index {
	suffix := make([]*Tombstone, 0, len(batch))
	for position := range batch {
		if !batch[position].Span.IsEmpty() {
			suffix = append(suffix, &batch[position])
		}
	}
	if len(suffix) == 0 {
		return index
	}
	lowest := slices.MinFunc(suffix, compareTombstones)
	keptCount := sort.Search(index.GetCount(), func(position int) bool {
		return compareTombstones(&index.getEntry(position).tombstone, lowest) >= 0
	})
	for position := keptCount; position < index.GetCount(); position++ {
		suffix = append(suffix, &index.getEntry(position).tombstone)
	}
	slices.SortFunc(suffix, compareTombstones)
	suffix = slices.CompactFunc(suffix, func(first, second *Tombstone) bool { return compareTombstones(first, second) == 0 })
	return index.replaceSuffix(keptCount, suffix)
}

// replaceSuffix returns an index of the first keptCount entries followed by the sorted suffix.
func (index *Index) replaceSuffix(keptCount int, suffix []*Tombstone) *Index {
	result := &Index{count: keptCount + len(suffix)}
	result.chunks = make([]*[chunkLength]entry, (result.count+chunkLength-1)/chunkLength)
	sharedCount := keptCount / chunkLength
	for position := sharedCount; position < len(result.chunks); position++ {
		result.chunks[position] = new([chunkLength]entry)
	}
	if keptCount > 0 {
		copy(result.chunks, index.chunks[:sharedCount])
	}
	if remainder := keptCount % chunkLength; remainder > 0 {
		copy(result.chunks[sharedCount][:], index.chunks[sharedCount][:remainder])
	}
	builder := envelopeBuilder{index: result}
	for offset, tombstone := range suffix {
		added := result.getEntry(keptCount + offset)
		added.tombstone = *tombstone
		added.envelope = builder.buildEnvelope(keptCount + offset)
	}
	return result
}

// countObserved returns the number of tombstones with Commit <= readTimestamp.
func (index *Index) countObserved(readTimestamp hlc.Timestamp) int {
	count := index.GetCount()
	if count == 0 || index.getEntry(count-1).tombstone.Commit <= readTimestamp {
		return count
	}
	return sort.Search(count, func(position int) bool { return index.getEntry(position).tombstone.Commit > readTimestamp })
}
