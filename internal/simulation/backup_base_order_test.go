package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// rotateDirectoryLeader transfers the directory's leadership to the next machine transferCount times, and runs for interval after each.
func (source *backupCluster) rotateDirectoryLeader(transferCount int, interval time.Duration) {
	for range transferCount {
		index := slices.Index(source.machines, source.findLeadingMachine(identity.DirectoryShardID))
		source.transferLeader(identity.DirectoryShardID, source.machines[(index+1)%len(source.machines)])
		source.runFor(interval)
	}
}

func TestEveryKeyGetsBasesWhileTheDirectoryLeaderChanges(t *testing.T) {
	t.Parallel()
	const shardCount = 100
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		parameters.shardCount, parameters.keyCount = shardCount, shardCount
		parameters.historyDuration, parameters.erasureDeadline = time.Minute, 67*time.Second
	})
	source.backupTuning.PageBytes, source.backupTuning.BytesPerSecond, source.backupTuning.WorkTimeout = 1, 2, time.Minute // A row takes 0.5 s.
	source.restartWithRestrictedStore()
	for index := range shardCount {
		source.putKey(index, 1)
	}
	require.Nil(t, source.trySchedule(4, 600))
	var starvedIndexes []int
	for range 2 { // In the second period, the keys have earlier bases.
		start := uint64(hlc.FromTime(source.world.GetWallTime()))
		source.rotateDirectoryLeader(10, 5*time.Second)
		runs := source.readRepository(source.store.Files).State.Catalog.Runs
		for index := range shardCount {
			if !slices.ContainsFunc(runs, func(run *backuppb.Run) bool {
				return repository.Stream(run.Stream).IsBase() && run.Span.GetKeySpan().ContainsKey(makeKey(index)) && run.EndTimestamp > start
			}) {
				starvedIndexes = append(starvedIndexes, index)
			}
		}
	}
	assert.Empty(t, starvedIndexes)
}

func TestUnresolvedWritesDelayNoBaseWhileTheDirectoryLeaderChanges(t *testing.T) {
	source := startScheduledSource(t, time.Minute, outageEverySeconds, outageKeepSeconds)
	source.leavePreparedKeys(250)
	for range 2 {
		start := uint64(hlc.FromTime(source.world.GetWallTime()))
		source.rotateDirectoryLeader(8, 5*time.Second)
		require.True(t, source.hasBaseAfter(makeKey(0), start))
		require.True(t, source.hasBaseAfter(makeKey(2), start))
	}
}
