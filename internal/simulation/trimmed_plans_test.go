package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// restartWithTrimmedPlans waits until every running node has trimmed its last plan, and makes it use that.
func (scenario *scenario) restartWithTrimmedPlans() {
	hasShards := func(member *machine) bool { return member.recovery.History.GetLastPlan().Trimmed == nil }
	require.True(scenario.t, scenario.waitUntil(func() bool { return !slices.ContainsFunc(scenario.listRunning(), hasShards) }, 2*scenario.erasureDeadline))
	for _, member := range scenario.listRunning() {
		member.kill(time.Millisecond)
	}
	scenario.runFor(5 * time.Second)
}

func TestPurgesKeepTheirStatesWhenPlansAreTrimmed(t *testing.T) {
	runGivenUpPurgeScenario(t, func(scenario *scenario, gateway *machine, lostIndex, keptIndex int, giveUp func(func())) {
		t := scenario.t
		scenario.servePut(gateway, lostIndex)
		var lost, kept *pb.WriteResponse
		giveUp(func() {
			lost, kept = scenario.servePurge(gateway, scenario.makePurge("lost", lostIndex)), scenario.servePurge(gateway, scenario.makePurge("kept", keptIndex))
		})
		scenario.finishRecoveryThrough(gateway)
		for range 2 {
			scenario.restartWithTrimmedPlans()
			require.Equal(t, pb.PurgeState_PURGE_STATE_GIVEN_UP, scenario.getPurgeState(gateway, lost.PurgeId))
			require.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.getPurgeState(gateway, kept.PurgeId))
			require.True(t, scenario.servePurge(gateway, scenario.makePurge("kept", keptIndex)).AlreadyRun)
			scenario.recoverAmong(scenario.listRunning())
			scenario.runFor(5 * time.Second)
			scenario.finishRecoveryThrough(gateway)
		}
		require.True(t, scenario.hasRow(gateway, lostIndex))
		require.False(t, scenario.servePurge(gateway, scenario.makePurge("lost", lostIndex)).AlreadyRun)
		require.False(t, scenario.hasRow(gateway, lostIndex))
	}, shortenHistory)
}

// The bound is still in the shards at the recovery, so its erasure must wait for the trimming.
func TestBoundThatWasPurgedBeforeARecoveryLeavesItsPlan(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, configureMergeAfterFirstRound)
	scenario.putEveryKey()
	key := scenario.splitAtNewRow()
	receipt := scenario.purgeKeys(3, 4)
	scenario.runFor(2 * time.Second)
	require.True(t, scenario.hasBound(key))
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(2 * time.Second)
	scenario.finishRecoveryThrough(scenario.machines[0])
	require.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, scenario.erasureDeadline))
	require.Zero(t, scenario.countKey(key))
	require.NoError(t, scenario.failure)
}

// The old disk trims its plan only after its regression has ended, which is what confirms the erasure again.
func TestOldDiskWithAWholePlanKeepsNoBoundAfterItsErasure(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, configureAutomaticMerges)
	scenario.putEveryKey()
	key := scenario.splitAtNewRow()
	scenario.runFor(2 * time.Second)
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(5 * time.Second)
	restored := scenario.machines[1]
	oldDisk := restored.copyDisk()
	scenario.finishRecoveryThrough(scenario.machines[0])
	receipt := scenario.purgeKeys(3, 4)
	require.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, 2*scenario.erasureDeadline))

	restored.kill(time.Millisecond)
	restored.disk, restored.isRolledBack, scenario.damaged[restored.id] = oldDisk, true, true
	require.True(t, scenario.waitUntil(func() bool { return !scenario.isErased(receipt) }, 10*time.Second))
	require.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, 2*scenario.erasureDeadline))
	require.Zero(t, scenario.countKey(key))
	require.NoError(t, scenario.failure)
}
