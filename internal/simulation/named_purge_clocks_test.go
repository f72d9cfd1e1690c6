package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNameSurvivesClocksThatPassTheReceiptRetention(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("job", 1)).Error)
		scenario.runFor(time.Second)
		scenario.servePut(gateway, 1)
		scenario.eraseKeys(gateway, 2, 9)
		scenario.runFor(3 * time.Second)
		for _, machine := range scenario.machines[:3] {
			machine.setClockOffset(365 * 24 * time.Hour)
		}
		scenario.runFor(3 * time.Second)
		scenario.powerOffAll() // No process remembers the true time.
		scenario.runFor(5 * time.Second)
		scenario.correctClocks()
		scenario.runFor(2 * time.Second)
		require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("job", 1)).Error)
		require.True(t, scenario.hasRow(gateway, 1))
	})
}

// The first run's clock is ahead, so its ID is refused after it has claimed a cutoff that is too high.
func TestRerunWithACorrectedClockKeepsItsLowerCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, first, rerun := scenario.t, scenario.makePurge("job", 1, 2), scenario.makePurge("job", 1, 2)
		first.Purge.CutoffArgument, rerun.Purge.CutoffArgument = "older than 1h", "older than 1h"
		rerun.Cutoff = scenario.servePut(gateway, 1)
		first.Cutoff = scenario.servePut(gateway, 2)
		first.Id.Timestamp += uint64(time.Hour)
		require.NotNil(t, scenario.serveWrite(gateway, first).Error)
		preview, _ := scenario.previewPurge(gateway, rerun)
		require.Nil(t, scenario.serveWrite(gateway, rerun).Error)
		require.False(t, scenario.hasRow(gateway, 1))
		require.True(t, scenario.hasRow(gateway, 2))
		require.Equal(t, rerun.Cutoff, preview.GetCutoff())
	})
}
