package lsm

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// runCursor moves one table.Cursor of a merger through the tables of a run.
type runCursor struct {
	cursor *table.Cursor
	// file is the cursor's, once it is open.
	file *tableFile
	// unread holds the tables after the cursor's, or before it in a reverse scan.
	unread []liveTable
	// tableStart is liveTable.getMergedEnd of the cursor's table.
	tableStart []byte
	isWitness  bool
}

// runSelection is what the runCursors of one merger share.
type runSelection struct {
	span     keyspan.Span
	mode     table.Mode
	readMode ReadMode
	filter   *table.ScanFilter
	// The cursors omit the versions at or below since, and witnesses also those at or below witnessedSince.
	// A scan omits the tables above timestamp.
	since, witnessedSince, timestamp hlc.Timestamp
}

// addRuns adds a runCursor for each run of tables that overlaps span.
func (merger *merger) addRuns(tables []liveTable, span keyspan.Span, isWitness bool) {
	for run := range listRuns(tables) {
		if run = clipRun(run, span); len(run) > 0 {
			merger.runs = append(merger.runs, runCursor{unread: run, isWitness: isWitness})
		}
	}
}

// openNextTable returns false if the run has no further table that the merge needs.
func (merger *merger) openNextTable(run *runCursor) bool {
	selection := &merger.selection
	for len(run.unread) > 0 {
		var live *liveTable
		if last := len(run.unread) - 1; merger.isReverse {
			live, run.unread = &run.unread[last], run.unread[:last]
		} else {
			live, run.unread = &run.unread[0], run.unread[1:]
		}
		source := live.file.Table
		if selection.mode != table.ModeBulk && source.MinTimestamp > selection.timestamp || tombstone.CoversVersion(merger.uniformCutoff, source.MaxTimestamp) {
			continue
		}
		if run.file != nil {
			run.cursor.Close()
		}
		run.file, run.tableStart = live.file, live.getMergedEnd()
		run.cursor.Open(source, run.clipSpan(selection.span), selection.mode)
		run.cursor.SetFilter(selection.filter)
		run.cursor.SetReadMode(selection.readMode)
		run.cursor.SkipThrough(selection.since)
		if run.isWitness {
			run.cursor.SkipThrough(selection.witnessedSince)
		}
		return true
	}
	return false
}

// skipUnusedWitness reports whether the first entry is a witness's, and below the next key of every other table. It then shadows
// nothing, hidden or not, and the witness skips towards that key.
func (merger *merger) skipUnusedWitness() bool {
	first := &merger.sources[0]
	if !first.run.isWitness {
		return false
	}
	index := slices.IndexFunc(merger.sources, func(source mergeSource) bool { return !source.run.isWitness })
	if index < 0 {
		merger.sources = merger.sources[:1]
		first.run.unread = nil
		first.run.cursor.SkipBelow(first.run.file.Span.End)
		return true
	}
	key := merger.sources[index].entry.Key
	if bytes.Equal(first.entry.Key, key) {
		return false
	}
	first.run.cursor.SkipBelow(key)
	return true
}

// clipSpan returns the part of span in which the cursor's table may be read.
func (run *runCursor) clipSpan(span keyspan.Span) keyspan.Span {
	if run.tableStart == nil {
		return span
	}
	return span.Intersect(keyspan.Span{Start: run.tableStart})
}
