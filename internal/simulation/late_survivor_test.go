package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLateNodeWithAnOldBootRemovesNoYoungRow(t *testing.T) {
	t.Parallel()
	assert.Zero(t, countEarlyPurgesWithLateNode(t, func(*scenario) {}))
}

func TestLateNodeRemovesNoYoungRowAfterAStepDuringASecondOutage(t *testing.T) {
	t.Parallel()
	purgeCount := countEarlyPurgesWithLateNode(t, func(scenario *scenario) {
		for _, machine := range scenario.machines[:founderCount] {
			machine.powerOff(time.Second)
		}
	})
	assert.Zero(t, purgeCount)
}

// countEarlyPurgesWithLateNode starts the only node that has measured an outage after a write and a step of the clocks.
func countEarlyPurgesWithLateNode(t *testing.T, beforeStep func(*scenario)) int {
	const keep, outage = time.Minute, 2 * time.Minute
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.machineCount = founderCount + 1 })
	scenario.setRetention(1, 9, keep)
	scenario.runFor(15 * time.Second)
	for _, machine := range scenario.machines[:founderCount] {
		machine.powerOff(outage)
	}
	scenario.machines[founderCount].kill(outage + 30*time.Second)
	scenario.runFor(outage + 10*time.Second)
	writeTime := scenario.getTime()
	scenario.putKey(1, 1)
	beforeStep(scenario)
	scenario.stepAllClocks(time.Hour)
	scenario.runFor(15 * time.Second)
	require.Empty(t, scenario.history.retention.purges)
	scenario.runFor(writeTime + keep - 5*time.Second - scenario.getTime())
	return len(scenario.history.retention.purges)
}

func TestNodeThatHasMeasuredAnOutageRemovesNoYoungRow(t *testing.T) {
	t.Parallel()
	const keep, outage = time.Minute, 2 * time.Minute
	// Each function makes the node absent, and returns what ends that.
	for name, removeNode := range map[string]func(*scenario, *machine) func(){
		"partitioned": func(scenario *scenario, survivor *machine) func() {
			scenario.isolateMachines(survivor)
			return func() { scenario.isolateMachines() }
		},
		"stopped": func(_ *scenario, survivor *machine) func() {
			survivor.kill(outage + 12*time.Second)
			return func() {}
		},
	} {
		for stepName, setClocks := range map[string][2]time.Duration{
			"clocks step forwards":                      {0, time.Hour},
			"clocks omit the outage until a correction": {-outage, 0},
		} {
			for _, stepDelay := range []time.Duration{0, 1900 * time.Millisecond, 5 * time.Second} {
				t.Run(name+", "+stepName+" after "+stepDelay.String(), func(t *testing.T) {
					t.Parallel()
					scenario := startScenario(t, 1, func(parameters *parameters) { parameters.machineCount = founderCount + 1 })
					scenario.setRetention(1, 9, keep)
					scenario.runFor(15 * time.Second)
					returnNode := removeNode(scenario, scenario.machines[founderCount])
					for _, machine := range scenario.machines[:founderCount] {
						machine.powerOff(outage)
						machine.setClockOffset(setClocks[0])
					}
					scenario.runFor(outage + 10*time.Second)
					writeTime := scenario.getTime()
					scenario.putKey(1, 1)
					returnNode()
					scenario.runFor(stepDelay)
					scenario.stepAllClocks(setClocks[1])
					scenario.runFor(writeTime + keep - scenario.getTime())
					require.Empty(t, scenario.history.retention.purges)
					scenario.runFor(3 * maxRetentionLag)
					require.Len(t, scenario.history.retention.purges, 1)
				})
			}
		}
	}
}

func TestLateNodeEndsTheDelayOfAnOutage(t *testing.T) {
	t.Parallel()
	const keep, outage = 2 * time.Minute, 2 * time.Minute
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.machineCount = founderCount + 1 })
	scenario.setRetention(1, 9, keep)
	scenario.runFor(15 * time.Second)
	scenario.putKey(1, 1)
	for _, machine := range scenario.machines[:founderCount] {
		machine.powerOff(outage)
	}
	scenario.machines[founderCount].kill(outage + 30*time.Second)
	scenario.runFor(outage + 30*time.Second + 2*maxRetentionLag)
	require.Len(t, scenario.history.retention.purges, 1)
}

func TestSuspensionOfOneMachineDelaysNoRow(t *testing.T) {
	t.Parallel()
	const keep = 90 * time.Second
	for seed := range 4 * founderCount {
		scenario, index := startScenario(t, uint64(seed), nil), seed%founderCount
		scenario.setRetention(1, 9, keep)
		scenario.runFor(15 * time.Second)
		writeTime := scenario.getTime()
		scenario.putKey(1, 1)
		resume := scenario.machines[index].freeze()
		if seed%2 == 0 { // Otherwise the messages wait for it.
			scenario.isolateMachines(scenario.machines[index])
		}
		scenario.runFor(time.Minute - time.Duration(seed)*1100*time.Millisecond)
		scenario.isolateMachines()
		resume()
		scenario.runFor(writeTime + keep + maxRetentionLag - scenario.getTime())
		assert.Len(t, scenario.history.retention.purges, 1, "seed %d", seed)
	}
}

func TestRetentionKeepsItsLagWhenProcessesStopAndStartInAnyOrder(t *testing.T) {
	t.Parallel()
	const keep = 3 * time.Minute
	for seed := range uint64(20) {
		scenario := startScenario(t, seed, func(parameters *parameters) { parameters.machineCount = founderCount + int(seed%3) })
		scenario.setRetention(1, 9, keep)
		scenario.runFor(15 * time.Second)
		writeTime := scenario.getTime()
		scenario.putKey(1, 1)
		for _, index := range scenario.random.Perm(len(scenario.machines)) {
			scenario.machines[index].kill(drawDuration(scenario.random, time.Minute, 2*time.Minute))
			scenario.runFor(drawDuration(scenario.random, time.Second, 12*time.Second))
		}
		scenario.runFor(writeTime + keep + 2*maxRetentionLag - scenario.getTime())
		assert.Len(t, scenario.history.retention.purges, 1, "seed %d", seed)
	}
}
