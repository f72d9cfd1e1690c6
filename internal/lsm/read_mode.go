package lsm

import "github.com/wilvane/tidemark/internal/table"

// ReadMode says what a read may wait for.
type ReadMode = table.ReadMode

// Fetches lets a read that must not block use the disk.
type Fetches = table.Fetches

// FetchQueue starts the Fetches of all reads.
type FetchQueue = table.FetchQueue

// In ReadNonBlocking and ReadCached, a scan also fails instead of skipping many versions.
var (
	ReadBlocking    = table.ReadBlocking
	ReadNonBlocking = table.ReadNonBlocking
	ReadCached      = table.ReadCached
)

// ErrWouldBlock matches the error of a read that its ReadMode does not permit. The read may have visited some rows.
var ErrWouldBlock = table.ErrWouldBlock

// WithReadMode returns a view whose gets and scans use mode. It is valid until view is released.
func (view *View) WithReadMode(mode ReadMode) (View, error) {
	for _, buffer := range view.buffers {
		if mode.IsCached() && !buffer.isIndexReady() {
			return View{}, ErrWouldBlock
		}
	}
	restricted := *view
	restricted.readMode = mode
	return restricted, nil
}

// isIndexReady reports whether lockIndex would return at once.
func (buffer *writeBuffer) isIndexReady() bool {
	if !buffer.indexMutex.TryLock() {
		return false
	}
	defer buffer.indexMutex.Unlock()
	buffer.appendMutex.Lock()
	defer buffer.appendMutex.Unlock()
	return len(buffer.references)-buffer.index.recordCount <= maxIndexingLag
}
