package lsm

import (
	"bytes"
	"sort"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const maxSummaryRowCount, maxSummaryBytes = 128, 32 << 10

// spanSummary is a copy of the few rows that a span had at one timestamp. For a later read it replaces
// every version at or below that timestamp, in any table or buffer. It is immutable once it is published.
type spanSummary struct {
	span      keyspan.Span
	timestamp hlc.Timestamp
	// The summary lacks the rows at or below writtenAfter, so it serves only the scans that omit them too.
	writtenAfter hlc.Timestamp
	// rows may extend beyond span.
	rows *summaryRows
	// ancestorCount is the length of the chain of summaries that this one replaced.
	ancestorCount uint
}

// summaryRows holds records, in key order once the summary is published. Each has the form of a version that
// was loaded at the summary's timestamp, because no tombstone up to that timestamp hides it.
type summaryRows struct {
	records []byte
	offsets []int32
	vector  atomic.Pointer[tombstone.DeletionVector]
	// lastUse is a value of summarySet.publishedCount.
	lastUse atomic.Int64
}

func (rows *summaryRows) GetVersionCount() int { return len(rows.offsets) }

func (rows *summaryRows) GetVersion(position int) (key []byte, origin, commit hlc.Timestamp) {
	return table.GetRecordVersion(rows.records[rows.offsets[position]:])
}

// findKey returns the position of the first row at or above key.
func (rows *summaryRows) findKey(key []byte) int {
	return sort.Search(len(rows.offsets), func(position int) bool {
		return bytes.Compare(table.GetRecordKey(rows.records[rows.offsets[position]:]), key) >= 0
	})
}

// addRow returns false if the row does not fit.
func (rows *summaryRows) addRow(row *table.Entry) bool {
	size := row.GetRecordSize()
	if len(rows.offsets) == maxSummaryRowCount || len(rows.records)+size > maxSummaryBytes {
		return false
	}
	if rows.records == nil {
		rows.records, rows.offsets = make([]byte, 0, min(scanBatchSize*size, maxSummaryBytes)), make([]int32, 0, scanBatchSize)
	}
	rows.offsets, rows.records = append(rows.offsets, int32(len(rows.records))), row.AppendRecord(rows.records)
	return true
}

func (summary *spanSummary) getMemoryBytes() int {
	const overheadBytes = 256
	return overheadBytes + len(summary.span.Start) + len(summary.span.End) + cap(summary.rows.records) + 12*cap(summary.rows.offsets)
}

// summaryCursor yields the rows of a summary that pass a filter.
type summaryCursor struct {
	rows          *summaryRows
	hiddenFrom    []hlc.Timestamp
	readTimestamp hlc.Timestamp
	low, high     int
	isReverse     bool
	entry         table.Entry
}

func (cursor *summaryCursor) open(rows *summaryRows, span keyspan.Span, isReverse bool, filter *table.ScanFilter) {
	*cursor = summaryCursor{rows: rows, readTimestamp: filter.ReadTimestamp, isReverse: isReverse}
	cursor.SeekSpan(span)
	if cursor.low < cursor.high && filter.MayHide(1) {
		previous := rows.vector.Load()
		vector := filter.Tombstones.UpdateVector(previous, rows)
		if cursor.hiddenFrom = vector.HiddenFrom; vector != previous {
			rows.vector.Store(vector)
		}
	}
}

// SeekSpan moves the cursor to the first row of span.
func (cursor *summaryCursor) SeekSpan(span keyspan.Span) {
	if cursor.low, cursor.high = cursor.rows.findKey(span.Start), len(cursor.rows.offsets); !span.IsUnbounded() {
		cursor.high = cursor.rows.findKey(span.End)
	}
}

// EnableVectors does nothing, because the cursor always uses its vector.
func (*summaryCursor) EnableVectors() {}

// Next returns nil after the last row.
func (cursor *summaryCursor) Next() *table.Entry {
	for cursor.low < cursor.high {
		position := cursor.low
		if cursor.isReverse {
			cursor.high--
			position = cursor.high
		} else {
			cursor.low++
		}
		if cursor.hiddenFrom == nil || !tombstone.IsHiddenAt(cursor.hiddenFrom[position], cursor.readTimestamp) {
			cursor.entry.DecodeRecord(cursor.rows.records[cursor.rows.offsets[position]:])
			return &cursor.entry
		}
	}
	return nil
}

// SkipHidden does nothing, because Next yields no hidden row.
func (*summaryCursor) SkipHidden(keyspan.Span, hlc.Timestamp) {}

// GetError returns nil, because reading memory cannot fail.
func (*summaryCursor) GetError() error { return nil }

// Close drops the cursor's references.
func (cursor *summaryCursor) Close() { *cursor = summaryCursor{} }
