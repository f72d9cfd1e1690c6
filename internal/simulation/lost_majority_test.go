package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const intactShardKey, lostShardKey = 1, 9

// recoverWithoutOneMajority returns a successor in which the second data shard has only its replica on survivor.
// prepareLoss runs just before the power fails.
func recoverWithoutOneMajority(t *testing.T, prepareLoss func(*scenario)) (_ *scenario, gateway, survivor *machine) {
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
	prepareLoss(scenario)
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
	scenario, gateway, survivor := recoverWithoutOneMajority(t, func(*scenario) {})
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
	for _, isCheckpointed := range []bool{true, false} {
		scenario, gateway, survivor := recoverWithoutOneMajority(t, func(scenario *scenario) {
			if isCheckpointed {
				scenario.runFor(time.Second)
				scenario.checkpointAllShards()
			}
		})
		scenario.runFor(10 * time.Second)
		require.Nil(t, scenario.tryFinishRecovery(gateway))
		put := scenario.makePut(intactShardKey)
		require.Nil(t, scenario.serveWrite(gateway, put).Error)
		receipt := scenario.purgeKeys(intactShardKey, intactShardKey+1)
		scenario.requireErasure(receipt)
		require.Zero(t, scenario.countNodesWithValue(put))

		survivor.kill(time.Millisecond)
		for range 20 {
			scenario.runFor(time.Second)
			require.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
		}
		require.NoError(t, scenario.failure)
	}
}

// The lost shard is the home of a batch, so its last replica has the batch's value for the intact shard.
func TestPurgeIsNotErasedWhileALostShardsLogHasItsValue(t *testing.T) {
	t.Parallel()
	var batch *pb.WriteRequest
	scenario, gateway, survivor := recoverWithoutOneMajority(t, func(scenario *scenario) {
		batch = scenario.makePuts(lostShardKey, intactShardKey)
		leader := scenario.machines[4]
		scenario.transferLeader(firstShard+1, leader)
		for _, stopped := range scenario.machines[2:4] {
			stopped.kill(forever)
		}
		leader.process.Post(func() {
			command := &shardpb.Command{Kind: &shardpb.Command_Write{Write: batch}}
			leader.node.Store.FindReplica(firstShard+1).Propose(command, func(shard.Result) {})
		})
		scenario.runFor(time.Second)
	})
	scenario.runFor(10 * time.Second)
	require.Nil(t, scenario.tryFinishRecovery(gateway))
	receipt := scenario.purgeKeys(intactShardKey, intactShardKey+1)
	scenario.runFor(4 * scenario.erasureDeadline)
	require.Positive(t, survivor.countValue(batch.Mutations[1].Value))
	require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, scenario.describeErasure(receipt).State)
}
