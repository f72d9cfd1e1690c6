package lsm

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// scrubEntryBytes is added to each entry's size, so that maxBytes also bounds the time for small entries.
const scrubEntryBytes = 32

// ScrubPosition is the progress of one pass over a tree's tables. The zero value is its start.
// The pass runs from the newest table to the oldest, so that flushes cannot prolong it.
type ScrubPosition struct {
	// The pass has read the tables from number on, except for the keys from nextKey on if that is set.
	number  table.Number
	nextKey []byte
}

func (position ScrubPosition) findTable(tables []liveTable) (next *table.Table) {
	for _, live := range tables {
		number := live.file.Number
		isUnread := position.number == 0 || number < position.number || number == position.number && position.nextKey != nil
		if isUnread && (next == nil || number > next.Number) {
			next = live.file.Table
		}
	}
	return next
}

// ScrubTable verifies the checksums of about maxBytes of entries from one table's file, and advances
// position. It returns their estimated size in the file. isDone is set if no table was left.
func (view *View) ScrubTable(position *ScrubPosition, maxBytes int) (storedBytes int64, isDone bool, err error) {
	source := position.findTable(view.tables)
	if source == nil {
		return 0, true, nil
	}
	span := view.span
	if source.Number == position.number {
		span = span.Intersect(keyspan.Span{Start: position.nextKey})
	} else if err := source.VerifyMetadata(); err != nil {
		return 0, false, err
	}
	entryCount, nextKey, err := scrubEntries(source, span, maxBytes)
	*position = ScrubPosition{source.Number, nextKey}
	return int64(float64(source.FileBytes) * float64(entryCount) / float64(source.EntryCount)), false, err
}

// scrubEntries reads about maxBytes of span from the file of source. nextKey starts the unread part, and is nil if there is none.
func scrubEntries(source *table.Table, span keyspan.Span, maxBytes int) (entryCount int, nextKey []byte, _ error) {
	var cursor table.Cursor
	cursor.Open(source, span, table.ModeBulk)
	defer cursor.Close()
	readBytes := 0
	for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
		// The next call repeats this key's versions, so it must start above span.Start.
		if readBytes >= maxBytes && bytes.Compare(entry.Key, span.Start) > 0 {
			nextKey = bytes.Clone(entry.Key)
			break
		}
		entryCount++
		readBytes += len(entry.Key) + len(entry.Value) + scrubEntryBytes
	}
	return entryCount, nextKey, cursor.GetError()
}

// VerifyBlocks reads span from the file of each table, whatever the caches hold, up to about maxBytes of each.
// resumeKey starts the unverified part of span, and is nil if there is none.
func (view *View) VerifyBlocks(span keyspan.Span, maxBytes int) (resumeKey []byte, _ error) {
	for _, live := range view.tables {
		if !live.file.Span.Overlaps(span) {
			continue
		}
		_, nextKey, err := scrubEntries(live.file.Table, span, maxBytes)
		if err != nil {
			return nil, err
		}
		if nextKey != nil {
			span.End, resumeKey = nextKey, nextKey
		}
	}
	return resumeKey, nil
}

// VerifyPaths checks that the file of each table is still in the directory, with intact metadata.
func (view *View) VerifyPaths() error {
	for _, live := range view.tables {
		if err := live.file.VerifyMetadata(); err != nil {
			return err
		}
	}
	return nil
}
