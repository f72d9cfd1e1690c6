package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
