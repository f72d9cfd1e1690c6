package catalog

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestChangeLogListsLatestValuesInOrder(t *testing.T) {
	rapid.Check(t, func(check *rapid.T) {
		var log ChangeLog[int, uint64]
		latest := make([]uint64, 8)
		for index, key := range rapid.SliceOf(rapid.IntRange(0, 7)).Draw(check, "keys") {
			sequence := uint64(index + 1)
			require.Equal(check, latest[key] == 0, log.Put(key, sequence, sequence))
			latest[key] = sequence
			first := rapid.Uint64Range(1, sequence).Draw(check, "first")
			expected := slices.DeleteFunc(slices.Sorted(slices.Values(latest)), func(value uint64) bool { return value < first })
			require.Equal(check, expected, slices.Collect(log.ListFrom(first)))
			require.LessOrEqual(check, log.changes.Len(), len(latest))
		}
	})
}

func TestSnapshotIsIndependentOfLaterChanges(t *testing.T) {
	const keyCount = 500
	var log ChangeLog[uint64, uint64]
	var readers sync.WaitGroup
	for sequence := range uint64(4 * keyCount) {
		if log.Put(sequence%keyCount, sequence, sequence); sequence%100 == 0 {
			expected, snapshot := slices.Collect(log.ListFrom(0)), log.TakeSnapshot()
			readers.Go(func() { assert.Equal(t, expected, slices.Collect(snapshot.ListFrom(0))) })
		}
	}
	readers.Wait()
}
