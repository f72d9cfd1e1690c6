package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestClosedBulkCursorKeepsNoWindow(t *testing.T) {
	store, _ := newTestStore(1 << 20)
	cursor := openCursor(writeTable(t, store, 1, makeSequentialEntries(1000, 200)), keyspan.Span{}, ModeBulk)
	require.NotNil(t, cursor.Next())
	require.NotEmpty(t, cursor.dataReader.window)
	cursor.Close()
	require.Zero(t, cap(cursor.dataReader.window))
}
