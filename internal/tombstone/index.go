package tombstone

import (
	"iter"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Level i holds at most firstLevelCapacity * levelGrowthFactor^i tombstones; the last has no limit.
const (
	firstLevelCapacity = 32
	levelGrowthFactor  = 16
	maxLevelCount      = 6
)

// Index is an immutable set of tombstones. It is safe for concurrent use, and nil is the empty set.
//
// It consists of a few disjoint, static levels of increasing capacity, and an insert merges only the
// small ones. The layout depends on the order of insertion, but no result does, because a cutoff
// is a maximum over all levels.
type Index struct {
	levels [maxLevelCount]*level
}

// getLevels returns the levels, smallest first. An empty level is nil.
func (index *Index) getLevels() []*level {
	if index == nil {
		return nil
	}
	return index.levels[:]
}

// GetCount returns the number of tombstones.
func (index *Index) GetCount() (count int) {
	for _, level := range index.getLevels() {
		if level != nil {
			count += len(level.records)
		}
	}
	return count
}

// All yields the tombstones in commit order. Their keys alias the index.
func (index *Index) All() iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		var positions [maxLevelCount]int
		for range index.GetCount() {
			var lowest Tombstone
			source := -1
			for candidate, level := range index.levels {
				if level == nil || positions[candidate] == len(level.records) {
					continue
				}
				if next := level.getTombstone(&level.records[positions[candidate]]); source < 0 || compareTombstones(&next, &lowest) < 0 {
					lowest, source = next, candidate
				}
			}
			if positions[source]++; !yield(lowest) {
				return
			}
		}
	}
}

func (index *Index) containsTombstone(tombstone *Tombstone) bool {
	return slices.ContainsFunc(index.getLevels(), func(level *level) bool { return level != nil && level.containsTombstone(tombstone) })
}

// Insert returns the union of the index and batch, in amortized O(log n) time per tombstone.
// It copies batch, which may be in any order, and ignores duplicates and empty spans.
func (index *Index) Insert(batch []Tombstone) *Index {
	added := make([]*Tombstone, 0, len(batch))
	for position := range batch {
		if tombstone := &batch[position]; !tombstone.Span.IsEmpty() && !index.containsTombstone(tombstone) {
			added = append(added, tombstone)
		}
	}
	if len(added) == 0 {
		return index
	}
	slices.SortFunc(added, compareTombstones)
	merged := makeLevel(slices.CompactFunc(added, func(first, second *Tombstone) bool { return compareTombstones(first, second) == 0 }))
	result := new(Index)
	copy(result.levels[:], index.getLevels())
	for position, capacity := 0, firstLevelCapacity; ; position, capacity = position+1, capacity*levelGrowthFactor {
		if existing := result.levels[position]; existing != nil {
			merged, result.levels[position] = mergeLevels(existing, merged), nil
		}
		if len(merged.records) <= capacity || position == maxLevelCount-1 {
			merged.tree = buildCutoffTree(merged.records, merged.getLeafCount())
			result.levels[position] = merged
			return result
		}
	}
}

// Filter returns the tombstones for which keep is true, or the index itself if that is all of them.
// Otherwise it rebuilds the index, in O(n log n) time.
func (index *Index) Filter(keep func(Tombstone) bool) *Index {
	kept := make([]Tombstone, 0, index.GetCount())
	for tombstone := range index.All() {
		if keep(tombstone) {
			kept = append(kept, tombstone)
		}
	}
	if len(kept) == index.GetCount() {
		return index
	}
	return new(Index).Insert(kept)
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

// ListMissingFrom returns the tombstones that other lacks. It skips the levels that the two share,
// so it is fast if the index was derived from other by Insert. A writer uses it to adopt the result
// of a Filter that ran in the background: filtered.Insert(live.ListMissingFrom(base)).
func (index *Index) ListMissingFrom(other *Index) []Tombstone {
	var missing []Tombstone
	for _, level := range index.getLevels() {
		if level == nil || slices.Contains(other.getLevels(), level) {
			continue
		}
		for position := range level.records {
			if tombstone := level.getTombstone(&level.records[position]); !other.containsTombstone(&tombstone) {
				missing = append(missing, tombstone)
			}
		}
	}
	return missing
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
