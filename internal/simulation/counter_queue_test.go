package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
)

// These tests have more adds than the checker can tell apart, so they check the responses themselves.
// machines[1] leads the keys 0 to 4, and machines[2] the keys 5 to 9.

// makeCountedWrite returns a write whose home shard has the key homeIndex, and which adds 1 to each counter.
func (scenario *scenario) makeCountedWrite(homeIndex int, counterIndexes ...int) *pb.WriteRequest {
	write := &pb.WriteRequest{
		Id:            &pb.RequestId{ClientId: scenario.random.Uint64() | 1, Sequence: 1, Timestamp: uint64(hlc.FromTime(scenario.world.GetWallTime()))},
		Preconditions: []*pb.Precondition{{Key: makeKey(homeIndex), IfAbsent: true}},
	}
	for _, index := range counterIndexes {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: makeCounterKey(index), Computation: &pb.Computation{Add: new(int64(1))}})
	}
	return write
}

// sendAttempts makes one attempt of each write on leader, in order. Each element of the result is nil until its response arrives.
func sendAttempts(leader *machine, writes ...*pb.WriteRequest) []*pb.Response {
	responses := make([]*pb.Response, len(writes))
	leader.process.Post(func() {
		for index, write := range writes {
			leader.node.Store.Serve(&pb.Request{Write: proto.CloneOf(write)}, func(response *pb.Response) { responses[index] = proto.CloneOf(response) })
		}
	})
	return responses
}

func (scenario *scenario) waitForResponses(responses []*pb.Response, timeout time.Duration) {
	require.True(scenario.t, scenario.runUntil(func() bool {
		for _, response := range responses {
			if response == nil {
				return false
			}
		}
		return true
	}, timeout), "an attempt has no response after %v", timeout)
}

func (scenario *scenario) requireTotal(counterIndex, expected int) {
	response := scenario.serveOnGateway(scenario.machines[4], &pb.Request{Get: &pb.GetRequest{Key: makeCounterKey(counterIndex)}})
	require.Nil(scenario.t, response.Error)
	total, _, _ := pb.DecodeCounter(response.Get.GetRow().GetValue())
	require.EqualValues(scenario.t, expected, total)
}

func TestConcurrentAddsOfACounterCommitInTheirOrderOfArrival(t *testing.T) {
	t.Parallel()
	const writeCount = 200
	// The writes cycle through the lists of counters. Each list has the first counter of the first one.
	for index, cycle := range [][][]int{{{8}}, {{2, 8}}, {{2, 8}, {2}, {2}}, {{8, 9}, {2, 8}, {8}}} {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			scenario := startTwoShardScenario(t, uint64(index))
			var writes []*pb.WriteRequest
			for position := range writeCount {
				writes = append(writes, scenario.makeCountedWrite(1, cycle[position%len(cycle)]...))
			}
			responses := sendAttempts(scenario.machines[1], append(writes, writes[writeCount/2])...)
			scenario.waitForResponses(responses, 30*time.Second)
			previous := uint64(0)
			for position, response := range responses[:writeCount] {
				require.Nil(t, response.Error, "write %d", position)
				require.Greater(t, response.Write.CommitTimestamp, previous, "write %d", position)
				previous = response.Write.CommitTimestamp
			}
			require.Equal(t, responses[writeCount/2].Write.CommitTimestamp, responses[writeCount].Write.GetCommitTimestamp(), "the retry")
			scenario.requireTotal(cycle[0][0], writeCount)
		})
	}
}

// prepareAddFromOtherHome returns once the second shard has prepared an add of counter 8, whose home is the first shard.
func (scenario *scenario) prepareAddFromOtherHome() {
	isPrepared := false
	scenario.machines[2].node.Store.Subscribe(store.Observer{OnLeaderState: func(_ identity.ShardID, state *shard.State) {
		isPrepared = isPrepared || len(state.Prepared) > 0
	}})
	sendAttempts(scenario.machines[1], scenario.makeCountedWrite(1, 8))
	require.True(scenario.t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
}

func TestAddWaitsForThePartOfAnotherHomeShard(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	scenario.prepareAddFromOtherHome()
	responses := sendAttempts(scenario.machines[2], scenario.makeCountedWrite(7, 8))
	scenario.waitForResponses(responses, time.Second)
	require.Nil(t, responses[0].Error)
	scenario.requireTotal(8, 2)
}

func TestAddThatOutwaitsItsTimeoutIsNotLogged(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	scenario.prepareAddFromOtherHome()
	leader, responses := scenario.machines[2], make([]*pb.Response, 2)
	scenario.machines[1].process.Pause()
	scenario.world.Schedule(50*time.Millisecond, scenario.machines[1].process.Resume)
	leader.process.Post(func() {
		for index, milliseconds := range []uint32{20, 2000} {
			request := &pb.Request{Write: scenario.makeCountedWrite(7, 8), TimeoutMilliseconds: milliseconds}
			leader.node.Store.Serve(request, func(response *pb.Response) { responses[index] = proto.CloneOf(response) })
		}
	})
	scenario.waitForResponses(responses, time.Second)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, responses[0].Error.GetCode())
	require.Nil(t, responses[1].Error)
	scenario.requireTotal(8, 2)
}

func TestAddsBehindAStalledPartAreRefusedBeforeTheirAttemptsTimeOut(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	scenario.prepareAddFromOtherHome()
	scenario.dropShardMessages(firstShard)
	var writes []*pb.WriteRequest
	for index := range 50 {
		writes = append(writes, scenario.makeCountedWrite(7, []int{8, 2}[:1+index%2]...))
	}
	responses := sendAttempts(scenario.machines[2], writes...)
	scenario.waitForResponses(responses, routing.AttemptTimeout)
	for _, response := range responses {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_CONFLICT, response.Error.GetCode())
	}
}

func TestWaitingAddsAreAnsweredAfterAChangeOfLeaderAndLeaveMemoryForOtherWrites(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	var writes []*pb.WriteRequest
	for range 5000 {
		writes = append(writes, scenario.makeCountedWrite(1, 8))
	}
	responses := sendAttempts(scenario.machines[1], append(writes, scenario.makeCountedWrite(1, 2))...)
	scenario.waitForResponses(responses[len(writes):], time.Second)
	require.Nil(t, responses[len(writes)].Error, "the add of another counter")
	scenario.transferLeader(firstShard, scenario.machines[3])
	scenario.waitForResponses(responses, time.Second)
}
