package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestMarkedBoundOfALostShardDelaysNoErasureInThePreviousShard(t *testing.T) {
	t.Parallel()
	var boundReceipt *pb.Purge
	scenario, gateway, survivor := recoverWithoutOneMajority(t, func(scenario *scenario) {
		boundReceipt = scenario.purgeKeys(intactShardKey+2, lostShardKey) // It covers the lost shard's start key.
		scenario.runFor(time.Second)
		scenario.checkpointAllShards()
		scenario.mergesAutomatically = true // From the restart on. Without merges, no bound delays erasure.
	})
	scenario.runFor(10 * time.Second)
	require.Nil(t, scenario.tryFinishRecovery(gateway))
	require.NotZero(t, survivor.node.Store.FindReplica(firstShard+1).GetState().Boundary.GetPurgeTimestamp())
	put, keySuffix := scenario.makePut(intactShardKey), []byte("/Zq8xW3mK7")
	put.Mutations[0].Key = append(makeKey(intactShardKey), keySuffix...)
	require.Nil(t, scenario.serveWrite(gateway, put).Error)
	require.Positive(t, gateway.countValue(keySuffix))
	receipt := scenario.purgeKeys(intactShardKey, intactShardKey+1)
	scenario.runFor(scenario.erasureDeadline)
	require.Zero(t, scenario.countNodesWithValue(put))
	for _, machine := range scenario.listRunning() {
		require.Zero(t, machine.countValue(keySuffix))
	}

	survivor.kill(time.Millisecond)
	for range 20 {
		require.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
		require.NotEqual(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(boundReceipt).State, "the start key remains")
		scenario.runFor(time.Second)
	}
	require.NoError(t, scenario.failure)
}

func TestPurgedBoundAfterALostShardIsErased(t *testing.T) {
	t.Parallel()
	const boundKey = lostShardKey + 1
	scenario, gateway, _ := recoverWithoutOneMajority(t, func(scenario *scenario) {
		scenario.splitAt(boundKey)
		scenario.runFor(time.Second)
		scenario.assignVoters(scenario.machines[0].node.Routes.Find(makeKey(boundKey)).Shard.GetShardID(), 0, 1, 2)
		scenario.servePut(scenario.machines[0], boundKey)
		scenario.checkpointAllShards()
		scenario.mergesAutomatically = true
	})
	scenario.runFor(10 * time.Second)
	require.Nil(t, scenario.tryFinishRecovery(gateway))
	scenario.requireErasure(scenario.purgeKeys(boundKey+1, boundKey+2)) // It does not cover the bound.

	receipt := scenario.purgeKeys(boundKey, boundKey+1)
	scenario.runFor(4 * scenario.erasureDeadline)
	isErased := scenario.describeErasure(receipt).State == pb.PurgeState_PURGE_STATE_ERASED
	if isErased {
		require.NotEqual(t, makeKey(boundKey), gateway.node.Routes.Find(makeKey(boundKey)).Shard.Start)
	}
	require.NoError(t, scenario.failure)
	assert.True(knownbug.ExpectFailure(t, "lost-shard-keeps-next-bound"), isErased)
}
