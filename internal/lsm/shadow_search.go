package lsm

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// shadowedSamples is the immutable result of a shadowSearch. It only guides reclamation, and is not stored.
type shadowedSamples struct {
	// shadowedAt has, for each sample of a searched table, the timestamp of the next version of its key
	// in that table, a later one or a write buffer, or else hlc.MaxTimestamp.
	shadowedAt map[table.Number][]hlc.Timestamp
	// bufferEntryCount is the number of entries in the searched write buffers.
	bufferEntryCount uint64
}

// isShadowed reports whether a search has found that a sample of file is garbage at threshold. shadowed may be nil.
func (shadowed *shadowedSamples) isShadowed(file *tableFile, sampleIndex int, threshold hlc.Timestamp) bool {
	timestamps := shadowed.getTimestamps(file)
	return timestamps != nil && timestamps[sampleIndex] <= threshold
}

// getTimestamps returns nil if file was not searched.
func (shadowed *shadowedSamples) getTimestamps(file *tableFile) []hlc.Timestamp {
	if shadowed == nil {
		return nil
	}
	return shadowed.shadowedAt[file.Number]
}

// PlanShadowSearch returns a background task that finds which samples of the tables have a point delete or an overwrite at or
// below through, for FreesSpace and PlanCompaction. It returns nil if nothing is new or the last task has not ended. It does no I/O.
func (tree *Tree) PlanShadowSearch(through hlc.Timestamp) func() error {
	view := tree.peekView()
	if view == nil || !tree.newShadowSearch(view, through).hasNewSource() || !tree.isSearchingShadows.CompareAndSwap(false, true) {
		return nil
	}
	return func() error {
		defer tree.isSearchingShadows.Store(false)
		defer tree.engine.tryRemoveObsoleteFiles()
		view := tree.AcquireView()
		if view == nil {
			return nil
		}
		defer view.Release()
		search := tree.newShadowSearch(view, through)
		if err := search.searchSources(); errors.Is(err, ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		tree.shadowed.Store(search.result)
		return nil
	}
}

// shadowSearch looks up the samples of each table once in that table and in each later one, and again in the write buffers.
type shadowSearch struct {
	tree *Tree
	span keyspan.Span
	// tables and buffers are those with a version at or below the search's timestamp.
	tables           []*tableFile
	buffers          []*writeBuffer
	previous, result *shadowedSamples
	samplesByKey     map[string][]searchedSample
}

type searchedSample struct {
	timestamp  hlc.Timestamp
	shadowedAt *hlc.Timestamp
	// isNew is set if the previous search lacked the sample's table.
	isNew bool
}

func (tree *Tree) newShadowSearch(view *View, through hlc.Timestamp) *shadowSearch {
	search := &shadowSearch{tree: tree, span: view.span, previous: tree.shadowed.Load(), result: &shadowedSamples{}}
	for _, live := range view.tables {
		if live.file.MinTimestamp <= through {
			search.tables = append(search.tables, live.file)
		}
	}
	for _, buffer := range view.buffers {
		if entryCount, _ := buffer.getCounts(); entryCount > 0 && buffer.getMinTimestamp() <= through {
			search.buffers = append(search.buffers, buffer)
			search.result.bufferEntryCount += entryCount
		}
	}
	return search
}

func (search *shadowSearch) isNewTable(file *tableFile) bool {
	return search.previous.getTimestamps(file) == nil
}

func (search *shadowSearch) hasNewSource() bool {
	return slices.ContainsFunc(search.tables, search.isNewTable) ||
		len(search.tables) > 0 && search.result.bufferEntryCount != search.previous.bufferEntryCount
}

func (search *shadowSearch) searchSources() error {
	search.result.shadowedAt, search.samplesByKey = map[table.Number][]hlc.Timestamp{}, map[string][]searchedSample{}
	for _, file := range search.tables {
		// A table shadows a version of its own only if it has a garbage timestamp.
		hasOwnGarbage := file.GarbageTimestamp != hlc.MaxTimestamp
		if hasOwnGarbage {
			search.addSamples(file)
		}
		if err := search.searchTable(file); err != nil {
			return err
		}
		if !hasOwnGarbage {
			search.addSamples(file)
		}
	}
	for _, buffer := range search.buffers {
		buffer.sampleEntries(math.MaxInt, func(entry *table.Entry, _ float64) bool {
			search.addVersion(entry)
			return true
		})
	}
	return nil
}

func (search *shadowSearch) addSamples(file *tableFile) {
	timestamps, isNew := slices.Clone(search.previous.getTimestamps(file)), search.isNewTable(file)
	if isNew {
		timestamps = slices.Repeat([]hlc.Timestamp{hlc.MaxTimestamp}, len(file.Samples))
	}
	search.result.shadowedAt[file.Number] = timestamps
	for index, sample := range file.Samples {
		if key := string(sample.Key); search.span.ContainsKey(sample.Key) {
			search.samplesByKey[key] = append(search.samplesByKey[key], searchedSample{sample.Timestamp, &timestamps[index], isNew})
		}
	}
}

// searchTable takes the keys in order, so that it reads each filter block once. It bypasses the caches.
func (search *shadowSearch) searchTable(file *tableFile) error {
	filters, isNew := table.FilterReader{Table: file.Table}, search.isNewTable(file)
	isPending := func(sample searchedSample) bool {
		return (isNew || sample.isNew) && sample.timestamp < file.MaxTimestamp
	}
	for _, key := range slices.Sorted(maps.Keys(search.samplesByKey)) {
		if search.tree.isClosed.Load() {
			return ErrClosed
		} else if !slices.ContainsFunc(search.samplesByKey[key], isPending) {
			continue
		}
		span := keyspan.Span{Start: []byte(key), End: keyspan.GetSuccessor([]byte(key))}
		mayContain, err := filters.MayContainKey(span.Start)
		if mayContain {
			var cursor table.Cursor
			cursor.Open(file.Table, span, table.ModeBulk)
			for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
				search.addVersion(entry)
			}
			err = cursor.GetError()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (search *shadowSearch) addVersion(entry *table.Entry) {
	for _, sample := range search.samplesByKey[string(entry.Key)] {
		if entry.Timestamp > sample.timestamp {
			*sample.shadowedAt = min(*sample.shadowedAt, entry.Timestamp)
		}
	}
}

func (buffer *writeBuffer) getMinTimestamp() hlc.Timestamp {
	buffer.appendMutex.Lock()
	defer buffer.appendMutex.Unlock()
	return buffer.minTimestamp
}
