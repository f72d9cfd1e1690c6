package simulation

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

func TestWaitingAddsShareTheirRounds(t *testing.T) {
	t.Parallel()
	const writeCount = 300
	for index, counters := range [][]int{{8}, {2, 8}} {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			scenario := startTwoShardScenario(t, uint64(index))
			participant := scenario.machines[2].findReplica(participantShard)
			startIndex := participant.GetState().AppliedIndex
			var writes []*pb.WriteRequest
			for range writeCount {
				writes = append(writes, scenario.makeCountedWrite(1, counters...))
			}
			responses := sendAttempts(scenario.machines[1], writes...)
			scenario.waitForResponses(responses, 30*time.Second)
			for _, counter := range counters {
				scenario.requireTotal(counter, writeCount)
			}
			// A write with its own round takes three entries.
			require.Less(t, participant.GetState().AppliedIndex-startIndex, uint64(writeCount))
		})
	}
}

func TestWaitingAddsWithOneNonceCommitOnce(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	writes := []*pb.WriteRequest{scenario.makeCountedWrite(1, 8)}
	for range 5 {
		write := scenario.makeCountedWrite(1, 8)
		write.Preconditions = append(write.Preconditions, &pb.Precondition{Key: makeKey(9), IfAbsent: true})
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: makeKey(9)})
		writes = append(writes, write)
	}
	responses := sendAttempts(scenario.machines[1], writes...)
	scenario.waitForResponses(responses, time.Second)
	require.Nil(t, responses[1].Error)
	for _, response := range responses[2:] {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, response.Error.GetCode())
	}
	scenario.requireTotal(8, 2)
}

// startCounterGroup returns once a group of adds of counter 8, with the home keys homeIndexes, is about to read it. The returned
// function delivers those reads, and returns the final answers, after which the counter must have every committed add and no other.
func (scenario *scenario) startCounterGroup(homeIndexes ...int) (finish func() []pb.ErrorCode) {
	writes := []*pb.WriteRequest{scenario.makeCountedWrite(1, 8)}
	for _, index := range homeIndexes {
		writes = append(writes, scenario.makeCountedWrite(index, 8))
	}
	const readDelay = 1500 * time.Millisecond
	var delayed []*coordinatorpb.OperandQuery
	remove := scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
		if query := decodeShardRequest(channel, payload).GetReadOperands(); query.GetGroupTimestamp() != 0 {
			delayed = append(delayed, query)
			return readDelay, false
		}
		return 0, false
	})
	sendAttempts(scenario.machines[1], writes...)
	require.True(scenario.t, scenario.runUntil(func() bool { return len(delayed) == len(homeIndexes) }, time.Second))
	remove()
	return func() (codes []pb.ErrorCode) {
		scenario.runFor(2 * readDelay)
		committedCount := 0
		for _, write := range writes {
			failure := scenario.serveOnGateway(scenario.machines[4], &pb.Request{Write: write}).Error
			if codes = append(codes, failure.GetCode()); failure == nil {
				committedCount++
			}
		}
		scenario.requireTotal(8, committedCount)
		return codes[1:]
	}
}

func TestLaterLeaderAbortsACounterGroup(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	finish := scenario.startCounterGroup(1, 1, 1)
	scenario.transferLeader(firstShard, scenario.machines[3])
	require.Equal(t, slices.Repeat([]pb.ErrorCode{pb.ErrorCode_ERROR_CODE_ABORTED}, 3), finish())
}

func TestAddAbortsIfASplitHasMovedThePrecedingOne(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	finish := scenario.startCounterGroup(1, 4, 1)
	scenario.splitAt(3)
	require.Equal(t, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_ABORTED, pb.ErrorCode_ERROR_CODE_ABORTED}, finish())
}
