package lsm

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Samples cannot show which rows point deletes have removed. A background task
// therefore scans from some of those keys, and asks for regions as the first reader would have.
const (
	// maxEntriesPerDelete leaves out the trees whose writes are nearly all puts, so their followers do not index the write buffer.
	maxEntriesPerDelete = 8
	maxProbeCount       = 16
	// probeRowCount is about a page.
	probeRowCount = 64
	// maxProbePageCount bounds a scan whose span does not fit in the index.
	maxProbePageCount = 32
)

// deleteCounter belongs to the tree's writer. It counts the writes since the last probe was due.
type deleteCounter struct{ entryCount, deleteCount int }

// observePointDelete belongs to the tree's writer.
func (indexer *visibilityIndexer) observePointDelete(key []byte) {
	counter := &indexer.tree.deletes
	if counter.deleteCount++; counter.deleteCount < indexer.getThreshold(regionDivisor) {
		return
	}
	if counter.entryCount <= maxEntriesPerDelete*counter.deleteCount {
		indexer.tree.mutex.Lock()
		indexer.addProbeLocked(key)
		indexer.tree.mutex.Unlock()
		indexer.startPassIfDue()
	}
	*counter = deleteCounter{}
}

// addProbeLocked copies key. Of too many probes, it drops the oldest.
func (indexer *visibilityIndexer) addProbeLocked(key []byte) {
	indexer.probeKeys = append(indexer.probeKeys[max(len(indexer.probeKeys)+1-maxProbeCount, 0):], bytes.Clone(key))
	indexer.credit += creditPerTombstone
}

// addTableProbes covers the point deletes of a tree that opens.
func (indexer *visibilityIndexer) addTableProbes(view *View) {
	for _, live := range view.tables {
		count, samples := live.file.Deletes.Count, live.file.Samples
		if count < uint64(indexer.getThreshold(eagerDivisor)) || live.file.EntryCount > maxEntriesPerDelete*count {
			continue
		}
		for index := 0; index < len(samples); index += 1 + 2*len(samples)/maxProbeCount {
			indexer.addProbeLocked(samples[index].Key)
		}
	}
}

// runProbes scans in both directions from each of probeKeys, the newest first. It reports whether there were any.
func (indexer *visibilityIndexer) runProbes() bool {
	indexer.tree.mutex.Lock()
	keys := indexer.probeKeys
	indexer.probeKeys = nil
	indexer.tree.mutex.Unlock()
	for index := range keys {
		key := keys[len(keys)-1-index]
		indexer.probeSpan(keyspan.Span{Start: key}, false)
		if len(key) > 0 {
			indexer.probeSpan(keyspan.Span{End: key}, true)
		}
	}
	return len(keys) > 0
}

// probeSpan reads probeRowCount rows, and indexes what it has skipped. The reads and the scrub report an error.
func (indexer *visibilityIndexer) probeSpan(span keyspan.Span, isReverse bool) {
	rowCount := 0
	for unread, pageCount := &span, 0; unread != nil && pageCount < maxProbePageCount; pageCount++ {
		view := indexer.tree.AcquireView()
		if view == nil {
			return
		}
		unread, _ = view.ScanPage(*unread, hlc.MaxTimestamp, isReverse, func(_, _ []byte, _ hlc.Timestamp) bool {
			rowCount++
			return rowCount < probeRowCount
		})
		view.Release()
		if indexer.hasWork() {
			indexer.runPass(maxPassWork)
		}
	}
}

func (indexer *visibilityIndexer) hasWork() bool {
	indexer.tree.mutex.Lock()
	defer indexer.tree.mutex.Unlock()
	return indexer.tree.view != nil && indexer.credit > 0 && indexer.hasWorkLocked(indexer.tree.view)
}
