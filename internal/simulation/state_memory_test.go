package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestSealsAboveTheirBudgetRefuseOnlyNewSeals(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.budgets.SealBytes = 2, 12 })
	gateway := scenario.machines[0]
	changeSeal := func(start, end int, isRemoval bool) *pb.Error {
		return scenario.serveSealChange(gateway, scenario.newSealRequest(makeKeySpan(start, end)), isRemoval)
	}
	require.Nil(t, changeSeal(8, 9, false))
	require.ErrorContains(t, changeSeal(6, 7, false), "that --memory leaves them")
	require.ErrorContains(t, changeSeal(1, 7, false), "that --memory leaves them", "the participant is above its budget")
	require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makeSealedPurge("", 6)).Error, "that --memory leaves them")
	scenario.servePut(gateway, 1)
	scenario.servePurge(gateway, scenario.makePurge("", 6))
	require.Nil(t, changeSeal(8, 9, true))
	require.Nil(t, changeSeal(6, 7, false))
}

func TestTombstonesThatFillTheirBudgetLeaveBeforeTheErasureDeadline(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline, parameters.budgets.TombstoneBytes = 5*time.Second, time.Hour, 64<<10
	})
	gateway := scenario.machines[0]
	scenario.servePut(gateway, 2)
	require.Nil(t, scenario.serveAndMeasure(gateway, scenario.makeLargePurge("", 1)))
	require.NotNil(t, scenario.serveAndMeasure(gateway, scenario.makeLargePurge("", 1)))
	scenario.runFor(3 * scenario.historyDuration)
	require.Zero(t, gateway.node.Store.GetStats().TombstoneBytes)
	require.Nil(t, scenario.serveAndMeasure(gateway, scenario.makeLargePurge("", 1)))
}
