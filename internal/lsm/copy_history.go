package lsm

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// isReadable takes an entry that is no garbage at gcThreshold. It is false for a point delete that only a load job keeps.
func isReadable(entry *table.Entry, gcThreshold hlc.Timestamp) bool {
	return !entry.IsDelete || entry.Timestamp > gcThreshold
}

// HasReadableVersion reports whether a read at or above gcThreshold can find one of the chunk's versions.
func (chunk CopyChunk) HasReadableVersion(gcThreshold hlc.Timestamp) bool {
	for records := chunk.Records; len(records) > 0; {
		var entry table.Entry
		size := entry.DecodeRecord(records)
		if size == 0 || isReadable(&entry, gcThreshold) {
			return true
		}
		records = records[size:]
	}
	return false
}

// FindHistoryStart returns the lowest key in span with a version that a read from gcThreshold to timestamp can find.
// It returns nil if the keys and values of all such versions have at most maxBytes.
func (view *View) FindHistoryStart(span keyspan.Span, gcThreshold, timestamp hlc.Timestamp, maxBytes int) (firstKey []byte, _ error) {
	filter := openGarbageFilter(mergeInput{
		buffers: view.buffers, tables: view.tables, tombstones: view.tombstones, timestamp: gcThreshold, span: view.span.Intersect(span),
	}, gcThreshold, nil)
	for entry := filter.nextEntry(); entry != nil; entry = filter.nextEntry() {
		if entry.Timestamp > timestamp || !isReadable(entry, gcThreshold) {
			continue
		}
		if firstKey == nil {
			firstKey = bytes.Clone(entry.Key)
		}
		if maxBytes -= len(entry.Key) + len(entry.Value); maxBytes < 0 {
			return firstKey, filter.close()
		}
	}
	return nil, filter.close()
}
