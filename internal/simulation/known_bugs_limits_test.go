package simulation

import (
	"fmt"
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

// putRowsUnderKey writes rowCount rows, whose keys extend that of keyIndex. The checker does not see them.
func (scenario *scenario) putRowsUnderKey(keyIndex, rowCount, valueBytes int) {
	write := new(pb.WriteRequest)
	for index := range rowCount {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(makeKey(keyIndex), "/%06d", index), Value: make([]byte, valueBytes)})
	}
	require.Nil(scenario.t, scenario.serveWrite(scenario.machines[0], write).Error)
}

func TestReadsThatWaitForAnUnresolvedKeyDelayNoOtherKey(t *testing.T) {
	t.Parallel()
	tryUnrelatedGet := func(valueBytes int) bool {
		scenario := startScenario(t, 1, addSecondShard)
		gateway := scenario.machines[2]
		scenario.transferLeader(firstShard, scenario.machines[0])
		scenario.transferLeader(firstShard+1, scenario.machines[1])
		require.Nil(t, scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(9), Value: make([]byte, valueBytes)}}}).Error)
		require.True(t, scenario.hasRow(gateway, 9))

		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			return request.Command.GetOrder() != nil || request.GetDecision != nil
		})
		write := scenario.makePuts(1, 7)
		write.HomePosition = 1
		scenario.startCall(scenario.machines[0], &pb.Request{Write: write})
		scenario.runFor(time.Second)
		var blocked *startedCall
		for range 64 {
			blocked = scenario.startCall(gateway, newLatestGet(7))
		}
		require.False(t, scenario.endsWithin(blocked, 100*time.Millisecond))
		unrelated := scenario.startCall(gateway, newLatestGet(9))
		isAnswered := scenario.endsWithin(unrelated, 500*time.Millisecond) && unrelated.response.Error == nil
		scenario.world.SetFilter(nil)
		require.NotNil(t, scenario.requireAnswer(blocked, 10*time.Second).Get.Row)
		return isAnswered
	}
	require.True(t, tryUnrelatedGet(1<<10))
	require.True(t, tryUnrelatedGet(1<<20))
}

func TestGatewayDoesNotForwardABatchAboveTheOperationLimit(t *testing.T) {
	t.Parallel()
	const operationLimit = 1000
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.shardCount, parameters.budgets.CrossShardOperationCount = 2, operationLimit
	})
	scenario.transferLeader(firstShard, scenario.machines[0])
	scenario.transferLeader(firstShard+1, scenario.machines[1])
	write := scenario.makePuts(9)
	for index := range 10 * operationLimit {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(makeKey(1), "/%06d", index)})
	}
	largestMessageBytes := 0
	scenario.world.SetFilter(func(_, _ identity.NodeID, _ transport.Channel, payload []byte) bool {
		largestMessageBytes = max(largestMessageBytes, len(payload))
		return true
	})
	require.ErrorContains(t, scenario.serveOnGateway(scenario.machines[2], &pb.Request{Write: write}).Error, "write smaller batches")
	assert.Less(knownbug.ExpectFailure(t, "resent-batch-memory"), largestMessageBytes, write.SizeVT()/2)
}
