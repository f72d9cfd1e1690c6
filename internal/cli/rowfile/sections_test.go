package rowfile

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestOnlyAValidSortedFileIsSplit(t *testing.T) {
	const header, footer = `{"tidemark_export": {"version": 1}}`, `{"tidemark_export_end": {"row_count": 40}}`
	var rows, expectedKeys []string
	for index := range 40 {
		key := fmt.Sprintf("%02d", index)
		rows, expectedKeys = append(rows, fmt.Sprintf(`{"key": %q, "value": %q}`, key, strings.Repeat("v", index))), append(expectedKeys, key)
	}
	splitLines := func(lines []string) []*Reader {
		text := strings.Join(lines, "\r\n")
		reader := &Reader{lines: new(lineReader)}
		return reader.SplitSortedFile(t.Context(), io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))), 4, keyspan.Span{})
	}
	export := slices.Concat([]string{header}, rows, []string{footer})
	for _, lines := range [][]string{rows, export} {
		readers := splitLines(lines)
		require.Len(t, readers, 4)
		var actualKeys []string
		for _, reader := range readers {
			row, hasRow, err := reader.ReadRow()
			for ; hasRow; row, hasRow, err = reader.ReadRow() {
				actualKeys = append(actualKeys, string(row.Key))
			}
			require.NoError(t, err)
		}
		require.Equal(t, expectedKeys, actualKeys)
	}
	for index, row := range rows {
		for _, line := range []string{row, "bad line", header, footer} {
			require.Nil(t, splitLines(slices.Insert(slices.Clone(rows), index, line)), "%s at %d", line, index)
		}
		require.Nil(t, splitLines(slices.Delete(slices.Clone(export), index+2, index+3)), "without line %d", index+3)
	}
}
