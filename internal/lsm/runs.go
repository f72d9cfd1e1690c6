package lsm

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// A sorted run is a sequence of tables with disjoint, ascending spans, so all its versions of one key are in one table.
// A list of tables is ordered by run ID, and then by key. Any subsequence of such a list is one too. See journal/bounded-tables.md.
const (
	defaultMaxTableBytes = 64 << 20
	// The space for compactions holds tablesPerCompactionSpace tables, unless they would be smaller than minLimitedTableBytes.
	tablesPerCompactionSpace, minLimitedTableBytes = 24, 256 << 10
)

// EnableBoundedTables makes later tables observe Options.MaxTableBytes. It follows the gate version.BoundedTables.
func (engine *Engine) EnableBoundedTables() { engine.boundsTables.Store(true) }

// SetCompactionSpace limits later tables to a size at which compactions proceed within byteCount of free space.
func (engine *Engine) SetCompactionSpace(byteCount int64) {
	engine.compactionSpaceBytes.Store(byteCount)
}

// getMaxTableBytes returns math.MaxInt64 until EnableBoundedTables.
func (engine *Engine) getMaxTableBytes() int64 {
	if !engine.boundsTables.Load() {
		return math.MaxInt64
	}
	spaceBytes := cmp.Or(engine.compactionSpaceBytes.Load(), math.MaxInt64)
	return min(engine.options.MaxTableBytes, max(spaceBytes/tablesPerCompactionSpace, minLimitedTableBytes))
}

// cutFirstRun divides tables, which is not empty, after its first run.
func cutFirstRun(tables []liveTable) (run, rest []liveTable) {
	runID, length := tables[0].runID, 1
	if len(tables) > 1 && tables[1].runID == runID {
		length = sort.Search(len(tables), func(index int) bool { return tables[index].runID > runID })
	}
	return tables[:length], tables[length:]
}

// cutLastRun divides tables, which is not empty, before its last run.
func cutLastRun(tables []liveTable) (rest, run []liveTable) {
	start := len(tables) - 1
	if runID := tables[start].runID; start > 0 && tables[start-1].runID == runID {
		start = sort.Search(start, func(index int) bool { return tables[index].runID == runID })
	}
	return tables[:start], tables[start:]
}

// listRuns yields the runs of tables, the oldest first.
func listRuns(tables []liveTable) iter.Seq[[]liveTable] {
	return func(yield func([]liveTable) bool) {
		for run, rest := []liveTable(nil), tables; len(rest) > 0; {
			if run, rest = cutFirstRun(rest); !yield(run) {
				return
			}
		}
	}
}

// findInRun returns the index of the first table of run that ends after key, or len(run).
func findInRun(run []liveTable, key []byte) int {
	return sort.Search(len(run), func(index int) bool { return run[index].span.EndsAfter(key) })
}

// clipRun returns the tables of run that overlap span, which is not empty.
func clipRun(run []liveTable, span keyspan.Span) []liveTable {
	run = run[findInRun(run, span.Start):]
	if len(run) > 1 && !span.EndsAfter(run[1].span.Start) { // Most reads end in their first table.
		run = run[:1]
	}
	return run[:sort.Search(len(run), func(index int) bool { return !span.EndsAfter(run[index].span.Start) })]
}

// listOverlapping returns a new list of the tables that overlap span, which is not empty.
func listOverlapping(tables []liveTable, span keyspan.Span) (overlapping []liveTable) {
	for run := range listRuns(tables) {
		overlapping = append(overlapping, clipRun(run, span)...)
	}
	return overlapping
}

// filterTables returns a new list of the tables for which isKept is true.
func filterTables(tables []liveTable, isKept func(liveTable) bool) []liveTable {
	return slices.DeleteFunc(slices.Clone(tables), func(live liveTable) bool { return !isKept(live) })
}

// partitionTables returns the tables whose files members has, and the others.
func partitionTables(tables, members []liveTable) (included, excluded []liveTable) {
	isMember := make(map[*tableFile]bool, len(members))
	for _, live := range members {
		isMember[live.file] = true
	}
	for _, live := range tables {
		if isMember[live.file] {
			included = append(included, live)
		} else {
			excluded = append(excluded, live)
		}
	}
	return included, excluded
}

// selectWholeRuns returns the runs of tables that have one of members.
func selectWholeRuns(tables, members []liveTable) []liveTable {
	isSelected := map[uint64]bool{}
	for _, live := range members {
		isSelected[live.runID] = true
	}
	return filterTables(tables, func(live liveTable) bool { return isSelected[live.runID] })
}

// getHull returns the narrowest span that contains those of tables, which is not empty.
func getHull(tables []liveTable) keyspan.Span {
	hull := tables[0].span
	for _, live := range tables[1:] {
		if bytes.Compare(live.span.Start, hull.Start) < 0 {
			hull.Start = live.span.Start
		}
		if bytes.Compare(live.span.End, hull.End) > 0 {
			hull.End = live.span.End
		}
	}
	return hull
}

func sumSpanBytes(tables []liveTable) (byteCount int64) {
	for index := range tables {
		byteCount += tables[index].spanBytes
	}
	return byteCount
}

func sumLiveBytes(tables []liveTable) (byteCount int64) {
	for index := range tables {
		byteCount += tables[index].file.FileBytes - tables[index].garbageBytes
	}
	return byteCount
}

func sumFileBytes(tables []liveTable) (byteCount int64) {
	for index := range tables {
		byteCount += tables[index].file.FileBytes
	}
	return byteCount
}

func compareStarts(left, right liveTable) int {
	return bytes.Compare(left.span.Start, right.span.Start)
}

// sortTables restores the order of a list.
func sortTables(tables []liveTable) {
	slices.SortFunc(tables, func(left, right liveTable) int {
		return cmp.Or(cmp.Compare(left.runID, right.runID), compareStarts(left, right))
	})
}

// checkRuns fails if tables is out of order, or if two tables of one run overlap.
func checkRuns(tables []liveTable) error {
	for index := 1; index < len(tables); index++ {
		previous, live := &tables[index-1], &tables[index]
		if previous.runID > live.runID || previous.runID == live.runID && previous.span.EndsAfter(live.span.Start) {
			return fmt.Errorf("table %d of run %d cannot follow table %d of run %d", live.file.number, live.runID, previous.file.number, previous.runID)
		}
	}
	return nil
}
