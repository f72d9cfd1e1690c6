package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// startThreeShardsWithOneTable returns shards that meet at the keys 3 and 6. Only the middle one has a table.
func startThreeShardsWithOneTable(t *testing.T) (_ *scenario, gateway *machine) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.givesUpEntries = 1, true })
	scenario.splitAt(3)
	scenario.splitAt(6)
	scenario.servePut(scenario.machines[0], 4)
	scenario.checkpointAllShards()
	return scenario, scenario.machines[0]
}

// requirePolicyAfterFinish sets a policy from startKey to key 9, finishes the recovery, and requires that the policy removes a row.
func (scenario *scenario) requirePolicyAfterFinish(gateway *machine, startKey int) {
	require.Nil(scenario.t, scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(startKey, 9).GetKeySpan(), keep: 30 * time.Second}))
	require.Nil(scenario.t, scenario.tryFinishRecovery(gateway))
	scenario.servePut(gateway, 7)
	require.True(scenario.t, scenario.hasRow(gateway, 7))
	scenario.runFor(time.Minute)
	require.False(scenario.t, scenario.hasRow(gateway, 7))
}

// Only the first shard checkpoints the policy, which also covers the lost shard and the last one.
func TestRecoveryIsFinishedAfterALostShardInterruptsAPolicyChange(t *testing.T) {
	scenario, gateway := startThreeShardsWithOneTable(t)
	scenario.setRetention(1, 9, time.Hour)
	scenario.runFor(time.Second)
	firstID := gateway.node.Routes.Find(makeKey(1)).Shard.GetShardID()
	for _, holder := range scenario.machines {
		holder.process.Post(func() { holder.node.Store.FindReplica(firstID).RequestCheckpoint() })
	}
	scenario.runFor(time.Second)
	scenario.recoverWithoutMiddleShard(gateway)
	require.Contains(t, scenario.tryFinishRecovery(gateway).GetMessage(), "only some shards")
	require.NotNil(t, scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(4, 5).GetKeySpan(), keep: time.Hour}))
	scenario.requirePolicyAfterFinish(gateway, 1)
}

// The change's home shard is the first one, or the lost one. The last shard has it only as prepared.
func TestRecoveryIsFinishedAfterALostShardStrandsAPreparedPolicyChange(t *testing.T) {
	for _, startKey := range []int{1, 4} {
		t.Run(fmt.Sprint("start key ", startKey), func(t *testing.T) {
			scenario, gateway := startThreeShardsWithOneTable(t)
			lastID, homeID := gateway.node.Routes.Find(makeKey(7)).Shard.GetShardID(), gateway.node.Routes.Find(makeKey(startKey)).Shard.GetShardID()
			scenario.transferLeader(homeID, scenario.machines[0])
			scenario.transferLeader(lastID, scenario.machines[1])
			scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
				return scenario.successor.plan == nil && (request.Command.GetOrder() != nil || request.Command.GetResolve() != nil)
			})
			_ = scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(startKey, 9).GetKeySpan(), keep: time.Hour})
			scenario.checkpointAllShards()
			require.Len(t, gateway.node.Store.FindReplica(lastID).GetCheckpointState().Prepared, 1)
			scenario.recoverWithoutMiddleShard(gateway)
			scenario.runFor(10 * time.Second)
			require.Empty(t, gateway.node.Store.FindReplica(lastID).GetState().Prepared)
			scenario.requirePolicyAfterFinish(gateway, 1)
		})
	}
}

func TestNewPolicyCannotOverlapAnotherInsideALostShard(t *testing.T) {
	scenario, gateway := startThreeShardsWithOneTable(t)
	scenario.setRetention(1, 5, time.Hour)
	scenario.checkpointAllShards()
	scenario.recoverWithoutMiddleShard(gateway)
	for _, startKey := range []int{3, 4} {
		failure := scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(startKey, 9).GetKeySpan(), keep: time.Hour})
		require.Contains(t, failure.GetMessage(), "a recovery has lost")
	}
	require.Nil(t, scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(1, 5).GetKeySpan(), keep: 2 * time.Hour}))
}

// The home shard of a batch is lost while its other part is prepared.
func TestIntactShardIsReadableAfterTheHomeShardOfItsPreparedWriteIsLost(t *testing.T) {
	scenario, gateway := startThreeShardsWithOneTable(t)
	lastID, homeID := gateway.node.Routes.Find(makeKey(7)).Shard.GetShardID(), gateway.node.Routes.Find(makeKey(4)).Shard.GetShardID()
	scenario.transferLeader(homeID, scenario.machines[0])
	scenario.transferLeader(lastID, scenario.machines[1])
	scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
		return scenario.successor.plan == nil && (request.Command.GetOrder() != nil || request.Command.GetResolve() != nil)
	})
	write := scenario.makePut(4)
	write.Mutations = append(write.Mutations, scenario.makePut(7).Mutations...)
	_ = scenario.tryWrite(write)
	scenario.checkpointAllShards()
	require.Len(t, gateway.node.Store.FindReplica(lastID).GetCheckpointState().Prepared, 1)
	scenario.recoverWithoutMiddleShard(gateway)
	scenario.runFor(10 * time.Second)
	scenario.servePut(gateway, 8)
	response := scenario.serveOnGateway(gateway, &pb.Request{Scan: &pb.ScanRequest{Span: makeKeySpan(6, 9)}})
	assert.Nil(knownbug.ExpectFailure(t, "lost-shard-blocks-intact-export"), response.Error)
}
