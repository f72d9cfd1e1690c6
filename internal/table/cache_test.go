package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestCacheResistsAScanButAdoptsANewWorkingSet(t *testing.T) {
	store, _ := newTestStore(1 << 20)
	entries := makeSequentialEntries(1000, 5000)
	table := writeTable(t, store, 1, entries)
	countMisses := func(startIndex, endIndex, passCount int) (missCount int64) {
		for range passCount {
			missCount = -store.GetStats().CacheMissCount
			_, err := readRecords(openCursor(table, keyspan.Span{Start: entries[startIndex].Key, End: entries[endIndex].Key}, ModeForward))
			require.NoError(t, err)
		}
		return missCount + store.GetStats().CacheMissCount
	}
	require.Zero(t, countMisses(0, 100, 2))
	require.Greater(t, countMisses(100, 999, 1), int64(800))
	require.Zero(t, countMisses(0, 100, 1))
	require.Zero(t, countMisses(500, 600, 100))
}
