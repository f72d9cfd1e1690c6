package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// Only the last node to start has measured the outage, so it raises the elapsed time after the step.
func TestLateNodeWithAnOldBootRemovesNoYoungRow(t *testing.T) {
	t.Parallel()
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
	scenario.stepAllClocks(time.Hour)
	scenario.runFor(15 * time.Second)
	require.Empty(t, scenario.history.retention.purges)
	scenario.runFor(writeTime + keep - 5*time.Second - scenario.getTime())
	assert.Empty(knownbug.ExpectFailure(t, "late-survivor-removes-young-rows"), scenario.history.retention.purges)
}
