package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/knownbug"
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
	if assert.Nil(knownbug.ExpectFailure(t, "result-evicted-before-retry"), retry.Error) {
		require.Equal(t, first.Write.CommitTimestamp, retry.Write.CommitTimestamp)
	} else {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, retry.Error.Code)
	}
}

func TestRecentResultsStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, limitResultMemory)
	gateway := scenario.listVoters()[0]
	scenario.sendPutsOfNewClients(gateway)
	assert.Less(knownbug.ExpectFailure(t, "known-tombstone-memory"), gateway.node.Store.GetStats().ResultBytes, int64(2*smallResultBudgetBytes))
}

// requireWritesOfNewClients sends a purge, a named purge, a put and a point delete of the key keyIndex, each with a new client ID.
func (scenario *scenario) requireWritesOfNewClients(gateway *machine, keyIndex int) {
	key := makeKey(keyIndex)
	for index, write := range []*pb.WriteRequest{
		scenario.makePurge("", keyIndex),
		scenario.makePurge(fmt.Sprint("job", keyIndex), keyIndex),
		{Mutations: []*pb.Mutation{{Key: key, Value: scenario.drawValue()}}},
		{Mutations: []*pb.Mutation{{Key: key, Delete: true}}},
	} {
		write.Id = scenario.makePutOfNewClient(uint64(10000 + 10*keyIndex + index)).Write.Id
		require.Nil(scenario.t, scenario.serveWrite(gateway, write).Error, "write %d of key %d", index, keyIndex)
	}
}

func TestResultsBlockNoWriteAfterSplitsAndARestart(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, limitResultMemory)
	gateway := scenario.listVoters()[0]
	for index := range uint64(60) {
		require.Nil(t, scenario.serveOnGateway(gateway, scenario.makePutOfNewClient(1000+index)).Error)
	}
	for keyIndex := 2; keyIndex <= 8; keyIndex++ {
		scenario.splitAt(keyIndex)
	}
	scenario.killAllProcesses(time.Second)
	scenario.runFor(10 * time.Second)
	scenario.requireWritesOfNewClients(gateway, 1)
	scenario.requireWritesOfNewClients(gateway, 8)
}

func TestResultsOfSingleUseClientsBlockNoWrite(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, limitResultMemory)
	gateway := scenario.listVoters()[0]
	scenario.sendPutsOfNewClients(gateway)
	scenario.requireWritesOfNewClients(gateway, 1)
}
