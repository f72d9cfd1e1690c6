package lsm

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
)

const (
	// maxSteppedVersionCount is how many versions of one key a scan reads before it seeks past them.
	maxSteppedVersionCount = 64
	// workPerRow is the work that a row accounts for, without its value.
	workPerRow = 2
)

// RowVisitor receives a row of a scan with its origin, and returns false to end the scan. The key and value are valid only during the call.
type RowVisitor = func(key, value []byte, timestamp hlc.Timestamp) bool

// stopReason says why visitRows returned.
type stopReason uint8

const (
	stopAtEnd          stopReason = iota // Also after an error.
	stopByVisitor                        // The visitor returned false.
	stopAtVersionLimit                   // A key has more than maxSteppedVersionCount versions.
	stopAtWorkLimit
)

// rowSelection says which of the keys' newest versions are visited.
type rowSelection struct {
	// Those with an origin at or below writtenAfter are omitted.
	writtenAfter hlc.Timestamp
	// If includesDeletes is set, a point delete is visited with a nil value.
	includesDeletes bool
}

// visitRows visits each row once it has met all versions of its key. At a limit, it returns
// the first key that it has not visited, and for stopByVisitor the last one that it has.
func (merger *merger) visitRows(selection rowSelection, workLimit int, visit RowVisitor) (key []byte, _ stopReason) {
	var origin hlc.Timestamp // That of the key's newest version so far, or zero.
	var value []byte
	filter, hasRow, versionCount := &merger.filter, false, 0
	for {
		entry := merger.nextEntry()
		if entry == nil || versionCount == 0 || !bytes.Equal(entry.Key, key) {
			if hasRow && merger.err == nil {
				filter.ExcessWork = max(0, filter.ExcessWork-workPerRow-len(value)/table.BytesPerWork)
				filter.RowCount++
				if !visit(key, value, origin) {
					return key, stopByVisitor
				}
			}
			if entry == nil {
				return nil, stopAtEnd
			}
			key, origin, hasRow, versionCount = entry.Key, 0, false, 0
		}
		if filter.ExcessWork++; filter.ExcessWork > workLimit {
			return key, stopAtWorkLimit
		}
		if versionCount++; versionCount > maxSteppedVersionCount {
			return key, stopAtVersionLimit
		}
		// Forward, the newest version comes first. In reverse it comes last.
		if (origin == 0 || merger.isReverse) && !entry.IsPlaceholder() {
			value, origin = entry.Value, entry.GetOrigin()
			hasRow = !entry.IsDelete && origin > selection.writtenAfter
			if entry.IsDelete && selection.includesDeletes {
				value, hasRow = nil, true
			}
		}
	}
}
