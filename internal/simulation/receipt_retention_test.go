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
