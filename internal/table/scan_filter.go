package table

import (
	"github.com/wilvane/tidemark/internal/hlc"
)

// ScanFilter is shared by the cursors of one scan. They omit the versions above ReadTimestamp.
//
// A cursor that has omitted a leaf yields a placeholder. So no cursor runs far ahead of the others, and
// the scan can end at any placeholder's key.
type ScanFilter struct {
	// ReadTimestamp is below hlc.MaxTimestamp.
	ReadTimestamp hlc.Timestamp
	// ExcessWork estimates the work that the scan's rows do not account for, in steps of a merge.
	ExcessWork int
	// LoadingWork is what uncached blocks have added to ExcessWork.
	LoadingWork int
	// RowCount is the number of rows that the scan has visited.
	RowCount int
}

// These convert the work of cursors to steps of a merge, which take about 100 ns.
const (
	// LeafWork is the cost of a leaf in which a cursor omits records.
	LeafWork = 12
	// BytesPerWork is how many bytes of a block are read from its file in one step.
	BytesPerWork = 1 << 10
	// recordsPerWork is how many records a cursor examines in one step.
	recordsPerWork = 8
)

// MakePlaceholder returns an entry that is no version, and precedes every version of key in the scan's direction.
func MakePlaceholder(key []byte, isReverse bool) Entry {
	if isReverse {
		return Entry{Key: key}
	}
	return Entry{Key: key, Timestamp: hlc.MaxTimestamp}
}

// IsPlaceholder reports whether the entry is a result of MakePlaceholder.
func (entry *Entry) IsPlaceholder() bool {
	return entry.Timestamp == 0 || entry.Timestamp == hlc.MaxTimestamp
}

// SetFilter applies filter to a cursor that was just opened in ModeForward or ModeReverse.
func (cursor *Cursor) SetFilter(filter *ScanFilter) { cursor.filter = filter }

// countOmittedRecord counts the work of a data or index record that the cursor has examined and omits.
func (cursor *Cursor) countOmittedRecord() {
	cursor.omittedCount++
	if cursor.omittedCount%recordsPerWork == 0 && cursor.filter != nil {
		cursor.filter.ExcessWork++
	}
}

// leaveOmittedLeaf returns the placeholder of a leaf that yielded no entry.
func (cursor *Cursor) leaveOmittedLeaf() *Entry {
	cursor.isLeafOmitted = false
	cursor.filter.ExcessWork += LeafWork
	isReverse := cursor.mode == ModeReverse
	cursor.entry = MakePlaceholder(cursor.leaf.getKey(cursor.leaf.getTakenIndex(isReverse)), isReverse)
	return &cursor.entry
}
