package data

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func newValueResponse(valueBytes int) *pb.Response {
	return &pb.Response{Get: &pb.GetResponse{Row: &pb.Row{Value: make([]byte, valueBytes)}}}
}

func TestUnreadUnaryResponsesStayWithinTheBudget(t *testing.T) {
	const budgetBytes, valueBytes, callCount = 16 << 20, 1 << 20, 100
	response, served := newValueResponse(valueBytes), make(chan struct{}, 1)
	server, connection := startGRPCServer(t, budgetBytes, func(_ *pb.Request, respond func(*pb.Response)) {
		respond(response)
		served <- struct{}{}
	}, grpc.WithStaticStreamWindowSize(64<<10))
	startCalls := func(ctx context.Context) (calls []grpc.ClientStream) {
		for range callCount {
			call, err := connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KeyValue_Get_FullMethodName)
			require.NoError(t, err)
			require.NoError(t, call.SendMsg(&pb.GetRequest{Key: []byte("key")}))
			<-served
			_, _ = call.Header() // This waits until the handler has returned.
			calls = append(calls, call)
		}
		require.Positive(t, server.Budgets.Responses.GetUsed())
		return calls
	}

	queuedBytes := 0
	for _, call := range startCalls(t.Context()) {
		var actual pb.GetResponse
		if err := call.RecvMsg(&actual); err != nil {
			require.ErrorContains(t, err, "are unsent")
		}
		queuedBytes += len(actual.Row.GetValue())
	}
	require.Positive(t, queuedBytes)
	require.LessOrEqual(t, queuedBytes, budgetBytes/2+valueBytes)
	requireEmptyBudgets(t, server)

	ctx, cancel := context.WithCancel(t.Context())
	startCalls(ctx)
	cancel()
	requireEmptyBudgets(t, server)

	startCalls(t.Context())
	require.NoError(t, connection.Close())
	requireEmptyBudgets(t, server)
}

func TestClientsThatDoNotReadLoseTheBudgetToOneThatDoes(t *testing.T) {
	const budgetBytes, valueBytes, stalledCount = 16 << 20, pb.MaxValueBytes, 30
	large, small := newValueResponse(valueBytes), newValueResponse(20<<10)
	var servedCount atomic.Int64
	server, connect := startFramedServer(t, budgetBytes, false, func(request *pb.Request, respond func(*pb.Response)) {
		defer servedCount.Add(1)
		if string(request.Get.Key) == "small" {
			respond(small)
		} else {
			respond(large)
		}
	})
	for range stalledCount {
		require.NoError(t, sendBatch(connect(), newGetBatch(1)))
	}
	require.Eventually(t, func() bool { return servedCount.Load() == stalledCount }, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, server.Budgets.Responses.GetUsed(), int64(budgetBytes))
	require.LessOrEqual(t, server.Budgets.Responses.GetUsed(), int64(budgetBytes+2*valueBytes))

	reader := connect()
	getValue := func(key string) *pb.Error {
		require.NoError(t, sendBatch(reader, &pb.RequestBatch{Requests: []*pb.Request{{Get: &pb.GetRequest{Key: []byte(key)}}}}))
		return receiveResponses(t, reader, 1)[0].Error
	}
	require.Nil(t, getValue("small"))
	require.Eventually(t, func() bool { return getValue("large") == nil }, 30*time.Second, 50*time.Millisecond)
}
