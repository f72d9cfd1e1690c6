package table

import (
	"github.com/wilvane/tidemark/internal/bufferpool"
	"github.com/wilvane/tidemark/internal/env"
)

// maxFetchCount bounds the extents of one read, each of which has at most maxResidentReadBytes.
const maxFetchCount = 48

// fetchBuffers has only buffers of its own, whose sizes are powers of two. The Go allocator aligns those to a page.
var fetchBuffers bufferpool.Pool

// Fetches holds the extents that one read needs from the disk. An attempt of the read records those that it lacks, a FetchBatch
// reads them without a thread, and the next attempt finds them. The read pins no table meanwhile. See journal/direct-reads.md.
//
// It belongs to the read, and from FetchBatch.AddFetches until that call's callback to the batch and then the loop.
type Fetches struct {
	// The first startedCount of extents have been passed to a batch, and runningCount of those are still being read.
	extents                    []*fetch
	startedCount, runningCount int
	// hasFailed leaves further misses to the reads that block, which report errors.
	hasFailed bool
	onFetched func()
	// transientBlocks were decoded from the extents, and are in no cache.
	transientBlocks []*transientBlock
}

// fetch is one extent. A table that an attempt reads has existed since any earlier attempt read it, so the file had its bytes all the time.
type fetch struct {
	env.DirectRead
	table  *Table
	extent blockHandle
	buffer *[]byte
	owner  *Fetches
	isRead bool
	// priorCount is how often the extent had recently been fetched when its read ended.
	priorCount uint32
}

// HasUnstarted reports whether an attempt has recorded an extent since the last FetchBatch.AddFetches.
func (fetches *Fetches) HasUnstarted() bool { return len(fetches.extents) > fetches.startedCount }

// hasStarted accepts nil.
func (fetches *Fetches) hasStarted() bool { return fetches != nil && fetches.startedCount > 0 }

// Release ends the use of fetches, none of which is running, and of the entries that its read's cursors have returned.
func (fetches *Fetches) Release() {
	for _, released := range fetches.extents[:fetches.startedCount] {
		fetchBuffers.Put(released.buffer)
	}
	for _, released := range fetches.transientBlocks {
		released.release()
	}
	*fetches = Fetches{}
}

// findExtent returns the fetch that contains extent, or nil. fetches may be nil.
func (fetches *Fetches) findExtent(table *Table, extent blockHandle) *fetch {
	if fetches != nil {
		for _, candidate := range fetches.extents {
			if candidate.table == table && candidate.extent.offset <= extent.offset && extent.getEnd() <= candidate.extent.getEnd() {
				return candidate
			}
		}
	}
	return nil
}

// findRead is findExtent for a fetch that has succeeded.
func (fetches *Fetches) findRead(table *Table, extent blockHandle) *fetch {
	if found := fetches.findExtent(table, extent); found != nil && found.isRead {
		return found
	}
	return nil
}

// canFetch reports whether an extent of file that the kernel lacks should bypass its page cache.
func (cache *fileCache) canFetch(fetches *Fetches, file *openFile, extent blockHandle) bool {
	return fetches != nil && !fetches.hasFailed && len(fetches.extents) < maxFetchCount && file.directReader != nil &&
		extent.length <= maxResidentReadBytes && cache.recentFetches.countFetches(file.number, extent) < maxDirectFetchCount
}

func (fetches *Fetches) recordMiss(table *Table, extent blockHandle) {
	if fetches.findExtent(table, extent) == nil {
		fetches.extents = append(fetches.extents, &fetch{table: table, extent: extent, owner: fetches})
	}
}

func (finished *fetch) finishRead(byteCount int) {
	fetches := finished.owner
	if finished.isRead = finished.Offset+int64(byteCount) >= finished.extent.getEnd(); finished.isRead {
		finished.priorCount = finished.table.store.files.recentFetches.addFetch(finished.table.Number, finished.extent)
	}
	fetches.hasFailed = fetches.hasFailed || !finished.isRead
	if fetches.runningCount--; fetches.runningCount == 0 {
		fetches.onFetched()
	}
}

// FetchBatch starts the fetches of several reads of one Store with one system call.
type FetchBatch struct {
	unstarted []*fetch
}

// AddFetches takes the unstarted extents of fetches, which has some. onFetched runs on the loop once all have been read or have failed.
func (batch *FetchBatch) AddFetches(fetches *Fetches, onFetched func()) {
	batch.unstarted = append(batch.unstarted, fetches.extents[fetches.startedCount:]...)
	fetches.runningCount, fetches.startedCount, fetches.onFetched = len(fetches.extents)-fetches.startedCount, len(fetches.extents), onFetched
}

// IsEmpty reports whether the batch has no extent.
func (batch FetchBatch) IsEmpty() bool { return len(batch.unstarted) == 0 }

// StartReads usually takes microseconds, but may block. It opens no file, because a table may have been removed since its attempt.
// post is env.Loop.Post.
func (batch FetchBatch) StartReads(post func(callback func())) {
	var queue env.DirectReadQueue
	reads := make([]*env.DirectRead, 0, len(batch.unstarted))
	for _, next := range batch.unstarted {
		next.Offset, next.Done = next.extent.offset/env.DirectBlockBytes*env.DirectBlockBytes, next.finishRead
		blockCount := (next.extent.getEnd() - next.Offset + env.DirectBlockBytes - 1) / env.DirectBlockBytes
		next.buffer = fetchBuffers.Get(int(blockCount) * env.DirectBlockBytes)
		next.Buffer = *next.buffer
		files := &next.table.store.files
		file := files.acquireForDirectRead(next.table.Number)
		if file == nil {
			post(func() { next.finishRead(0) })
			continue
		}
		defer files.releaseFile(file)
		queue, reads = file.directReader.PrepareRead(&next.DirectRead), append(reads, &next.DirectRead)
	}
	if queue != nil {
		queue.StartReads(reads)
	}
}
