package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// countLaterRunsAtPurgedBound purges the row at a shard's start once every key has a base. The previous shard is unavailable for
// outage as the schedule starts. It returns the number of runs from after the purge's erasure that have that key as a bound.
func countLaterRunsAtPurgedBound(t *testing.T, outage time.Duration) (count int) {
	const everySeconds, keepSeconds = 120, 240
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.shardCount = 1
	})
	source.putEveryKey()
	key := source.splitAtNewRow()
	if outage > 0 {
		source.dropShardMessages(firstShard)
		source.runFor(5 * time.Second)
	}
	require.Nil(t, source.trySchedule(everySeconds, keepSeconds))
	source.runFor(outage)
	source.world.SetFilter(nil)
	require.True(t, source.waitUntil(func() bool { return source.countKeysWithoutBase([][]byte{makeKey(0), key}, 0) == 0 }, time.Minute))
	receipt := source.purgeKeys(3, 4)
	require.True(t, source.waitUntil(func() bool { return source.isErased(receipt) && !source.hasBound(key) }, time.Minute))
	erasedTimestamp := source.putKeys(0)
	source.runFor(everySeconds * time.Second)
	for _, run := range source.listBaseRuns() {
		if run.EndTimestamp > erasedTimestamp && (bytes.Equal(run.Span.GetStart(), key) || bytes.Equal(run.Span.GetEnd(), key)) {
			count++
		}
	}
	return count
}

func TestLaterBasesOmitThePurgedBoundOfAShard(t *testing.T) {
	t.Parallel()
	require.Zero(t, countLaterRunsAtPurgedBound(t, 0))
	assert.Zero(knownbug.ExpectFailure(t, "purged-bound-outlives-keep"), countLaterRunsAtPurgedBound(t, 15*time.Second))
}
