package lsm

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// historyEntryBytes is what an entry costs a page of ScanHistory, besides its key and value.
const historyEntryBytes = 64

// HistoryQuery selects the versions in Span that a read at some timestamp from Start to ReadTimestamp returns.
type HistoryQuery struct {
	Span                 keyspan.Span
	Start, ReadTimestamp hlc.Timestamp
	// If OlderThan is not zero, the versions of the key Span.Start that committed at or above it are left out.
	OlderThan hlc.Timestamp
	// A page ends once it has read MaxBytes, which is positive.
	MaxBytes int
}

// HistoricalVersion is a put. If a read at the query's ReadTimestamp does not return it, exactly one of
// DeletedTimestamp and OverwrittenTimestamp says since when.
type HistoricalVersion struct {
	Key, Value []byte
	// Timestamp is the origin.
	Timestamp, DeletedTimestamp, OverwrittenTimestamp hlc.Timestamp
	// LoadedTimestamp is the commit timestamp of a version that was loaded after the query's Start, or zero.
	LoadedTimestamp hlc.Timestamp
}

// historyPage is the state of one ScanHistory.
type historyPage struct {
	HistoryQuery
	view     *View
	versions []HistoricalVersion
	// last is the last entry that was added, without its value.
	last      table.Entry
	readBytes int
}

// ScanHistory returns the first versions of query, by key and then newest first, and the query for the rest, or nil.
// The view must be readable at query.Start.
func (view *View) ScanHistory(query HistoryQuery) (_ []HistoricalVersion, remaining *HistoryQuery, err error) {
	page := &historyPage{HistoryQuery: query, view: view}
	if query.OlderThan != 0 {
		remaining, err = page.readFirstKey()
	} else {
		remaining, err = page.readSpan()
	}
	return page.versions, remaining, err
}

func (page *historyPage) readSpan() (remaining *HistoryQuery, _ error) {
	// No key is empty. Only a flush may read a buffer without any bound.
	span := page.Span.Intersect(page.view.span).Intersect(keyspan.Span{Start: []byte{0}})
	merger := openMerger(&mergeInput{buffers: page.view.buffers, tables: page.view.tables, span: span, mode: table.ModeBulk})
	for entry := merger.nextEntry(); entry != nil; entry = merger.nextEntry() {
		if page.readBytes >= page.MaxBytes {
			remaining = page.makeRemainder(bytes.Equal(entry.Key, page.last.Key))
			break
		}
		page.addEntry(entry)
	}
	return remaining, merger.close()
}

// readFirstKey continues the key in which the previous page ended, without reading its newer versions again.
func (page *historyPage) readFirstKey() (*HistoryQuery, error) {
	key := page.Span.Start
	page.last = table.Entry{Key: key, Timestamp: page.ReadTimestamp + 1}
	for timestamp := min(page.OlderThan, page.ReadTimestamp); page.last.Timestamp > page.Start; timestamp = page.last.Timestamp - 1 {
		if page.readBytes >= page.MaxBytes && page.last.Timestamp < page.OlderThan {
			return page.makeRemainder(true), nil
		}
		entry, err := page.view.findVersion(key, timestamp)
		if err != nil || entry.Timestamp == 0 {
			return page.makeRemainder(false), err
		}
		if page.addEntry(&entry); entry.Timestamp == page.OlderThan {
			page.versions = nil // It was read only because it ends the next older version.
		}
	}
	return page.makeRemainder(false), nil
}

func (page *historyPage) makeRemainder(isWithinKey bool) *HistoryQuery {
	remaining := page.HistoryQuery
	if remaining.Span.Start, remaining.OlderThan = page.last.Key, page.last.Timestamp; !isWithinKey || page.last.Timestamp <= page.Start {
		remaining.Span.Start, remaining.OlderThan = keyspan.GetSuccessor(page.last.Key), 0
	}
	if remaining.Span.IsEmpty() {
		return nil
	}
	return &remaining
}

// addEntry takes every stored entry in order, hidden ones included.
func (page *historyPage) addEntry(entry *table.Entry) {
	page.readBytes += len(entry.Key) + len(entry.Value) + historyEntryBytes
	newer := page.last
	if !bytes.Equal(entry.Key, newer.Key) {
		newer = table.Entry{Key: bytes.Clone(entry.Key), Timestamp: hlc.MaxTimestamp}
	} else if entry.Timestamp == newer.Timestamp { // It has lost a tie.
		return
	}
	page.last = table.Entry{Key: newer.Key, Timestamp: entry.Timestamp, IsDelete: entry.IsDelete}
	if entry.IsDelete || entry.Timestamp > page.ReadTimestamp || newer.Timestamp <= page.Start {
		return
	}
	version := HistoricalVersion{Key: newer.Key, Timestamp: entry.GetOrigin()}
	if entry.IsLoaded() && entry.Timestamp > page.Start {
		version.LoadedTimestamp = entry.Timestamp
	}
	commit := page.view.tombstones.FindHidingCommit(entry.Key, entry.GetOrigin(), entry.Timestamp, min(newer.Timestamp, page.ReadTimestamp))
	switch {
	case commit != 0:
		if commit <= page.Start {
			return
		}
		version.DeletedTimestamp = commit
	case newer.Timestamp > page.ReadTimestamp:
	case newer.IsDelete:
		version.DeletedTimestamp = newer.Timestamp
	default:
		version.OverwrittenTimestamp = newer.Timestamp
	}
	version.Value = bytes.Clone(entry.Value)
	page.versions = append(page.versions, version)
}
