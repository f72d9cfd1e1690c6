package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
)

// leveledShard is a merged shard whose first part lags for an absent node. The directory has lowered the second part below erased.
type leveledShard struct {
	erased, lagging *pb.Purge
	// oldDisk is a copy of the first machine's disk with the rows of erased.
	oldDisk *memfs.FS
}

func runLeveledShardScenario(t *testing.T, script func(*scenario, leveledShard)) {
	t.Parallel()
	runScript(t, 1, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		addSixthMachine(parameters)
		parameters.historyDuration, parameters.erasureDeadline, parameters.repairDelay = 4*time.Second, 40*time.Second, 2*time.Second
	}, func(scenario *scenario) {
		scenario.putEveryKey()
		scenario.splitAt(4)
		scenario.runFor(scenario.erasureDeadline)
		absent := scenario.machines[founderCount]
		scenario.replaceVoter(1, scenario.machines[4], absent)
		absent.kill(150 * time.Second)
		scenario.runFor(20 * time.Second)
		leveled := leveledShard{oldDisk: scenario.machines[0].copyDisk(), lagging: scenario.purgeKeys(1, 2), erased: scenario.purgeKeys(6, 7)}
		scenario.requireErasure(leveled.erased)
		scenario.offerMergeOf(scenario.machines[0].node.Routes.Find(makeKey(4)).Shard)
		scenario.runFor(10 * time.Second)
		require.False(t, scenario.hasBound(makeKey(4)))
		require.Less(t, scenario.machines[1].node.Directory.GetWatermarks().GetHighestIn(makeKeySpan(1, 7).GetKeySpan()),
			hlc.Timestamp(leveled.lagging.CommitTimestamp))
		script(scenario, leveled)
	})
}

func TestPurgeStaysErasedAfterItsShardIsLeveled(t *testing.T) {
	runLeveledShardScenario(t, func(scenario *scenario, leveled leveledShard) {
		erased := scenario.findReceiptAt(leveled.erased.CommitTimestamp)
		expectedTime := scenario.getErasureTime(erased)
		require.False(t, scenario.isErased(leveled.lagging))
		for stepCount := 0; !scenario.isErasedAfter(leveled.lagging, 500*time.Millisecond); stepCount++ {
			require.Less(t, stepCount, 300, "the absent node's purge is not erased")
			require.True(t, scenario.isErased(leveled.erased))
		}
		require.Equal(t, expectedTime, scenario.getErasureTime(erased))
	})
}

// The disk is not below the lowered watermarks.
func TestOldDiskIsRecordedInALeveledShard(t *testing.T) {
	runLeveledShardScenario(t, func(scenario *scenario, leveled leveledShard) {
		restored := scenario.machines[0]
		restored.kill(time.Millisecond)
		restored.disk, restored.isRolledBack, scenario.damaged[restored.id] = leveled.oldDisk, true, true
		require.True(t, scenario.waitUntil(func() bool { return scenario.observed.isReportedDisk[leveled.oldDisk] }, 10*time.Second))
		restored.kill(20 * time.Second)
		scenario.runFor(15 * time.Second)
		described := scenario.describeErasure(leveled.erased)
		require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, described.State)
		require.Equal(t, pb.ErasureDelayReason_ERASURE_DELAY_REASON_RESTORED_DISK, described.Delays[0].Reason)
		require.True(t, scenario.waitUntil(func() bool { return scenario.isErased(leveled.erased) }, 4*scenario.erasureDeadline))
	})
}
