package lsm

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

const (
	// A write buffer that grows by more than maxSearchedGrowth entries between two plans is searched once it is a
	// table, unless it has new point deletes.
	maxSearchedGrowth = 1024
	// maxShadowingVersionCount bounds the versions of one key that a search reads in one table.
	maxShadowingVersionCount = 256
)

// shadowSearch finds the samples of a tree's tables that point deletes and overwrites shadow. Whoever sets isPending owns the other fields.
type shadowSearch struct {
	isPending atomic.Bool
	// searched identifies the tables that have been compared with each other.
	searched map[*sampleShadows]bool
	// These are the entries of the last write buffer at the last plan and the last search. A flush also changes the tables.
	plannedCount, searchedCount int
	// plannedDeleteCount is the part of plannedCount that is point deletes.
	plannedDeleteCount uint64
	// sampledKeys has the samples of the searched tables, or is nil.
	sampledKeys keyBitmap
}

// recoverSearched takes the tables of a recovered checkpoint, before the first plan.
func (search *shadowSearch) recoverSearched(tables []liveTable) {
	search.searched = map[*sampleShadows]bool{}
	for _, live := range tables {
		if live.shadows.isSearched.Load() {
			search.searched[live.shadows] = true
		}
	}
}

// keyBitmap is a Bloom filter in which a key sets three bits of one word.
type keyBitmap []uint64

func makeSampleBitmap(tables []liveTable) keyBitmap {
	sampleCount := 0
	for _, live := range tables {
		sampleCount += len(live.file.SpaceSamples)
	}
	bitmap := make(keyBitmap, sampleCount+1) // One key in 2,000 is a false positive.
	for _, live := range tables {
		for _, sample := range live.file.SpaceSamples {
			word, mask := bitmap.locateKey(sample.Key)
			*word |= mask
		}
	}
	return bitmap
}

func (bitmap keyBitmap) locateKey(key []byte) (word *uint64, mask uint64) {
	hash := xxhash.Sum64(key)
	return &bitmap[hash>>32*uint64(len(bitmap))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

// PlanShadowSearch returns a background task that finds which of the tree's space is taken by overwritten or point-deleted
// rows, or nil if that is known. The task reads tables. Call this periodically.
func (tree *Tree) PlanShadowSearch() func() {
	view, search := tree.peekView(), &tree.shadowSearch
	if view == nil || len(view.tables) == 0 || !search.isPending.CompareAndSwap(false, true) {
		return nil
	}
	entryCount, deletes := view.buffers[len(view.buffers)-1].getCounts()
	includesBuffer := int(entryCount)-search.plannedCount <= maxSearchedGrowth || deletes.Count > search.plannedDeleteCount
	search.plannedCount, search.plannedDeleteCount = int(entryCount), deletes.Count
	if !slices.ContainsFunc(view.tables, search.isNew) && (!includesBuffer || search.plannedCount == search.searchedCount) {
		search.isPending.Store(false)
		return nil
	}
	return func() {
		defer search.isPending.Store(false)
		if current := tree.AcquireView(); current != nil {
			defer current.Release()
			search.searchTables(current)
			if includesBuffer {
				search.searchBuffer(current)
			}
		}
	}
}

func (search *shadowSearch) isNew(live liveTable) bool { return !search.searched[live.shadows] }

func (search *shadowSearch) searchTables(view *View) {
	if len(search.searched) == len(view.tables) && !slices.ContainsFunc(view.tables, search.isNew) {
		return
	}
	searched := map[*sampleShadows]bool{}
	for _, newer := range view.tables {
		searched[newer.shadows] = true
		if newer.file.MaxTimestamp <= view.getCheckedThrough(newer) { // An erasure has removed what it shadows.
			continue
		}
		older := filterTables(listOverlapping(view.tables, newer.span), func(other liveTable) bool {
			return other.file != newer.file && (search.isNew(other) || search.isNew(newer))
		})
		if err := lookUpSamples(older, newer); err != nil { // The reads and the scrub report it.
			view.engine.options.Logger.Debug("cannot look up samples in a table", "table", newer.file.number, "error", err)
		}
	}
	for _, live := range view.tables {
		live.shadows.isSearched.Store(true)
	}
	if !maps.Equal(searched, search.searched) {
		search.searched, search.searchedCount, search.sampledKeys = searched, 0, nil
	}
}

// lookUpSamples searches newer for the samples of tables. It takes those that pass its filters in key order, so that it reads each index block once.
func lookUpSamples(tables []liveTable, newer liveTable) error {
	type sampleReference struct {
		live  *liveTable
		index int
		key   []byte
	}
	var samples []sampleReference
	filters := table.FilterReader{Table: newer.file.Table, RetainsFilters: true}
	for tableIndex := range tables {
		live := &tables[tableIndex]
		for index, sample := range live.file.SpaceSamples {
			if sample.IsDelete || sample.Timestamp >= newer.file.MaxTimestamp || live.getShadowedFrom(index) <= newer.file.MinTimestamp || !newer.span.ContainsKey(sample.Key) {
				continue
			}
			if mayContain, err := filters.MayContainKey(sample.Key); err != nil {
				return err
			} else if mayContain {
				samples = append(samples, sampleReference{live, index, sample.Key})
			}
		}
	}
	slices.SortFunc(samples, func(left, right sampleReference) int { return bytes.Compare(left.key, right.key) })
	var cursor table.Cursor
	for _, sample := range samples {
		cursor.Open(newer.file.Table, keyspan.FromKey(sample.key), table.ModeBulk)
		for entry, count := cursor.Next(), 0; entry != nil && count < maxShadowingVersionCount; entry, count = cursor.Next(), count+1 {
			sample.live.observeVersion(sample.index, entry.Timestamp)
		}
		err := cursor.GetError()
		if cursor.Close(); err != nil {
			return err
		}
	}
	return nil
}

// searchBuffer needs no index of the buffer, which a follower lacks.
func (search *shadowSearch) searchBuffer(view *View) {
	chunks, references := view.buffers[len(view.buffers)-1].listRecords()
	if search.searchedCount > len(references) {
		search.searchedCount = 0
	}
	if search.sampledKeys == nil {
		search.sampledKeys = makeSampleBitmap(view.tables)
	}
	compareKey := func(sample table.SpaceSample, key []byte) int { return bytes.Compare(sample.Key, key) }
	added := references[search.searchedCount:]
	for index, reference := range added {
		if index+prefetchDistance < len(added) {
			chunks.prefetchKey(added[index+prefetchDistance])
		}
		key, _, timestamp := table.GetRecordVersion(chunks.getRecord(reference))
		if word, mask := search.sampledKeys.locateKey(key); *word&mask != mask {
			continue
		}
		for _, live := range listOverlapping(view.tables, keyspan.FromKey(key)) {
			samples := live.file.SpaceSamples
			index, _ := slices.BinarySearchFunc(samples, key, compareKey)
			for ; index < len(samples) && bytes.Equal(samples[index].Key, key); index++ {
				live.observeVersion(index, timestamp)
			}
		}
	}
	search.searchedCount = len(references)
}
