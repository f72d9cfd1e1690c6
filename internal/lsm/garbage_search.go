package lsm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	// maxSteppedBytes is how far a tableWalker steps before it seeks, which takes about three disk requests.
	maxSteppedBytes = 512 << 10
	// Reading pacedRecordBytes of records is paced as writing pacedTableBytes.
	pacedRecordBytes, pacedTableBytes = 2 << 20, 512 << 10
)

// garbageSearch finds the tables that an erasure at a version's GC threshold must merge. The others hold no version
// that is hidden or shadowed at the threshold, and none that shadows one. See journal/selective-erasure.md.
type garbageSearch struct {
	base *version
	// tables are those with a version at or below the threshold.
	tables     []liveTable
	needsMerge map[*tableFile]bool

	isCancelled func() bool
	// pace may be nil.
	pace         func(byteCount int)
	unpacedBytes int
	// err is the first error. It ends every walk.
	err error
}

// findGarbage divides the tables that reach the GC threshold.
func (search *garbageSearch) findGarbage() (merged, clean []liveTable, _ error) {
	base := search.base
	search.tables, search.needsMerge = base.listOldTables(), map[*tableFile]bool{}
	for _, live := range search.tables {
		search.needsMerge[live.file] = live.garbageBytes > live.getFragmentedBytes() ||
			live.file.GetGarbageTimestamp(base.deleteThreshold) <= base.gcThreshold ||
			!base.span.ContainsSpan(live.file.Span) || !live.file.HasFilterBlocks() || search.hasHiddenVersion(live)
	}
	search.findOverwrites()
	for _, live := range search.tables {
		if search.needsMerge[live.file] {
			merged = append(merged, live)
		} else {
			clean = append(clean, live)
		}
	}
	return merged, clean, search.err
}

// hasHiddenVersion reads the spans of the tombstones that live was not filtered with.
func (search *garbageSearch) hasHiddenVersion(live liveTable) bool {
	base := search.base
	var spans []keyspan.Span
	for candidate := range base.published.All() {
		if candidate.Commit > base.gcThreshold {
			break
		}
		if candidate.Commit > live.gcThreshold && tombstone.CoversVersion(candidate.Cutoff, live.file.GetMinOrigin()) &&
			candidate.Span.Overlaps(live.file.Span) {
			spans = append(spans, candidate.Span)
		}
	}
	walker, tombstones := search.openWalker(live.file), base.published.NewCursor(base.gcThreshold)
	for _, span := range keyspan.Merge(spans) {
		for entry := walker.seekKey(span.Start); entry != nil && span.EndsAfter(entry.Key); entry = walker.nextEntry() {
			if tombstones.IsHidden(entry.Key, entry.GetOrigin(), entry.Timestamp) {
				return true
			}
		}
	}
	return false
}

// findOverwrites marks each pair of tables of which one shadows a version in the other at the threshold. It takes
// the new versions of all tables in one order, so that the lookups read no table more than once.
func (search *garbageSearch) findOverwrites() {
	var sources, targets []*tableWalker
	for _, live := range search.tables {
		targets = append(targets, search.openWalker(live.file))
	}
	isOpenPair := func(source, target *tableWalker) bool {
		return source.file != target.file && target.file.MinTimestamp <= source.file.MaxTimestamp &&
			(!search.needsMerge[source.file] || !search.needsMerge[target.file])
	}
	isDecided := func(source *tableWalker) bool {
		return !slices.ContainsFunc(targets, func(target *tableWalker) bool { return isOpenPair(source, target) })
	}
	for _, live := range search.tables {
		// A put at or below the watermark shadows nothing. Every point delete that the merge drops is looked up.
		source := search.openWalker(live.file)
		checkedThrough := min(search.base.getErasedThrough(), live.file.GetGarbageTimestamp(search.base.deleteThreshold).Add(-1))
		source.cursor.SkipThrough(checkedThrough)
		if !isDecided(source) && source.nextEntry() != nil {
			sources = append(sources, source)
		}
	}
	for len(sources) > 0 && search.err == nil {
		source, isFound := slices.MinFunc(sources, func(left, right *tableWalker) int { return left.entry.Compare(right.entry) }), false
		for _, target := range targets {
			if source.entry.Timestamp <= search.base.gcThreshold && isOpenPair(source, target) && target.hasVersionUpTo(source.entry) {
				search.needsMerge[source.file], search.needsMerge[target.file], isFound = true, true, true
			}
		}
		if source.nextEntry() == nil || isFound {
			sources = slices.DeleteFunc(sources, func(other *tableWalker) bool { return other.entry == nil || isDecided(other) })
		}
	}
}

// tableWalker reads a table forwards, without the caches. It holds no resource.
type tableWalker struct {
	search  *garbageSearch
	file    *tableFile
	cursor  table.Cursor
	filters table.FilterReader
	// entry is the current entry. It is nil at the end, and before isStarted is set.
	entry     *table.Entry
	isStarted bool
}

func (search *garbageSearch) openWalker(file *tableFile) *tableWalker {
	walker := &tableWalker{search: search, file: file, filters: table.FilterReader{Table: file.Table}}
	walker.cursor.Open(file.Table, keyspan.Span{}, table.ModeBulk)
	return walker
}

func (walker *tableWalker) nextEntry() *table.Entry {
	search := walker.search
	if walker.entry, walker.isStarted = nil, true; search.err == nil && search.isCancelled() {
		search.err = ErrClosed
	}
	if search.err != nil {
		return nil
	}
	if walker.entry = walker.cursor.Next(); walker.entry == nil {
		search.err = walker.cursor.GetError()
	} else if search.unpacedBytes += walker.entry.GetRecordSize(); search.unpacedBytes >= pacedRecordBytes && search.pace != nil {
		search.pace(pacedTableBytes)
		search.unpacedBytes = 0
	}
	return walker.entry
}

// seekKey moves on to the first entry whose key is at or above key.
func (walker *tableWalker) seekKey(key []byte) *table.Entry {
	for steppedBytes := 0; !walker.isStarted || walker.entry != nil && bytes.Compare(walker.entry.Key, key) < 0; walker.nextEntry() {
		if !walker.isStarted || steppedBytes > maxSteppedBytes {
			walker.cursor.SeekSpan(keyspan.Span{Start: bytes.Clone(key)})
		} else {
			steppedBytes += walker.entry.GetRecordSize()
		}
	}
	return walker.entry
}

// hasVersionUpTo reports whether the table has a version of newer's key at or below its timestamp. Calls are in the order of entries.
func (walker *tableWalker) hasVersionUpTo(newer *table.Entry) bool {
	if walker.file.MinTimestamp > newer.Timestamp {
		return false
	}
	mayContain, err := walker.filters.MayContainKey(newer.Key)
	if walker.search.err = cmp.Or(walker.search.err, err); !mayContain {
		return false
	}
	for entry := walker.seekKey(newer.Key); entry != nil && bytes.Equal(entry.Key, newer.Key); entry = walker.nextEntry() {
		if entry.Timestamp <= newer.Timestamp {
			return true
		}
	}
	return false
}
