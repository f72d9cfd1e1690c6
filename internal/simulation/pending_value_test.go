package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/transport"
)

// The home shard loses its quorum between the Decide and the Finish of a cross-shard write, which is acknowledged.
func TestAcknowledgedWriteWithoutItsHomeShardKeepsNoPurgedValue(t *testing.T) {
	t.Parallel()
	scenario := startWithNewLeaders(t)
	put := scenario.makePut(9)
	isDecided := false
	scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
		isDecided = isDecided || request.Command.GetOrder() != nil
		return false
	})
	gateway := scenario.machines[4]
	var response *pb.Response
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1)}, put.Mutations[0]}, HomePosition: 1}
	gateway.process.Post(func() { gateway.node.Serve(&pb.Request{Write: write}, func(result *pb.Response) { response = result }) })
	require.True(t, scenario.runUntil(func() bool { return isDecided }, time.Second))
	scenario.dropShardMessages(firstShard)
	require.True(t, scenario.runUntil(func() bool { return response != nil }, time.Second))
	require.Nil(t, response.Error)
	scenario.runFor(time.Second)
	require.Empty(t, scenario.machines[2].findReplica(firstShard+1).GetState().Prepared)
	require.Len(t, scenario.machines[1].findReplica(firstShard).GetState().Pending, 1)

	receipt := scenario.purgeKeys(9, 10)
	scenario.runFor(scenario.erasureDeadline)
	require.NotEqual(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	assert.Zero(knownbug.ExpectFailure(t, "acknowledged-value-stays"), scenario.countNodesWithValue(put))
	scenario.world.SetFilter(nil)
	scenario.requireErasure(receipt)
	assert.Zero(t, scenario.countNodesWithValue(put))
}

// A write over three shards is acknowledged before the other two log its Resolve. Its home shard stays healthy.
func TestAcknowledgedWriteWithoutItsParticipantsKeepsNoPurgedValue(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) { shortenHistory(parameters); parameters.shardCount = 3 })
	scenario.transferLeader(firstShard, scenario.machines[1])
	scenario.transferLeader(firstShard+1, scenario.machines[2])
	scenario.transferLeader(firstShard+2, scenario.machines[2])
	scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetResolve() != nil })
	scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
		return 0, isFloorRequest(channel, payload) // With a floor, Order resolves the parts.
	})
	write := scenario.makePuts(1, scenario.keyCount/2, scenario.keyCount-1)
	write.HomePosition = 1
	require.Nil(t, scenario.serveWrite(scenario.machines[4], write).Error)
	scenario.runFor(time.Second)
	home := scenario.machines[1].findReplica(firstShard).GetState()
	require.Empty(t, home.Prepared)
	require.Len(t, home.Pending, 1)

	receipt := scenario.purgeKeys(1, 2)
	scenario.runFor(scenario.erasureDeadline)
	require.NotEqual(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	assert.Zero(t, scenario.countNodesWithValue(write))
	scenario.world.SetFilter(nil)
	scenario.requireErasure(receipt)
	assert.Zero(t, scenario.countNodesWithValue(write))
}

func TestPartIsResolvedSoonAfterALongLossOfItsOrder(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		removeFault := scenario.dropOrders()
		scenario.requireAnswer(scenario.startCall(scenario.home, newCrossShardPut("value")), time.Second)
		scenario.runFor(22 * time.Second)
		removeFault()
		isResolved := func() bool { return len(scenario.participant.findReplica(participantShard).GetState().Prepared) == 0 }
		require.True(scenario.t, scenario.waitUntil(isResolved, 13*time.Second))
	})
}
