package lsm

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
)

// runningMaximumInterval bounds the older records that listRecordsAfter examines.
const runningMaximumInterval = 16

// listRecordsAfter returns the records above timestamp, in the order of their entries. They lie in a suffix of the buffer.
// isComplete is false if that has more than maxCount records.
func (buffer *writeBuffer) listRecordsAfter(timestamp hlc.Timestamp, maxCount int) (_ chunkList, _ []recordReference, isComplete bool) {
	buffer.appendMutex.Lock()
	chunks, references, maxima, highest := buffer.chunks, buffer.references, buffer.runningMaxima, buffer.maxTimestamp
	buffer.appendMutex.Unlock()
	if highest <= timestamp {
		return nil, nil, true
	}
	references = references[runningMaximumInterval*sort.Search(len(maxima), func(index int) bool { return maxima[index] > timestamp }):]
	if len(references) > maxCount {
		return nil, nil, false
	}
	for _, reference := range references[:min(len(references), 2*runningMaximumInterval)] {
		chunks.prefetchKey(reference)
	}
	selected := make([]recordReference, 0, len(references))
	for index, reference := range references {
		if ahead := index + 2*runningMaximumInterval; ahead < len(references) {
			chunks.prefetchKey(references[ahead])
		}
		if table.GetRecordTimestamp(chunks.getRecord(reference)) > timestamp {
			chunks.prefetchRecord(reference)
			selected = append(selected, reference)
		}
	}
	return chunks, chunks.appendSorted(selected[:0], selected), true
}

// RecentChanges has a view's changes above a timestamp, sorted once for all readers. It needs no I/O and no buffer index.
// It is valid until the view is released, and is not safe for concurrent use.
type RecentChanges struct {
	view *View
	// records are in the order of their entries.
	records [][]byte
	// nextIndex and after belong to the window that is being read.
	nextIndex int
	after     hlc.Timestamp
	entry     table.Entry
	versions  keyVersions
}

// ListRecentChanges returns nil if a table has a version above after, or if a write buffer has more than about maxCount.
func (view *View) ListRecentChanges(after hlc.Timestamp, maxCount int) *RecentChanges {
	if len(view.skipTablesThrough(after)) > 0 {
		return nil
	}
	recent := &RecentChanges{view: view}
	for _, buffer := range view.buffers {
		chunks, references, isComplete := buffer.listRecordsAfter(after, maxCount)
		if !isComplete {
			return nil
		}
		recent.records = slices.Grow(recent.records, len(references))
		for _, reference := range references {
			recent.records = append(recent.records, chunks.getRecord(reference))
		}
		if len(references) > 0 && len(recent.records) > len(references) {
			slices.SortFunc(recent.records, compareEncodedRecords)
		}
	}
	return recent
}

func compareEncodedRecords(left, right []byte) int {
	var leftEntry, rightEntry table.Entry
	leftEntry.DecodeRecord(left)
	rightEntry.DecodeRecord(right)
	return leftEntry.Compare(&rightEntry)
}

// ReadChanges is View.ReadChanges for a window whose After is at least that of ListRecentChanges. The error is always nil.
func (recent *RecentChanges) ReadChanges(window ChangeWindow, maxBytes int, visitor ChangeVisitor) (ChangeWindow, error) {
	recent.nextIndex = sort.Search(len(recent.records), func(index int) bool {
		return bytes.Compare(table.GetRecordKey(recent.records[index]), window.Span.Start) >= 0
	})
	recent.after = window.After
	return recent.view.visitChanges(window, maxBytes, recent, &recent.versions, visitor), nil
}

func (recent *RecentChanges) nextEntry() *table.Entry {
	if recent.nextIndex == len(recent.records) {
		return nil
	}
	recent.entry.DecodeRecord(recent.records[recent.nextIndex])
	recent.nextIndex++
	return &recent.entry
}

func (recent *RecentChanges) listOldestFirst(key []byte) iter.Seq[*table.Entry] {
	return func(yield func(*table.Entry) bool) {
		endIndex := sort.Search(len(recent.records), func(index int) bool {
			order := bytes.Compare(table.GetRecordKey(recent.records[index]), key)
			return order > 0 || order == 0 && table.GetRecordTimestamp(recent.records[index]) <= recent.after
		})
		for _, record := range slices.Backward(recent.records[:endIndex]) {
			if recent.entry.DecodeRecord(record); !bytes.Equal(recent.entry.Key, key) || !yield(&recent.entry) {
				return
			}
		}
	}
}
