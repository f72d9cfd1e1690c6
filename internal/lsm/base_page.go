package lsm

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/table"
)

// VisitBasePage visits what a backup's base has of the first keys of query: by key and newest first, the rows that are visible
// at query.Start and the later versions, and then the later range deletes. It ignores query.OlderThan, and returns those keys.
// They end with query.Span or at a key that the next page has, never at a deleted one, so a page can exceed query.MaxBytes by
// the deleted rows that follow it. visit must not retain its argument.
func (view *View) VisitBasePage(query HistoryQuery, visit func(*rowblock.Record)) (covered keyspan.Span, _ error) {
	covered = query.Span
	span := covered.Intersect(keyspan.Span{Start: []byte{0}}) // Only a flush may read a buffer without any bound.
	merger := openMerger(&mergeInput{buffers: view.buffers, tables: view.tables, span: span, mode: table.ModeBulk})
	firstRead := view.tombstones.NewCursor(query.Start)
	var key []byte
	var record rowblock.Record
	var newerTimestamp hlc.Timestamp
	isFull := false
	for entry, readBytes := merger.nextEntry(), 0; entry != nil; entry = merger.nextEntry() {
		if !bytes.Equal(entry.Key, key) {
			key, newerTimestamp, isFull = append(key[:0], entry.Key...), query.ReadTimestamp+1, readBytes >= query.MaxBytes
		}
		readBytes += len(entry.Key) + len(entry.Value)
		if entry.Timestamp >= newerTimestamp || newerTimestamp <= query.Start {
			continue
		}
		newerTimestamp = entry.Timestamp
		if entry.Timestamp > query.Start || !entry.IsDelete && !firstRead.IsHidden(key, entry.GetOrigin(), entry.Timestamp) {
			if isFull {
				covered.End = key
				break
			}
			record = rowblock.Record{Key: key, Value: entry.Value, Origin: entry.GetOrigin(), Commit: entry.Timestamp}
			if entry.IsDelete {
				record.Kind = rowblock.Delete
			}
			visit(&record)
		}
	}
	if query.Start < query.ReadTimestamp {
		for _, later := range view.tombstones.ListOverlapping(covered, query.Start, query.ReadTimestamp) {
			visit(rowblock.MakeRangeDelete(later))
		}
	}
	return covered, merger.close()
}
