package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/recovery"
)

const intactShardKey, lostShardKey = 1, 9

// recoverWithoutOneMajority returns a successor in which the second data shard has only its replica on survivor.
func recoverWithoutOneMajority(t *testing.T, isCheckpointed bool) (_ *scenario, gateway, survivor *machine) {
	scenario := startScenario(t, 1, func(parameters *parameters) {
		configureThreeVotersOnSevenMachines(parameters)
		configureHolds(parameters)
		parameters.givesUpEntries = true
	})
	gateway, survivor = scenario.machines[0], scenario.machines[4]
	scenario.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	scenario.assignVoters(firstShard, 0, 1, 2)
	scenario.assignVoters(firstShard+1, 2, 3, 4)
	require.EqualValues(t, firstShard+1, gateway.node.Routes.Find(makeKey(lostShardKey)).Shard.Id)
	scenario.servePut(gateway, intactShardKey)
	scenario.servePut(gateway, lostShardKey)
	if isCheckpointed {
		scenario.runFor(time.Second)
		scenario.checkpointAllShards()
	}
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
	return scenario, gateway, survivor
}

func TestRecoveryRevivesIntactShardsBesideOneWithoutAMajority(t *testing.T) {
	t.Parallel()
	scenario, gateway, survivor := recoverWithoutOneMajority(t, false)
	requireOnlyIntactShardServes := func() {
		scenario.runFor(10 * time.Second)
		require.True(t, scenario.hasRow(gateway, intactShardKey))
		scenario.servePut(survivor, 2)
		require.NotNil(t, scenario.serveWrite(survivor, scenario.makePut(lostShardKey)).Error)
		require.False(t, isRecovered(survivor))
		require.Nil(t, scenario.tryFinishRecovery(gateway))
	}
	requireOnlyIntactShardServes()

	// A later recovery needs no second statement about the nodes that the first has excluded.
	scenario.recoverAmong(scenario.listRunning())
	requireOnlyIntactShardServes()
	require.NoError(t, scenario.failure)
}

func TestReplicaOfALostShardDelaysNoErasureInOtherShards(t *testing.T) {
	t.Parallel()
	isPurgeErased := func(isCheckpointed bool) bool {
		scenario, gateway, _ := recoverWithoutOneMajority(t, isCheckpointed)
		scenario.runFor(10 * time.Second)
		require.Nil(t, scenario.tryFinishRecovery(gateway))
		receipt := scenario.purgeKeys(intactShardKey, intactShardKey+1)
		scenario.runFor(2 * scenario.erasureDeadline)
		return scenario.describeErasure(receipt).State == pb.PurgeState_PURGE_STATE_ERASED
	}
	require.True(t, isPurgeErased(true))
	assert.True(knownbug.ExpectFailure(t, "lost-shard-replica-blocks-erasure"), isPurgeErased(false))
}
