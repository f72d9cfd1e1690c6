package tombstone

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// countLaterSteps returns the steps of Cursor.IsHidden and findHidingCommit for rowCount rows that an undo has restored.
func countLaterSteps(t *testing.T, laterTombstoneCount, rowCount int) (seekStepCount, hidingStepCount int) {
	const origin, purgeCutoff, undoCommit = hlc.Timestamp(10), hlc.Timestamp(20), hlc.Timestamp(30)
	const keyCount = 10_000
	tombstones, random := []Tombstone{{RuleVersion: CurrentRuleVersion, Cutoff: purgeCutoff, Commit: purgeCutoff + 1}}, rand.New(rand.NewPCG(1, 1))
	for index := range hlc.Timestamp(laterTombstoneCount) {
		start := random.IntN(keyCount - 1)
		span := keyspan.Span{Start: makeNumberedKey(start), End: makeNumberedKey(start + 1 + random.IntN(keyCount-1-start))}
		tombstones = append(tombstones, Tombstone{Span: span, RuleVersion: CurrentRuleVersion, Cutoff: origin - 1, Commit: undoCommit + 1 + index})
	}
	index := (*Index)(nil).Insert(tombstones)
	cursor, hiding := index.NewCursor(hlc.MaxTimestamp), index.NewHidingCursor(0)
	for number := 0; number < keyCount; number += keyCount / rowCount {
		require.False(t, cursor.IsHidden(makeNumberedKey(number), origin, undoCommit))
		require.Equal(t, hlc.MaxTimestamp, hiding.FindHidingCommit(makeNumberedKey(number), origin, undoCommit))
	}
	return cursor.laterStepCount, hiding.laterStepCount
}

func TestLookupOfARestoredRowIsNotLinearInTheLaterTombstones(t *testing.T) {
	const maxStepCount = 100 * 3 * snapshotInterval
	for _, tombstoneCount := range []int{5000, 50_000} {
		seekStepCount, hidingStepCount := countLaterSteps(t, tombstoneCount, 100)
		assert.Less(t, seekStepCount, maxStepCount)
		assert.Less(t, hidingStepCount, maxStepCount)
		assert.Positive(t, min(seekStepCount, hidingStepCount))
		scanStepCount, _ := countLaterSteps(t, tombstoneCount, 10_000)
		assert.Less(t, scanStepCount, 3*maxStepCount, "adjacent rows share a search")
	}
}

// Few keys put thousands of updates in each node, so that the searches use runs of every length.
func TestSearchesOfLaterTombstonesMatchALinearSearch(t *testing.T) {
	const tombstoneCount, maxTimestamp = 10_000, 8000
	for seed := range uint64(6) {
		random, keyCount := rand.New(rand.NewPCG(seed, 0)), []int{5, 60, 300}[seed%3]
		drawTimestamp := func(highest hlc.Timestamp) hlc.Timestamp { return hlc.Timestamp(1 + random.IntN(int(highest))) }
		var index *Index
		tombstones := make([]Tombstone, tombstoneCount)
		for position := range tombstones {
			start, commit := random.IntN(keyCount), 1+drawTimestamp(maxTimestamp)
			span := keyspan.Span{Start: makeNumberedKey(start), End: makeNumberedKey(start + 1 + random.IntN(keyCount-start))}
			// High cutoffs are rare, so the first one that covers an origin may be far away.
			tombstones[position] = Tombstone{Span: span, Cutoff: drawTimestamp(drawTimestamp(drawTimestamp(commit - 1))), Commit: commit}
		}
		for batch := range slices.Chunk(tombstones, []int{tombstoneCount, 700}[seed%2]) {
			index = index.Insert(batch)
		}
		for range 100 {
			readTimestamp, key := drawTimestamp(2*maxTimestamp), makeNumberedKey(random.IntN(keyCount))
			cursor, commit := index.NewCursor(readTimestamp), drawTimestamp(maxTimestamp)
			for range 8 { // The cursor reuses its last results for some of these.
				if commit += drawTimestamp(drawTimestamp(300)); random.IntN(4) == 0 {
					key, commit = makeNumberedKey(random.IntN(keyCount)), drawTimestamp(commit)
				}
				origin, expectedCutoff, expectedCommit := drawTimestamp(commit), hlc.Timestamp(0), hlc.MaxTimestamp
				for _, later := range tombstones {
					if later.Commit <= commit || !later.Span.ContainsKey(key) {
						continue
					}
					if later.Commit <= readTimestamp {
						expectedCutoff = max(expectedCutoff, later.Cutoff)
					}
					if origin <= later.Cutoff {
						expectedCommit = min(expectedCommit, later.Commit)
					}
				}
				hiding := index.NewHidingCursor(0)
				require.Equal(t, origin <= expectedCutoff, cursor.IsHidden(key, origin, commit))
				require.Equal(t, expectedCutoff, cursor.SeekLater(key, commit))
				require.Equal(t, expectedCommit, hiding.FindHidingCommit(key, origin, commit))
				require.Equal(t, expectedCommit != hlc.MaxTimestamp, index.IsCoveredAfter(key, origin, commit))
			}
		}
	}
}
