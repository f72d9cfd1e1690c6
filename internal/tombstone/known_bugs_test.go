package tombstone

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// countWalkedUpdates returns how many updates Cursor.SeekLater and findHidingCommit visit for one row that an undo has restored.
// Both walk the result of listLaterUpdates, and have no counter of their own.
func countWalkedUpdates(t *testing.T, laterTombstoneCount int) (updateCount int) {
	const origin, purgeCutoff, undoCommit = hlc.Timestamp(10), hlc.Timestamp(20), hlc.Timestamp(30)
	const keyCount = 10_000
	tombstones, random := []Tombstone{{RuleVersion: CurrentRuleVersion, Cutoff: purgeCutoff, Commit: purgeCutoff + 1}}, rand.New(rand.NewPCG(1, 1))
	for index := range hlc.Timestamp(laterTombstoneCount) {
		start := random.IntN(keyCount - 1)
		span := keyspan.Span{Start: makeNumberedKey(start), End: makeNumberedKey(start + 1 + random.IntN(keyCount-1-start))}
		tombstones = append(tombstones, Tombstone{Span: span, RuleVersion: CurrentRuleVersion, Cutoff: origin - 1, Commit: undoCommit + 1 + index})
	}
	index, key := (*Index)(nil).Insert(tombstones), makeNumberedKey(keyCount/2)
	cursor := index.NewCursor(hlc.MaxTimestamp)
	require.False(t, cursor.IsHidden(key, origin, undoCommit))
	require.Zero(t, index.FindHidingCommit(key, origin, undoCommit, hlc.MaxTimestamp))
	for _, level := range index.getLevels() {
		for tier := 0; level != nil && tier < len(level.tree.tiers); tier++ {
			updates, _ := level.tree.listLaterUpdates(tier, level.findLeaf(key, 0, level.getLeafCount()), origin, undoCommit)
			updateCount += len(updates)
		}
	}
	return updateCount
}

func TestLookupOfARestoredRowIsNotLinearInTheLaterTombstones(t *testing.T) {
	maxCount := 3*countWalkedUpdates(t, 5000) + snapshotInterval
	assert.Less(knownbug.ExpectFailure(t, "undone-purge-slows-scans"), countWalkedUpdates(t, 50_000), maxCount)
}
