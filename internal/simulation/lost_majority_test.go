package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery"
)

func TestRecoveryRevivesIntactShardsBesideOneWithoutAMajority(t *testing.T) {
	t.Parallel()
	const intactKey, lostKey = 1, 9
	scenario := startScenario(t, 1, func(parameters *parameters) {
		configureThreeVotersOnSevenMachines(parameters)
		parameters.givesUpEntries = true
	})
	gateway, survivor := scenario.machines[0], scenario.machines[4]
	scenario.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	scenario.assignVoters(firstShard, 0, 1, 2)
	scenario.assignVoters(firstShard+1, 2, 3, 4)
	require.EqualValues(t, firstShard+1, gateway.node.Routes.Find(makeKey(lostKey)).Shard.Id)
	scenario.servePut(gateway, intactKey)
	scenario.servePut(gateway, lostKey)
	for index, stopped := range scenario.machines {
		if index == 2 || index == 3 {
			stopped.powerOff(forever)
		} else {
			stopped.powerOff(time.Millisecond)
		}
	}
	scenario.runFor(10 * time.Second)
	require.NotNil(t, scenario.serveWrite(gateway, scenario.makePut(2)).Error)

	operator := scenario.newOperator(scenario.listRunning(), func(delay time.Duration) bool {
		scenario.runFor(delay)
		return true
	})
	destroyedIDs := []identity.NodeID{scenario.machines[2].id, scenario.machines[3].id}
	for count := range destroyedIDs {
		operator.DestroyedNodeIDs = destroyedIDs[:count]
		survey, err := operator.SurveyCluster()
		require.NoError(t, err)
		require.ErrorIs(t, survey.Refusal, recovery.ErrNoQuorum)
	}
	operator.DestroyedNodeIDs = destroyedIDs
	survey, err := operator.SurveyCluster()
	require.NoError(t, err)
	require.NoError(t, survey.Refusal)
	_, err = operator.FoundSuccessor(survey, 7)
	require.NoError(t, err)
	requireOnlyIntactShardServes := func() {
		scenario.runFor(10 * time.Second)
		require.True(t, scenario.hasRow(gateway, intactKey))
		scenario.servePut(survivor, 2)
		require.NotNil(t, scenario.serveWrite(survivor, scenario.makePut(lostKey)).Error)
		require.False(t, isRecovered(survivor))
		require.Nil(t, scenario.tryFinishRecovery(gateway))
	}
	requireOnlyIntactShardServes()

	// A later recovery needs no second statement about the nodes that the first has excluded.
	scenario.recoverAmong(scenario.listRunning())
	requireOnlyIntactShardServes()
	require.NoError(t, scenario.failure)
}
