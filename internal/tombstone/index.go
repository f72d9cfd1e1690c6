package tombstone

import (
	"iter"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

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

// All yields the tombstones in commit order.
func (index *Index) All() iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		for position := range index.GetCount() {
			if !yield(index.getEntry(position).tombstone) {
				return
			}
		}
	}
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

// Filter returns the tombstones for which keep is true, or the index itself if that is all of
// them. It rebuilds everything after the first dropped tombstone, in O(n log n) time.
func (index *Index) Filter(keep func(Tombstone) bool) *Index {
	keptCount := 0
	for keptCount < index.GetCount() && keep(index.getEntry(keptCount).tombstone) {
		keptCount++
	}
	if keptCount == index.GetCount() {
		return index
	}
	var suffix []*Tombstone
	for position := keptCount + 1; position < index.count; position++ {
		if tombstone := &index.getEntry(position).tombstone; keep(*tombstone) {
			suffix = append(suffix, tombstone)
		}
	}
	return index.replaceSuffix(keptCount, suffix)
}

// Clip returns the parts of the tombstones that lie in span.
func (index *Index) Clip(span keyspan.Span) *Index {
	var clipped []Tombstone
	isChanged := false
	for tombstone := range index.All() {
		isChanged = isChanged || !span.ContainsSpan(tombstone.Span)
		if tombstone.Span = tombstone.Span.Intersect(span); !tombstone.Span.IsEmpty() {
			clipped = append(clipped, tombstone)
		}
	}
	if !isChanged {
		return index
	}
	return new(Index).Insert(clipped)
}

// ListMissingFrom returns the tombstones that other lacks. It skips the entries that the two share,
// so it is fast if the index was derived from other by Insert. A writer uses it to adopt the result
// of a Filter that ran in the background: filtered.Insert(live.ListMissingFrom(base)).
func (index *Index) ListMissingFrom(other *Index) []Tombstone {
	position := 0
	for position+chunkLength <= min(index.GetCount(), other.GetCount()) &&
		index.chunks[position/chunkLength] == other.chunks[position/chunkLength] {
		position += chunkLength
	}
	var missing []Tombstone
	for otherPosition := position; position < index.GetCount(); {
		tombstone := &index.getEntry(position).tombstone
		order := -1
		if otherPosition < other.GetCount() {
			order = compareTombstones(tombstone, &other.getEntry(otherPosition).tombstone)
		}
		if order < 0 {
			missing = append(missing, *tombstone)
		}
		if order <= 0 {
			position++
		}
		if order >= 0 {
			otherPosition++
		}
	}
	return missing
}

// countObserved returns the number of tombstones with Commit <= readTimestamp.
func (index *Index) countObserved(readTimestamp hlc.Timestamp) int {
	count := index.GetCount()
	if count == 0 || index.getEntry(count-1).tombstone.Commit <= readTimestamp {
		return count
	}
	return sort.Search(count, func(position int) bool { return index.getEntry(position).tombstone.Commit > readTimestamp })
}

// GetMinCutoff returns the lowest cutoff that a read at readTimestamp finds for any key of span.
// Every version in span that this cutoff covers is hidden.
func (index *Index) GetMinCutoff(span keyspan.Span, readTimestamp hlc.Timestamp) hlc.Timestamp {
	cursor := index.NewCursor(readTimestamp)
	lowest := cursor.Seek(span.Start)
	for lowest > 0 {
		interval := cursor.GetInterval()
		if interval.IsUnbounded() || !span.EndsAfter(interval.End) {
			break
		}
		lowest = min(lowest, cursor.Seek(interval.End))
	}
	return lowest
}
