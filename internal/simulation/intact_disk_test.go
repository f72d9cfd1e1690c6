package simulation

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// A node's erasure target follows its flags and its clock. Neither may make an intact disk count as a restored one.

func configureHeldNeighbor(parameters *parameters) {
	shortenHistory(parameters)
	parameters.shardCount = 2
}

// holdFirstShard returns the timestamp of the hold.
func (scenario *scenario) holdFirstShard() hlc.Timestamp {
	scenario.putEveryKey()
	scenario.runFor(5 * time.Second)
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", keyspan.Span{End: makeKey(5)}, 0, done) }))
	return hlc.Timestamp(scenario.observed.holds[0].hold.Timestamp)
}

// requireNoRegression runs for duration, and checks that the directory records no regression.
func (scenario *scenario) requireNoRegression(duration time.Duration) {
	directory := scenario.machines[0].node.Directory
	for endTime := scenario.getTime() + duration; scenario.getTime() < endTime; scenario.runFor(100 * time.Millisecond) {
		for _, record := range directory.ListNodes() {
			require.Nil(scenario.t, record.RegressedWatermarks, "node %d", record.Id)
		}
	}
	require.Empty(scenario.t, directory.ListEndedRegressions())
}

func (scenario *scenario) restartWithLongerDeadline(target *machine) {
	target.kill(time.Millisecond)
	original := scenario.erasureDeadline
	scenario.erasureDeadline = time.Hour
	require.True(scenario.t, scenario.runUntil(func() bool { return target.node != nil }, time.Second))
	scenario.erasureDeadline = original
}

func (scenario *scenario) restartWithEarlierClock(target *machine) {
	target.kill(time.Millisecond)
	target.setClockOffset(-time.Hour)
}

func TestRestartUnderAHoldKeepsOtherPurgesErased(t *testing.T) {
	t.Parallel()
	for name, restartNode := range map[string]func(*scenario, *machine){
		"longer deadline": (*scenario).restartWithLongerDeadline, "earlier clock": (*scenario).restartWithEarlierClock,
		"end of the hold": func(scenario *scenario, target *machine) {
			require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
			scenario.restartWithEarlierClock(target)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configureHeldNeighbor, func(scenario *scenario) {
				restarted := scenario.machines[4]
				scenario.holdFirstShard()
				receipt := scenario.purgeKeys(7, 8)
				receipt.Id = "purge"
				scenario.requireErasure(receipt)
				expected := scenario.getErasureTime(receipt)
				restartNode(scenario, restarted)
				scenario.requireNoRegression(10 * time.Second)
				require.True(scenario.t, restarted.node.Directory.IsSynced())
				require.Equal(scenario.t, expected, scenario.getErasureTime(receipt))
				restarted.resetClock()
				restarted.kill(time.Millisecond)
			})
		})
	}
}

func TestRestoredDiskIsDetectedUnderAHoldWithAnEarlierClock(t *testing.T) {
	runScenario(t, configureHeldNeighbor, func(scenario *scenario) {
		restored := scenario.machines[4]
		scenario.holdFirstShard()
		backup, receipt := restored.disk.Clone(), scenario.purgeKeys(7, 8)
		scenario.requireErasure(receipt)
		restored.setClockOffset(-time.Hour)
		scenario.runBrieflyOnCopy(restored, backup)
		scenario.requireRestoredDisk(receipt, restored)
		restored.resetClock()
		restored.scheduleStart(0)
		scenario.requireErasure(receipt)
	})
}

// The target of a running node falls after its report has let the cluster's base pass the hold, and before it learns that base.
func TestFallingErasureTargetUnderAHoldIsNoRegression(t *testing.T) {
	runScenario(t, configureHeldNeighbor, func(scenario *scenario) {
		heldTimestamp := scenario.holdFirstShard()
		hasPassedHold := func(observer *machine) bool { return observer.node.Directory.GetWatermarks().Base > heldTimestamp }
		require.True(scenario.t, scenario.runUntil(func() bool { return slices.ContainsFunc(scenario.machines, hasPassedHold) }, time.Minute))
		uninformed := slices.DeleteFunc(slices.Clone(scenario.machines), hasPassedHold)
		require.NotEmpty(scenario.t, uninformed)
		for _, target := range uninformed {
			target.setClockOffset(-time.Hour)
		}
		scenario.requireNoRegression(3 * time.Second)
		for _, target := range uninformed {
			target.resetClock()
		}
	})
}

// The first round that passes the hold ends with a report of the previous process, and its result is not written yet.
func TestRestartDuringTheWriteOfARoundIsNoRegression(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { checkRestartDuringRoundWrite(t, seed) })
	}
}

func checkRestartDuringRoundWrite(t *testing.T, seed uint64) {
	startWithHold := func() (started *scenario, hasPassedHold func() bool, getWriteCount func() uint64) {
		started = startScenario(t, seed, configureHeldNeighbor)
		started.transferLeader(identity.DirectoryShardID, started.machines[0])
		heldTimestamp, leader := started.holdFirstShard(), started.machines[0].node.Directory
		return started, func() bool { return leader.GetWatermarks().Base > heldTimestamp }, func() uint64 { return leader.GetStats().WriteCount }
	}
	// A first run with the same seed finds the write.
	scenario, hasPassedHold, getWriteCount := startWithHold()
	require.True(t, scenario.runUntil(hasPassedHold, time.Minute))
	writeNumber := getWriteCount()

	scenario, hasPassedHold, getWriteCount = startWithHold()
	require.True(t, scenario.runUntil(func() bool { return getWriteCount() == writeNumber }, time.Minute))
	scenario.dropShardMessages(identity.DirectoryShardID)
	scenario.restartWithLongerDeadline(scenario.machines[4])
	scenario.runFor(2 * time.Second)
	require.False(t, hasPassedHold())
	scenario.world.SetFilter(nil)
	scenario.requireNoRegression(10 * time.Second)
	require.True(t, hasPassedHold())
	require.NoError(t, scenario.failure)
}
