package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
)

const smallResultBudgetBytes = 16 << 10

func limitResultMemory(parameters *parameters) {
	// Results may also use the budget of tombstones.
	parameters.budgets.ResultBytes, parameters.budgets.TombstoneBytes = smallResultBudgetBytes, smallResultBudgetBytes
}

// makePutOfNewClient returns the first write of clientID.
func (scenario *scenario) makePutOfNewClient(clientID uint64) *pb.Request {
	id := &pb.RequestId{ClientId: clientID, Sequence: 1, Timestamp: uint64(hlc.FromTime(scenario.world.GetWallTime()))}
	return &pb.Request{Write: &pb.WriteRequest{Id: id, Mutations: []*pb.Mutation{{Key: makeKey(1)}}}}
}

// sendPutsOfNewClients sends one put for each of 2,000 client IDs. The cluster may refuse them.
func (scenario *scenario) sendPutsOfNewClients(gateway *machine) {
	for index := range uint64(2000) {
		scenario.startCall(gateway, scenario.makePutOfNewClient(1000+index))
		scenario.runFor(100 * time.Microsecond)
	}
	scenario.runFor(2 * time.Second)
}

func TestRetryGetsItsFirstResultAfterWritesOfOtherClients(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, limitResultMemory)
	gateway, put := scenario.listVoters()[0], scenario.makePutOfNewClient(999)
	first := scenario.serveOnGateway(gateway, put)
	require.Nil(t, first.Error)
	scenario.sendPutsOfNewClients(gateway)
	scenario.runFor(time.Minute)
	retry := scenario.serveOnGateway(gateway, put)
	require.Nil(t, retry.Error)
	require.Equal(t, first.Write.CommitTimestamp, retry.Write.CommitTimestamp)
}

func TestRecentResultsStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, limitResultMemory)
	gateway := scenario.listVoters()[0]
	scenario.sendPutsOfNewClients(gateway)
	require.Less(t, gateway.node.Store.GetStats().ResultBytes, int64(2*smallResultBudgetBytes))
}

func TestFullResultBudgetRefusesOnlyThePutsOfNewClientsUntilResultsExpire(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, limitResultMemory)
	gateway, known := scenario.listVoters()[0], scenario.makePutOfNewClient(999)
	require.Nil(t, scenario.serveOnGateway(gateway, known).Error)
	var failure *pb.Error
	for clientID := uint64(1000); failure == nil && clientID < 3000; clientID++ {
		failure = scenario.serveOnGateway(gateway, scenario.makePutOfNewClient(clientID)).Error
	}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.GetCode())
	require.ErrorContains(t, failure, "reuse client IDs")

	next := scenario.makePutOfNewClient(999)
	next.Write.Id.Sequence = 2
	require.Nil(t, scenario.serveOnGateway(gateway, next).Error)
	scenario.servePurge(gateway, scenario.makePurge("job", 2))

	scenario.runFor(shard.RequestLifetime + time.Minute)
	require.Nil(t, scenario.serveOnGateway(gateway, scenario.makePutOfNewClient(5000)).Error)
}

func TestClientThatKeepsAllItsResultsBlocksNoOtherClient(t *testing.T) {
	t.Parallel()
	const budgetBytes = 64 << 10
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.budgets.ResultBytes, parameters.budgets.TombstoneBytes = budgetBytes, budgetBytes
	})
	gateway := scenario.listVoters()[0]
	sendPut := func(sequence, lowestUnanswered uint64) *pb.Error {
		put := scenario.makePutOfNewClient(999)
		put.Write.Id.Sequence, put.Write.LowestUnansweredSequence = sequence, lowestUnanswered
		return scenario.serveOnGateway(gateway, put).Error
	}
	var failure *pb.Error
	sequence := uint64(2)
	for ; failure == nil && sequence < 3000; sequence++ {
		failure = sendPut(sequence, 1)
	}
	require.ErrorContains(t, failure, "advance lowest_unanswered_sequence")
	require.Nil(t, scenario.serveOnGateway(gateway, scenario.makePutOfNewClient(1000)).Error)
	require.Nil(t, sendPut(1, 1))
	require.Nil(t, sendPut(sequence+1, sequence))
}
