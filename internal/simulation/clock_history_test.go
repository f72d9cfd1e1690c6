package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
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
		"brief step backwards": func(scenario *scenario) {
			scenario.runFor(55 * time.Second)
			scenario.stepAllClocks(-10 * time.Minute)
			scenario.runFor(3 * time.Second)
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

func TestWrongClocksOfOneShardDelayNoOtherShardsRows(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, configureThreeVotersOnSevenMachines)
	scenario.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	scenario.assignVoters(firstShard, 0, 1, 2)
	scenario.assignVoters(firstShard+1, 3, 4, 5)
	scenario.setRetention(1, 2, time.Minute)
	scenario.putKey(1, 1)
	scenario.runFor(55 * time.Second)
	for _, offset := range []time.Duration{-10 * time.Minute, 0} {
		scenario.machines[4].setClockOffset(offset)
		scenario.machines[5].setClockOffset(offset)
		scenario.runFor(3 * time.Second)
	}
	scenario.runFor(2 * maxRetentionLag)
	assert.NotEmpty(knownbug.ExpectFailure(t, "local-clock-step-delays-all-retention"), scenario.history.retention.purges)
	require.Positive(t, scenario.countOverdueShards())
	scenario.runFor(time.Minute)
	require.Len(t, scenario.history.retention.purges, 1)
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
	assert.NotEmpty(knownbug.ExpectFailure(t, "clock-step-hides-stale-span"), coverage.ListStaleSpans())
}
