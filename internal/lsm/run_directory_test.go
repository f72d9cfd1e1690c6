package lsm

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestRunDirectoryFindsExactlyTheOverlappingTables(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Long equal parts make heads tie, and the extreme bytes resemble their padding and their bounds.
		parts := rapid.SliceOfN(rapid.SampledFrom([]string{"\x00", "\xff", "m", "mmmmmmmmm", "\xff\xff\xff\xff\xff\xff\xff\xff"}), 0, 4)
		drawKey := func(prefix string) []byte {
			key := []byte(prefix)
			for _, part := range parts.Draw(t, "key") {
				key = append(key, part...)
			}
			return key
		}
		prefixes := rapid.SampledFrom([]string{"", "m", "mmmm"})
		tablePrefix := prefixes.Draw(t, "prefix")
		var tables []liveTable
		for runID := range uint64(rapid.IntRange(0, 4).Draw(t, "runCount")) {
			var bounds [][]byte
			for range rapid.IntRange(2, 12).Draw(t, "boundCount") {
				bounds = append(bounds, drawKey(tablePrefix))
			}
			slices.SortFunc(bounds, bytes.Compare)
			for bounds = slices.CompactFunc(bounds, bytes.Equal); len(bounds) > 1; bounds = bounds[rapid.IntRange(1, 2).Draw(t, "stride"):] {
				tables = append(tables, liveTable{file: &tableFile{}, runID: runID, span: keyspan.Span{Start: bounds[0], End: bounds[1]}})
			}
		}
		span := keyspan.Span{Start: drawKey(prefixes.Draw(t, "prefix")), End: drawKey(prefixes.Draw(t, "prefix"))}
		if span.IsEmpty() {
			span.End = nil
		}
		directory, merged := makeRunDirectory(tables), &merger{}
		merged.addDirectoryRuns(&directory, tables, span)
		actual := []liveTable{}
		for _, run := range merged.runs {
			require.Len(t, slices.Collect(listRuns(run.unread)), 1)
			actual = append(actual, run.unread...)
		}
		require.Equal(t, append([]liveTable{}, filterTables(tables, func(live liveTable) bool { return live.span.Overlaps(span) })...), actual)
	})
}
