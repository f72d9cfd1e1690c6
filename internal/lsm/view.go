package lsm

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// View reads a tree. It shows every write that preceded AcquireView, and may show later ones.
// It is safe for concurrent use.
type View struct {
	*version
	// buffers ends with the one that is being written.
	buffers    []*writeBuffer
	tombstones *tombstone.Index
}

// Release lets the view's tables be removed. Call it once for each AcquireView. It does no I/O.
func (view *View) Release() { view.releaseVersion() }

// GetSpan returns the keys that the view can read.
func (view *View) GetSpan() keyspan.Span { return view.span }

// GetGCThreshold returns the lowest timestamp at which the view can be read.
func (view *View) GetGCThreshold() hlc.Timestamp { return view.gcThreshold }

func (view *View) openMerger(span keyspan.Span, readTimestamp hlc.Timestamp, mode table.Mode) *merger {
	return openMerger(&mergeInput{view.buffers, view.tables, view.tombstones, span.Intersect(view.span), readTimestamp, mode})
}

// Get returns a copy of the value that key has at readTimestamp, and the version's timestamp.
func (view *View) Get(key []byte, readTimestamp hlc.Timestamp) (value []byte, timestamp hlc.Timestamp, found bool, err error) {
	merger := view.openMerger(keyspan.FromKey(key), readTimestamp, table.ModeGet)
	entry := merger.nextEntry()
	for entry != nil && entry.Timestamp > readTimestamp {
		entry = merger.nextEntry()
	}
	if entry != nil && !entry.IsDelete {
		value, timestamp, found = bytes.Clone(entry.Value), entry.Timestamp, true
	}
	return value, timestamp, found, merger.close()
}

// Scan calls visit for each row that span has at readTimestamp, in key order or its reverse,
// until visit returns false. The key and value are valid only during the call.
func (view *View) Scan(span keyspan.Span, readTimestamp hlc.Timestamp, reverse bool, visit func(key, value []byte, timestamp hlc.Timestamp) bool) error {
	if reverse {
		merger := view.openMerger(span, readTimestamp, table.ModeReverse)
		merger.scanReverse(readTimestamp, visit)
		return merger.close()
	}
	merger := view.openMerger(span, readTimestamp, table.ModeForward)
	merger.scanForward(readTimestamp, visit)
	return merger.close()
}

func (merger *merger) scanForward(readTimestamp hlc.Timestamp, visit func(key, value []byte, timestamp hlc.Timestamp) bool) {
	var key []byte
	hasKey := false
	for entry := merger.nextEntry(); entry != nil; entry = merger.nextEntry() {
		if entry.Timestamp > readTimestamp || (hasKey && bytes.Equal(entry.Key, key)) {
			continue
		}
		key, hasKey = entry.Key, true
		if !entry.IsDelete && !visit(entry.Key, entry.Value, entry.Timestamp) {
			return
		}
	}
}

// scanReverse meets a key's versions oldest first, so it knows the row only at the next key.
func (merger *merger) scanReverse(readTimestamp hlc.Timestamp, visit func(key, value []byte, timestamp hlc.Timestamp) bool) {
	var key, value []byte
	var timestamp hlc.Timestamp
	hasRow := false
	for entry := merger.nextEntry(); entry != nil; entry = merger.nextEntry() {
		if entry.Timestamp > readTimestamp {
			continue
		}
		if hasRow && !bytes.Equal(entry.Key, key) && !visit(key, value, timestamp) {
			return
		}
		key, value, timestamp, hasRow = entry.Key, entry.Value, entry.Timestamp, !entry.IsDelete
	}
	if hasRow && merger.err == nil {
		visit(key, value, timestamp)
	}
}
