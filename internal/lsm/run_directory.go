package lsm

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/prefetch"
	"github.com/wilvane/tidemark/internal/table"
)

// runDirectory finds a key's table in each run of a version. It reads a few adjacent cache lines, whereas a search of the
// tables themselves has two CPU cache misses per step. See journal/direct-reads.md.
type runDirectory struct {
	// runEnds has the index after each run's last table.
	runEnds []int
	// endHeads has, for each table, the head of its span's end after prefix, which all those ends have.
	prefix   []byte
	endHeads []uint64
}

func makeRunDirectory(tables []liveTable) (directory runDirectory) {
	if len(tables) == 0 {
		return directory
	}
	directory.prefix = tables[0].span.End
	for index := range tables {
		directory.prefix = directory.prefix[:table.GetCommonPrefixLength(directory.prefix, tables[index].span.End)]
	}
	for run := range listRuns(tables) {
		for index := range run {
			directory.endHeads = append(directory.endHeads, table.MakeHead(run[index].span.End[len(directory.prefix):]))
		}
		directory.runEnds = append(directory.runEnds, len(directory.endHeads))
	}
	return directory
}

// makeHead is monotonic in key, and equals endHeads for the ends.
func (directory *runDirectory) makeHead(key []byte) uint64 {
	if suffix, hasPrefix := bytes.CutPrefix(key, directory.prefix); hasPrefix {
		return table.MakeHead(suffix)
	} else if bytes.Compare(key, directory.prefix) < 0 {
		return 0
	}
	return ^uint64(0)
}

// addDirectoryRuns is the first addRuns of a merger, for the tables of directory.
func (merger *merger) addDirectoryRuns(directory *runDirectory, tables []liveTable, span keyspan.Span) {
	prefetch.LoadSlice(directory.endHeads)
	startHead, endHead := directory.makeHead(span.Start), directory.makeHead(span.End)
	runStart := 0
	for _, runEnd := range directory.runEnds {
		// The tables before low end before span, and those after high start after it.
		heads := directory.endHeads[runStart:runEnd]
		low, _ := slices.BinarySearch(heads, startHead)
		high := low
		for high < len(heads) && (span.IsUnbounded() || heads[high] <= endHead) {
			high++
		}
		if candidates := tables[runStart+low : min(runStart+high+1, runEnd)]; len(candidates) > 0 {
			prefetch.LoadValue(&candidates[0])
			merger.runs = append(merger.runs, runCursor{unread: candidates})
		}
		runStart = runEnd
	}
	for index := range merger.runs {
		live := &merger.runs[index].unread[0]
		prefetch.LoadValue(live.file)
		prefetch.LoadSlice(live.span.Start)
		prefetch.LoadSlice(live.span.End)
	}
	for index := range merger.runs {
		run := &merger.runs[index]
		run.unread[0].file.PrefetchRoot()
		run.unread = clipRun(run.unread, span)
	}
	merger.runs = slices.DeleteFunc(merger.runs, func(run runCursor) bool { return len(run.unread) == 0 })
}
