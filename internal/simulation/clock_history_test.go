package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// maxRetentionLag is the promised lag of a short --keep.
const maxRetentionLag = 10 * time.Second

func (scenario *scenario) stepAllClocks(offset time.Duration) {
	for _, machine := range scenario.machines {
		machine.setClockOffset(offset)
	}
}

func (scenario *scenario) killAllProcesses(delay time.Duration) {
	for _, machine := range scenario.machines {
		machine.kill(delay)
	}
}

func (scenario *scenario) rebootAllMachines(delay time.Duration) {
	for _, machine := range scenario.machines {
		machine.powerOff(delay)
	}
}

func (scenario *scenario) rebootEachMachine() {
	for _, machine := range scenario.machines {
		machine.powerOff(2 * time.Second)
		scenario.runFor(5 * time.Second)
	}
}

func TestRowsAgeInElapsedTime(t *testing.T) {
	t.Parallel()
	const day, keep = 24 * time.Hour, time.Minute
	stepForward := func(scenario *scenario) { scenario.stepAllClocks(day) }
	stepBack := func(scenario *scenario) {
		scenario.stepAllClocks(-10 * time.Minute)
		scenario.runFor(keep + 10*time.Second)
	}
	correctClocks := func(scenario *scenario) { scenario.stepAllClocks(0) }
	stepAgain := func(scenario *scenario) { scenario.runFor(5 * time.Second); scenario.stepAllClocks(2 * day) }
	runBriefly := func(scenario *scenario) { scenario.runFor(2 * time.Second) }
	killAll := func(scenario *scenario) { scenario.killAllProcesses(20 * time.Second) }
	rebootAll := func(scenario *scenario) { scenario.rebootAllMachines(time.Second) }
	rebootEach := (*scenario).rebootEachMachine
	type faults []func(*scenario)
	for name, test := range map[string]struct {
		beforeWrite, afterWrite faults
		// delay is the permitted addition to the lag.
		delay time.Duration
	}{
		"all processes restart":           {afterWrite: faults{killAll}},
		"each machine reboots":            {afterWrite: faults{rebootEach}},
		"lasting step":                    {afterWrite: faults{stepForward}},
		"two steps":                       {afterWrite: faults{stepForward, stepAgain}},
		"step while no process runs":      {afterWrite: faults{killAll, stepForward}},
		"step, and each machine reboots":  {afterWrite: faults{stepForward, rebootEach}},
		"step while all machines reboot":  {afterWrite: faults{rebootAll, stepForward}, delay: 15 * time.Second},
		"return":                          {beforeWrite: faults{stepBack}, afterWrite: faults{correctClocks}},
		"return while no process runs":    {beforeWrite: faults{stepBack}, afterWrite: faults{killAll, correctClocks}},
		"return, and all machines reboot": {beforeWrite: faults{stepBack}, afterWrite: faults{correctClocks, runBriefly, rebootAll}, delay: 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := startScenario(t, 1, nil)
			scenario.setRetention(1, 9, keep)
			for _, inject := range test.beforeWrite {
				inject(scenario)
			}
			writeTime := scenario.getTime()
			scenario.putKey(1, 1)
			for _, inject := range test.afterWrite {
				inject(scenario)
			}
			scenario.runFor(writeTime + keep - scenario.getTime())
			require.Empty(t, scenario.history.retention.purges)
			lateness := maxRetentionLag + test.delay
			if test.beforeWrite != nil { // The row has the timestamp at which the clocks stepped back, so it counts from their return.
				lateness += 25 * time.Second
			}
			scenario.runFor(lateness)
			require.Len(t, scenario.history.retention.purges, 1)
		})
	}
}

func TestRetentionKeepsItsLagAfterAllMachinesWereOff(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	scenario.setRetention(1, 9, time.Minute)
	scenario.putKey(1, 1)
	scenario.rebootAllMachines(time.Minute)
	scenario.runFor(time.Minute + 2*maxRetentionLag)
	assert.NotEmpty(knownbug.ExpectFailure(t, "outage-delays-retention"), scenario.history.retention.purges)
	scenario.runFor(time.Minute)
	require.Len(t, scenario.history.retention.purges, 1)
}

func TestRetentionKeepsItsLagWhileOneMachineHasNotRebooted(t *testing.T) {
	t.Parallel()
	for survivorIndex := range 3 {
		scenario := startScenario(t, 1, nil)
		scenario.setRetention(1, 9, time.Minute)
		scenario.runFor(15 * time.Second)
		scenario.putKey(1, 1)
		for index, machine := range scenario.machines {
			if index == survivorIndex {
				machine.kill(time.Minute)
			} else {
				machine.powerOff(time.Minute)
			}
		}
		scenario.runFor(time.Minute + 2*maxRetentionLag)
		require.Len(t, scenario.history.retention.purges, 1, "machine %d has not rebooted", survivorIndex)
		require.Zero(t, scenario.countOverdueShards())
	}
}

func TestShardIsOverdueWhileAStepDelaysItsRows(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*scenario){
		"all machines are off": func(scenario *scenario) {
			scenario.rebootAllMachines(time.Minute)
			scenario.runFor(time.Minute)
		},
		"step backwards across a restart": func(scenario *scenario) {
			scenario.runFor(53 * time.Second)
			scenario.killAllProcesses(time.Second)
			scenario.stepAllClocks(-10 * time.Minute)
			scenario.runFor(5 * time.Second)
			scenario.stepAllClocks(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := startScenario(t, 1, nil)
			scenario.setRetention(1, 9, time.Minute)
			scenario.setRetention(2, 3, time.Second) // The step soon stops counting for the shortest policy of the lag class.
			scenario.putKey(1, 1)
			inject(scenario)
			scenario.runFor(2 * maxRetentionLag)
			for range 20 {
				require.Empty(t, scenario.history.retention.purges)
				require.Positive(t, scenario.countOverdueShards())
				scenario.runFor(time.Second)
			}
			scenario.runFor(45 * time.Second)
			require.Len(t, scenario.history.retention.purges, 1)
			require.Zero(t, scenario.countOverdueShards())
		})
	}
}

// startShardsWithSeparateClocks returns a cluster in which machines 4 and 5 decide the reference of the second shard only.
func startShardsWithSeparateClocks(t *testing.T) *scenario {
	t.Parallel()
	scenario := startScenario(t, 1, configureThreeVotersOnSevenMachines)
	scenario.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	scenario.assignVoters(firstShard, 0, 1, 2)
	scenario.assignVoters(firstShard+1, 3, 4, 5)
	return scenario
}

func (scenario *scenario) stepClocksOfSecondShard(offset time.Duration) {
	scenario.machines[4].setClockOffset(offset)
	scenario.machines[5].setClockOffset(offset)
}

// stepSecondShardBeforeRowIsDue ends 2*maxRetentionLag after a row of the first shard is due.
func stepSecondShardBeforeRowIsDue(t *testing.T, duration time.Duration) *scenario {
	scenario := startShardsWithSeparateClocks(t)
	scenario.setRetention(1, 2, time.Minute)
	scenario.putKey(1, 1)
	scenario.runFor(58*time.Second - duration)
	scenario.stepClocksOfSecondShard(-10 * time.Minute)
	scenario.runFor(duration)
	scenario.stepClocksOfSecondShard(0)
	scenario.runFor(2*time.Second + 2*maxRetentionLag)
	return scenario
}

func TestBriefStepOfOneShardsClocksDelaysNoOtherShardsRows(t *testing.T) {
	scenario := stepSecondShardBeforeRowIsDue(t, 3*time.Second)
	require.Len(t, scenario.history.retention.purges, 1)
	require.Zero(t, scenario.countOverdueShards())
}

func TestWrongClocksOfOneShardDelayNoOtherShardsRows(t *testing.T) {
	scenario := stepSecondShardBeforeRowIsDue(t, 45*time.Second)
	assert.NotEmpty(knownbug.ExpectFailure(t, "local-clock-step-delays-all-retention"), scenario.history.retention.purges)
	require.Positive(t, scenario.countOverdueShards())
	scenario.runFor(time.Minute)
	require.Len(t, scenario.history.retention.purges, 1)
}

// countEarlyPurgesAfterStepOfSecondShard writes a row to that shard while its clocks are behind, and then restarts its nodes.
func countEarlyPurgesAfterStepOfSecondShard(t *testing.T, isReported bool) int {
	const keep = time.Minute
	scenario := startShardsWithSeparateClocks(t)
	voters, key := scenario.machines[3:6], scenario.findShard(firstShard+1).descriptor.GetKeySpan().Start
	keyIndex := 0
	for string(makeKey(keyIndex)) < string(key) {
		keyIndex++
	}
	scenario.setRetention(keyIndex, keyIndex+1, keep)
	scenario.client.routes.Update(voters[0].node.Store.GetRoute(firstShard + 1))
	scenario.setLinksBlocked(voters, scenario.machines[:3], !isReported)
	scenario.stepClocksOfSecondShard(-5 * time.Minute)
	scenario.runFor(keep)
	writeTime := scenario.getTime()
	scenario.putKey(keyIndex, 1)
	scenario.runFor(2 * time.Second)
	for _, machine := range voters {
		machine.kill(time.Second)
	}
	scenario.stepClocksOfSecondShard(0)
	scenario.setLinksBlocked(voters, scenario.machines[:3], false)
	scenario.runFor(writeTime + keep - scenario.getTime())
	return len(scenario.history.retention.purges)
}

func TestReportedStepBackwardsRemovesNoYoungRow(t *testing.T) {
	assert.Zero(t, countEarlyPurgesAfterStepOfSecondShard(t, true))
}

func TestUnreportedStepBackwardsRemovesNoYoungRow(t *testing.T) {
	assert.Zero(t, countEarlyPurgesAfterStepOfSecondShard(t, false))
}

func TestForwardStepOfAllClocksDeletesNoBackup(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	written := source.putRow()
	source.waitForCoverage(written)
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(source.store.Files)), func(path string) bool {
		return !strings.HasPrefix(path, "bases/") && !strings.HasPrefix(path, "changes/")
	})
	source.stepAllClocks(31 * 24 * time.Hour)
	source.runFor(3 * time.Second)
	source.killAllProcesses(time.Second)
	source.runFor(10 * time.Second)
	require.Subset(t, slices.Collect(maps.Keys(source.store.Files)), paths)
	require.Equal(t, written, source.startTarget().restoreBackup(written, false).readRow(0))
}

// startSourceAheadOfClocks returns a cluster whose two shards have different timestamps, which are 10 minutes ahead.
func startSourceAheadOfClocks(t *testing.T) *backupCluster {
	source := startScheduledSource(t, time.Hour, 0, 0)
	source.stepAllClocks(10 * time.Minute)
	source.runFor(2 * time.Second)
	source.putRow()
	source.stepAllClocks(0)
	source.runFor(2 * time.Second)
	return source
}

func TestBackupsCoverTheWritesAfterClocksReturn(t *testing.T) {
	source := startSourceAheadOfClocks(t)
	var last uint64
	for range 20 {
		last = source.putRow()
	}
	source.runFor(maxBackupLag)
	require.Equal(t, last, source.startTarget().restoreBackup(0, false).readRow(0))
}

func TestSpanOfAnUnavailableShardIsStaleWhileTimestampsAreAhead(t *testing.T) {
	source := startSourceAheadOfClocks(t)
	source.dropShardMessages(firstShard + 1)
	source.runFor(repository.MaxLag + 5*time.Second)
	source.putRow()
	source.runFor(maxBackupLag)
	coverage := repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{})
	assert.NotEmpty(t, coverage.ListStaleSpans())
}

func TestTimestampsThatAreAheadStopRisingOnceAllSpansAreCovered(t *testing.T) {
	source := startSourceAheadOfClocks(t)
	listStaleSpans := func() []*pb.StaleSpan {
		return repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).ListStaleSpans()
	}
	requireNoRise := func() {
		first := source.putRow()
		source.runFor(2 * repository.MaxLag)
		require.Less(t, time.Duration(source.putRow()-first), time.Second)
		require.Empty(t, listStaleSpans())
	}
	requireNoRise()
	source.dropShardMessages(firstShard + 1)
	source.runFor(repository.MaxLag + maxBackupLag)
	require.NotEmpty(t, listStaleSpans())
	source.world.SetFilter(nil)
	source.runFor(15 * time.Second)
	requireNoRise()
}

func TestSpanIsStaleWithoutTheDirectoryWhileTimestampsAreAhead(t *testing.T) {
	source := startSourceAheadOfClocks(t)
	source.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		message, err := replica.DecodeMessage(payload)
		return channel != transport.ChannelReplica || err != nil || message.Shard == firstShard
	})
	source.runFor(repository.MaxLag + 5*time.Second)
	require.NotEmpty(t, repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).ListStaleSpans())
}

func TestForwardStepAgesNoBaseForAShorterKeep(t *testing.T) {
	source := startSourceWithSlowBases(t)
	require.Nil(t, source.trySchedule(0, 0))
	source.putAndWaitForCoverage()
	source.stepAllClocks(2 * time.Hour)
	source.runFor(2 * time.Second)
	require.Nil(t, source.trySchedule(0, uint64(time.Hour/time.Second)))
}

func TestStreamThatBeginsDuringAStepBackwardsKeepsItsFiles(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 20, 60)
	source.runFor(70 * time.Second)
	source.stepAllClocks(-5 * time.Minute)
	source.runFor(time.Second)
	oldFiles := source.listDataFiles()
	newLeader := source.machines[slices.IndexFunc(source.machines, func(next *machine) bool { return next.countDataLeaderships() == 0 })]
	source.transferLeader(firstShard, newLeader)
	source.putAndWaitForCoverage()
	files := slices.DeleteFunc(source.listDataFiles(), func(name string) bool { return slices.Contains(oldFiles, name) })
	require.NotEmpty(t, files)
	source.stepAllClocks(0)
	source.runFor(10 * time.Second)
	require.Equal(t, files, source.selectExistingFiles(files))
}
