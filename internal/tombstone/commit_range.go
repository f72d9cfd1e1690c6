package tombstone

import (
	"iter"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
)

// All yields the tombstones in commit order. Their keys alias the index.
func (index *Index) All() iter.Seq[Tombstone] { return index.ListCommittedAfter(0) }

// ListCommittedAfter is All for the tombstones with a commit timestamp above timestamp.
func (index *Index) ListCommittedAfter(timestamp hlc.Timestamp) iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		var remaining [maxLevelCount][]record
		for position, level := range index.getLevels() {
			if level != nil {
				records := level.records
				remaining[position] = records[sort.Search(len(records), func(first int) bool { return records[first].commit > timestamp }):]
			}
		}
		for {
			var lowest Tombstone
			source := -1
			for candidate, records := range remaining {
				if len(records) == 0 {
					continue
				}
				if next := index.levels[candidate].getTombstone(&records[0]); source < 0 || compareTombstones(&next, &lowest) < 0 {
					lowest, source = next, candidate
				}
			}
			if source < 0 || !yield(lowest) {
				return
			}
			remaining[source] = remaining[source][1:]
		}
	}
}
