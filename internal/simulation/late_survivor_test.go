package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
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
	assert.Zero(knownbug.ExpectFailure(t, "late-survivor-removes-young-rows"), purgeCount)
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
