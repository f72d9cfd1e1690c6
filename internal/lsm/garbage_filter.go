package lsm

import (
	"bytes"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// garbageFilter yields the entries that a read at or above a GC threshold may need, and the point deletes that a load may need.
// It rewrites a loaded version as an ordinary one at its origin, if no read can observe that. See journal/loaded-versions.md.
type garbageFilter struct {
	*merger
	threshold hlc.Timestamp
	// Point deletes at or below settledThrough are dropped: no load needs them, and every older version is in the merge.
	settledThrough hlc.Timestamp
	// Loaded versions at or below movableThrough, which is at most settledThrough, may be rewritten.
	movableThrough hlc.Timestamp
	// shadowsPuts is true if key has had a version at or below the threshold, and shadowsDeletes if one of those
	// was not loaded. A tombstone can hide a loaded version and not the point delete below it.
	key                         []byte
	shadowsPuts, shadowsDeletes bool
	// rewritten is the last loaded version that became an ordinary one, if any.
	rewritten table.Entry
	// No version in unmovedSpans is rewritten, because that would invalidate their visibility index. They are sorted and disjoint.
	unmovedSpans []keyspan.Span
}

// openGarbageFilter uses input.timestamp as the threshold, and deleteThreshold is at most that. otherTables are the
// tree's tables outside input; its buffers outside input, and its later writes, are above deleteThreshold.
func openGarbageFilter(input mergeInput, deleteThreshold hlc.Timestamp, otherTables []liveTable) *garbageFilter {
	input.mode = table.ModeBulk
	settledThrough := min(deleteThreshold, getMinTimestamp(otherTables).Add(-1))
	return &garbageFilter{merger: openMerger(&input), threshold: input.timestamp, settledThrough: settledThrough, movableThrough: settledThrough}
}

func (filter *garbageFilter) nextEntry() *table.Entry {
	entry := filter.merger.nextEntry()
	for entry != nil && !filter.keepEntry(entry) {
		entry = filter.merger.nextEntry()
	}
	if entry != nil && filter.isRewritable(entry) && !filter.isWitnessEntry() {
		filter.rewritten = table.Entry{Key: entry.Key, Value: entry.Value, Timestamp: entry.LoadedOrigin}
		return &filter.rewritten
	}
	return entry
}

// isWitnessEntry reports whether the last entry stays in its table, so that the caller must omit it.
func (filter *garbageFilter) isWitnessEntry() bool {
	run := filter.sources[0].run
	return run != nil && run.isWitness
}

// keepEntry takes the entries that no tombstone hides, in order, and reports whether entry is needed.
func (filter *garbageFilter) keepEntry(entry *table.Entry) bool {
	if entry.Timestamp > filter.threshold {
		return true
	}
	if filter.shadowsPuts && bytes.Equal(entry.Key, filter.key) && (filter.shadowsDeletes || !entry.IsDelete) {
		return false
	}
	filter.key, filter.shadowsPuts, filter.shadowsDeletes = append(filter.key[:0], entry.Key...), true, !entry.IsLoaded()
	return !entry.IsDelete || entry.Timestamp > filter.settledThrough
}

// isRewritable reports whether a kept entry is a loaded version below which no version remains, and whose origin no
// earlier tombstone covers.
func (filter *garbageFilter) isRewritable(entry *table.Entry) bool {
	return entry.IsLoaded() && entry.Timestamp <= filter.movableThrough && !filter.tombstones.IsCovered(entry.Key, entry.LoadedOrigin) &&
		!filter.isUnmoved(entry.Key)
}

func (filter *garbageFilter) isUnmoved(key []byte) bool {
	spans := filter.unmovedSpans
	index := sort.Search(len(spans), func(index int) bool { return spans[index].EndsAfter(key) })
	return index < len(spans) && spans[index].ContainsKey(key)
}

// findWholeBlock succeeds if the last entry starts a table's block that no other source interleaves with.
func (filter *garbageFilter) findWholeBlock() (whole table.WholeBlock, isFound bool) {
	if cursor, isTable := filter.sources[0].cursor.(*table.Cursor); isTable {
		whole, isFound = cursor.GetWholeBlock()
	}
	return whole, isFound && (len(filter.sources) == 1 || bytes.Compare(whole.GetLastKey(), filter.sources[1].entry.Key) < 0)
}

// keepBlock reports whether all of whole is needed unchanged. If so, the caller must move its cursor past it.
func (filter *garbageFilter) keepBlock(whole table.WholeBlock) bool {
	first := filter.sources[0].entry
	if filter.isRewritable(first) {
		return false
	}
	for entry := range whole.ListEntries(1) {
		if filter.isHidden(entry) || !filter.keepEntry(entry) || filter.isRewritable(entry) {
			// This restores the state after the block's first entry.
			filter.shadowsPuts = false
			filter.keepEntry(first)
			return false
		}
	}
	return true
}
