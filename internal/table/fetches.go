package table

import (
	"github.com/wilvane/tidemark/internal/bufferpool"
	"github.com/wilvane/tidemark/internal/env"
)

// maxFetchCount bounds the extents of one read, each of which has at most maxResidentReadBytes.
const maxFetchCount = 48

// fetchBuffers has only buffers of its own, whose sizes are powers of two. The Go allocator aligns those to a page.
var fetchBuffers bufferpool.Pool

// Fetches holds the extents that one read needs from the disk. An attempt of the read records those that it lacks, a FetchQueue
// reads them without a thread, and the next attempt finds them. The read pins no table meanwhile. See journal/direct-reads.md.
//
// It belongs to the read, and from FetchQueue.AddFetches until that call's callback to the queue.
type Fetches struct {
	// The first startedCount of extents have been passed to a queue, and runningCount of those are still being read.
	extents                    []*fetch
	startedCount, runningCount int
	// hasFailed leaves further misses to the reads that block, which report errors.
	hasFailed bool
	onFetched func()
	// transientBlocks were decoded from the extents, and are in no cache.
	transientBlocks []*transientBlock
	chargedBytes    int64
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

// HasUnstarted reports whether an attempt has recorded an extent since the last FetchQueue.AddFetches.
func (fetches *Fetches) HasUnstarted() bool { return len(fetches.extents) > fetches.startedCount }

func (fetches *Fetches) sumUnstartedBytes() (byteCount int64) {
	for _, request := range fetches.extents[fetches.startedCount:] {
		byteCount += request.extent.length
	}
	return byteCount
}

// hasStarted accepts nil.
func (fetches *Fetches) hasStarted() bool { return fetches != nil && fetches.startedCount > 0 }

// Release ends the use of fetches, none of which is running, and of the entries that its read's cursors have returned.
func (fetches *Fetches) Release() {
	if len(fetches.extents) == 0 {
		return
	}
	fetches.extents[0].table.store.files.fetchedBytes.Add(-fetches.chargedBytes)
	for _, released := range fetches.extents {
		if released.buffer != nil {
			fetchBuffers.Put(released.buffer)
		}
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
		cache.fetchedBytes.Load() < cache.maxFetchedBytes && extent.length <= maxResidentReadBytes && cache.recentFetches.countFetches(file.number, extent) < maxDirectFetchCount
}

func (fetches *Fetches) recordMiss(table *Table, extent blockHandle) {
	if fetches.findExtent(table, extent) == nil {
		fetches.extents = append(fetches.extents, &fetch{table: table, extent: extent, owner: fetches})
	}
}

func (request *fetch) finishRead(byteCount int) {
	fetches := request.owner
	if request.isRead = byteCount > 0 && request.Offset+int64(byteCount) >= request.extent.getEnd(); request.isRead {
		request.priorCount = request.table.store.files.recentFetches.addFetch(request.table.Number, request.extent)
	}
	fetches.hasFailed = fetches.hasFailed || !request.isRead
	if fetches.runningCount--; fetches.runningCount == 0 {
		fetches.onFetched()
	}
}

func (request *fetch) allocateBuffer() {
	request.Offset, request.Done = request.extent.offset/env.DirectBlockBytes*env.DirectBlockBytes, request.finishRead
	blockCount := (request.extent.getEnd() - request.Offset + env.DirectBlockBytes - 1) / env.DirectBlockBytes
	request.buffer = fetchBuffers.Get(int(blockCount) * env.DirectBlockBytes)
	request.Buffer = *request.buffer
	request.owner.chargeBytes(request.table, cap(request.Buffer))
}

// chargeBytes counts memory that Release frees. It may run concurrently with finishRead.
func (fetches *Fetches) chargeBytes(table *Table, byteCount int) {
	fetches.chargedBytes += int64(byteCount)
	table.store.files.fetchedBytes.Add(int64(byteCount))
}
