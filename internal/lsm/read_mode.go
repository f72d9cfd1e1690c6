package lsm

import "github.com/wilvane/tidemark/internal/table"

// ReadMode says what a read may wait for.
type ReadMode = table.ReadMode

// In ReadNonBlocking and ReadCached, a scan also fails instead of skipping many versions.
const (
	ReadBlocking    = table.ReadBlocking
	ReadNonBlocking = table.ReadNonBlocking
	ReadCached      = table.ReadCached
)

// ErrWouldBlock matches the error of a read that its ReadMode does not permit. The read may have visited some rows.
var ErrWouldBlock = table.ErrWouldBlock

// WithReadMode returns a view whose gets and scans use mode. It is valid until view is released.
func (view *View) WithReadMode(mode ReadMode) (*View, error) {
	if mode == ReadBlocking {
		return view, nil
	}
	for _, buffer := range view.buffers {
		if mode == ReadCached && !buffer.isIndexReady() {
			return nil, ErrWouldBlock
		}
	}
	return &view.restricted[mode-ReadNonBlocking], nil
}

// deriveRestrictedViews completes a view before it is shared.
func (view *View) deriveRestrictedViews() {
	view.restricted = nil
	restricted := &[2]View{*view, *view}
	restricted[0].readMode, restricted[1].readMode = ReadNonBlocking, ReadCached
	view.restricted = restricted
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
