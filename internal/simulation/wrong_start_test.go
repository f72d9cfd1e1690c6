package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHistoryOutlastsAStartUnderClocksThatAreAhead(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.requireCondition(func() bool { return scenario.listVoters()[0].findReplica(firstShard).GetState().GCThreshold != 0 })
		scenario.putKey(1, 1)
		beforePurge := scenario.history.highestTimestamp
		scenario.purgeAll()
		scenario.restartAhead(24 * time.Hour)
		scenario.restartAhead(24 * time.Hour)
		scenario.correctClocks()
		scenario.runFor(time.Second)
		response := scenario.sendOnce(scenario.machines[0], newFullScan(beforePurge))
		require.Nil(scenario.t, response.Error)
		require.EqualValues(scenario.t, 1, response.Scan.RowCount)
	})
}

func TestErasureResumesAfterALongOutage(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		scenario.putKey(1, 1)
		scenario.powerOffAll()
		scenario.world.AdvanceWallTime(24 * time.Hour)
		scenario.requireProgress(scenario.findProblem)
		scenario.requireErasure(scenario.purgeKeys(1, 2))
	})
}
