package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestSlowKeyLeavesForwardingToOthersAndEndsWithItsTimeouts(t *testing.T) {
	t.Parallel()
	const requestCount, timeout = 20_000, time.Second
	scenario := startTwoShardScenario(t, 0)
	gateway, slowKey := scenario.machines[4], append(makeKey(1), "/slow/counter"...)
	scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return bytes.Equal(request.Key, slowKey) })
	codeCounts := map[pb.ErrorCode]int{}
	gateway.process.Post(func() {
		for range requestCount {
			request := &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: slowKey}}}}
			request.SetTimeout(timeout)
			gateway.node.Serve(request, func(response *pb.Response) { codeCounts[response.Error.GetCode()]++ })
		}
	})
	for _, index := range []int{2, 8} { // The first shares the slow key's shard.
		require.Nil(t, scenario.serveOnGateway(gateway, &pb.Request{Get: &pb.GetRequest{Key: makeKey(index)}}).Error)
	}
	require.Equal(t, map[pb.ErrorCode]int{pb.ErrorCode_ERROR_CODE_OVERLOADED: requestCount - 4096}, codeCounts)
	scenario.runFor(3 * timeout)
	require.Equal(t, 4096, codeCounts[pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN])
}

func TestSlowLargeWritesLeaveForwardingToOthers(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	gateway, slowKey, value := scenario.machines[4], append(makeKey(1), "/slow/file"...), make([]byte, 64<<10)
	scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return bytes.Equal(request.Key, slowKey) })
	gateway.process.Post(func() {
		for range 1100 {
			gateway.node.Serve(&pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: slowKey, Value: value}}}}, func(*pb.Response) {})
		}
	})
	require.Nil(t, scenario.serveOnGateway(gateway, &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(2), Value: value}}}}).Error)
}

func TestLeaderAdmitsForwardedRequestsButNotThoseOfTheCluster(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	gateway, leader := scenario.machines[4], scenario.machines[1]
	for _, test := range []struct {
		serve    func(*pb.Request, func(*pb.Response))
		isQueued bool
	}{{gateway.node.Coordinator.Serve, false}, {gateway.node.Serve, true}} {
		responses := make([]*pb.Response, 3000)
		gateway.process.Post(func() {
			for index := range responses {
				test.serve(&pb.Request{Get: &pb.GetRequest{Key: makeKey(1)}}, func(response *pb.Response) {
					require.Nil(t, response.Error)
					responses[index] = response
				})
			}
		})
		scenario.waitForResponses(responses, 5*time.Second)
		require.Equal(t, test.isQueued, leader.node.Admission.GetStats().Small.QueuedCount > 0)
	}
}

func TestForwardedReadPassesTheLargeReadsOfAnotherKey(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	gateway, largeKey := scenario.machines[4], append(makeKey(1), "/large"...)
	require.Nil(t, scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: largeKey, Value: make([]byte, 1<<20)}}}).Error)
	answeredCount, position := 0, 0
	gateway.process.Post(func() {
		for range 200 {
			gateway.node.Serve(&pb.Request{Get: &pb.GetRequest{Key: largeKey}}, func(*pb.Response) { answeredCount++ })
		}
		gateway.node.Serve(&pb.Request{Get: &pb.GetRequest{Key: makeKey(2)}}, func(*pb.Response) { position = answeredCount + 1 })
	})
	require.True(t, scenario.runUntil(func() bool { return position > 0 }, 10*time.Second))
	require.Less(t, position, 50)
}

func TestLoadOfOneTenantPassesTheChunksOfAnother(t *testing.T) {
	t.Parallel()
	const chunkCount = 60
	scenario := startTwoShardScenario(t, 0)
	gateway, value := scenario.machines[4], make([]byte, 512<<10)
	asOf, finishedCount, position := scenario.requireCutoff(gateway), 0, 0
	startLoad := func(key []byte, done func()) {
		chunk := &pb.LoadRequest{Rows: []*pb.Row{{Key: key, Value: value, Timestamp: oldOrigin}}, AsOf: asOf}
		gateway.node.Coordinator.LoadRows(chunk, "", func(_ *pb.LoadResponse, failure *pb.Error) {
			require.Nil(t, failure)
			finishedCount++
			done()
		})
	}
	require.Nil(t, scenario.serveOnGateway(gateway, &pb.Request{Get: &pb.GetRequest{Key: makeKey(1)}}).Error) // Large writes now share the leader.
	gateway.process.Post(func() {
		for index := range chunkCount {
			startLoad(fmt.Appendf(makeKey(1), "/heavy/%d", index), func() {})
		}
		startLoad(append(makeKey(2), "/light"...), func() { position = finishedCount })
	})
	require.True(t, scenario.runUntil(func() bool { return finishedCount > chunkCount }, time.Minute))
	require.Less(t, position, chunkCount/3)
	require.Greater(t, scenario.machines[1].node.Admission.GetStats().LargeWrite.QueuedCount, uint64(chunkCount*3/4))
}

func TestSealsTakeTurnsAmongThePurgesOfTheirLeader(t *testing.T) {
	t.Parallel()
	const sealCount = 1000
	scenario := startTwoShardScenario(t, 0)
	gateway, leader := scenario.machines[4], scenario.machines[1]
	fence, finishedCount := scenario.issueFence(gateway, makeKeySpan(1, 2)), 0
	gateway.process.Post(func() {
		for index := range sealCount {
			request := &pb.SealRequest{Span: pb.NewSpan(keyspan.FromKey(fmt.Appendf(makeKey(1), "/%d", index))), Fence: fence}
			gateway.node.Purges.Seals.ChangeSeal("", request, false, func(_ *pb.SealResponse, failure *pb.Error) {
				require.Nil(t, failure)
				finishedCount++
			})
		}
	})
	require.True(t, scenario.runUntil(func() bool { return finishedCount == sealCount }, time.Minute))
	require.Positive(t, leader.node.Admission.GetStats().Purge.QueuedCount)
}
