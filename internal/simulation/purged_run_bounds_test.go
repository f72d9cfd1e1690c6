package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// countPurgedRunBounds schedules bases of one shard, whose rows take pageInterval each, and purges the rows after their first base.
// It returns the number of runs that still start at a purged key three times --keep after the purge.
func countPurgedRunBounds(t *testing.T, pageInterval time.Duration) (count int) {
	const rowCount, everySeconds, keepSeconds = 40, 30, 60
	source, keys := startPacedSource(t, 1, rowCount, pageInterval, time.Minute, 20*time.Second)
	require.Nil(t, source.trySchedule(everySeconds, keepSeconds))
	for endTime := source.getTime() + time.Minute; source.countKeysWithoutBase(keys, 0) > 0; source.runFor(time.Second) {
		require.Less(t, source.getTime(), endTime, "the first base has not finished")
	}
	receipt := source.purgeKeys(0, 1)
	source.runFor(3 * keepSeconds * time.Second)
	require.True(t, source.isErased(receipt))
	runs := source.listBaseRuns()
	require.NotEmpty(t, runs)
	for _, run := range runs {
		require.Greater(t, run.StartTimestamp, receipt.CommitTimestamp)
		if slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, run.Span.GetStart()) }) {
			count++
		}
	}
	return count
}

func TestPurgedKeyLeavesTheBoundsOfRunsWithinKeep(t *testing.T) {
	t.Parallel()
	require.Zero(t, countPurgedRunBounds(t, time.Microsecond), "the first base has one run")
	require.Zero(t, countPurgedRunBounds(t, 250*time.Millisecond))
}

// countRepeatedPurgedBounds purges half of a shard's rows, from the index first, after their first scheduled base.
// It returns the number of runs that start at a purged key twice --keep later.
func countRepeatedPurgedBounds(t *testing.T, pageInterval time.Duration, everySeconds uint64, first int) (count int) {
	const rowCount, keepSeconds = 40, 24
	source, keys := startPacedSource(t, 1, rowCount, pageInterval, 10*pageInterval, 20*time.Second)
	require.Nil(t, source.trySchedule(everySeconds, keepSeconds))
	require.True(t, source.waitUntil(func() bool { return source.countKeysWithoutBase(keys, 0) == 0 }, time.Minute))
	source.runFor(5 * time.Second)
	purged := keyspan.Span{Start: keys[first], End: keys[first+rowCount/2-1]}
	require.Nil(t, source.tryWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(purged)}}))
	source.runFor(2 * keepSeconds * time.Second)
	require.Zero(t, source.countKeysWithoutBase(keys, 0))
	for _, run := range source.listBaseRuns() {
		if purged.ContainsKey(run.Span.GetStart()) {
			count++
		}
	}
	return count
}

// The remaining rows need several runs, so the shard never becomes due as a whole.
func TestPurgedKeysBesideRemainingRowsLeaveTheBoundsOfRuns(t *testing.T) {
	t.Parallel()
	for _, first := range []int{0, 10, 20} {
		t.Run(fmt.Sprint("purged from row ", first), func(t *testing.T) {
			t.Parallel()
			require.Zero(t, countRepeatedPurgedBounds(t, 100*time.Millisecond, 12, first))
		})
	}
}

// The bound stays only if the runs end at the same rows in each base, which any change of the schedules can alter.
func TestPurgedKeysLeaveTheBoundsOfAShardWhoseBaseOutlastsEvery(t *testing.T) {
	t.Parallel()
	for _, pageInterval := range []time.Duration{350 * time.Millisecond, 400 * time.Millisecond} {
		assert.Zero(knownbug.AllowFailure(t, "purged-bound-outlives-keep"), countRepeatedPurgedBounds(t, pageInterval, 4, 20))
	}
}
