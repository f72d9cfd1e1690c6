package data

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/limiter"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/server/admin"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

// startStreamServer serves the data API with serve in place of a node.
func startStreamServer(t testing.TB, budgetBytes int64, serve func(*pb.Request, func(*pb.Response))) (*Server, pb.KeyValueClient) {
	server, connection := startGRPCServer(t, budgetBytes, serve)
	return server, pb.NewKeyValueClient(connection)
}

type serveFunc = func(*pb.Request, func(*pb.Response))

func startGRPCServer(t testing.TB, budgetBytes int64, serve serveFunc, options ...grpc.DialOption) (*Server, *grpc.ClientConn) {
	loop, err := osenv.NewLoop()
	require.NoError(t, err)
	server := NewServer(backend.New(budgetBytes))
	// Refusals by delay depend on the speed of the machine. runModel tests them in virtual time.
	controller := admission.New(admission.Options{Loop: loop, MaxQueuedBytes: budgetBytes / 2, BurstDuration: time.Hour})
	server.Loop, server.Node = loop, &node.Node{Admission: controller}
	server.GetIdentity = func() recipient.Identity { return recipient.Identity{ClusterID: 1, NodeID: 1} }
	server.CreateGRPCServer()
	server.RegisterService(serve, stagetrace.NewRecorder(server.Loop))
	// Each test covers both threadings of the framed connections, and the changes between them.
	executor, err := osenv.NewExecutor()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(executor.Close)
	server.WrapExecutor(executor)
	server.stages.shouldDelegate = func([]*framedConnection) bool { return rand.N(3) > 0 }
	(&admin.Server{Backend: server.Backend}).RegisterServices()
	go loop.Run()
	t.Cleanup(loop.Stop)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	grpcServer := server.GRPCServer
	go func() { _ = grpcServer.Serve(listener) }()
	t.Cleanup(server.GRPCServer.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(), append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(guard.Codec{})))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return server, connection
}

func newGetBatch(count int) *pb.RequestBatch {
	batch := &pb.RequestBatch{}
	for tag := range uint64(count) {
		batch.Requests = append(batch.Requests, &pb.Request{Tag: tag, Get: &pb.GetRequest{Key: []byte("key")}})
	}
	return batch
}

// receiveAll returns each response's error code by tag, once the server has ended the stream.
func receiveAll(t *testing.T, stream pb.KeyValue_StreamClient) map[uint64]pb.ErrorCode {
	require.NoError(t, stream.CloseSend())
	codes := map[uint64]pb.ErrorCode{}
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return codes
		}
		require.NoError(t, err)
		for _, response := range batch.Responses {
			_, isRepeated := codes[response.Tag]
			require.False(t, isRepeated, "tag %d", response.Tag)
			codes[response.Tag] = response.Error.GetCode()
		}
	}
}

func countCodes(codes map[uint64]pb.ErrorCode) map[pb.ErrorCode]int {
	counts := map[pb.ErrorCode]int{}
	for _, code := range codes {
		counts[code]++
	}
	return counts
}

func requireEmptyBudgets(t *testing.T, server *Server) {
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc([]*limiter.Limiter{
			&server.Budgets.Requests, &server.Budgets.LargeRequests, &server.waitingScanBudget, &server.retainedInputBudget,
			&server.Budgets.Responses.Limiter,
		}, func(budget *limiter.Limiter) bool { return budget.GetUsed() != 0 })
	}, time.Minute, time.Millisecond)
}

func TestStreamAnswersEachRequestOnce(t *testing.T) {
	sharedResponse := &pb.Response{Get: &pb.GetResponse{Row: &pb.Row{Value: make([]byte, 5000)}}}
	server, client := startStreamServer(t, 1<<30, func(_ *pb.Request, respond func(*pb.Response)) { go respond(sharedResponse) })
	stream, err := client.Stream(t.Context())
	require.NoError(t, err)
	batch := newGetBatch(3000)
	batch.Requests[17].Get.Key, batch.Requests[18].Get = nil, nil
	require.NoError(t, stream.Send(batch))
	codes := receiveAll(t, stream)
	require.Equal(t, map[pb.ErrorCode]int{0: 2998, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT: 2}, countCodes(codes))
	require.NotZero(t, codes[17])
	requireEmptyBudgets(t, server)
}

func TestRequestsAboveTheBudgetAreRefused(t *testing.T) {
	var servedCount int
	server, client := startStreamServer(t, 10*guard.RequestOverheadBytes, func(_ *pb.Request, respond func(*pb.Response)) {
		servedCount++
		respond(&pb.Response{})
	})
	stream, err := client.Stream(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(newGetBatch(100)))
	require.Equal(t, map[pb.ErrorCode]int{0: 10, pb.ErrorCode_ERROR_CODE_OVERLOADED: 90}, countCodes(receiveAll(t, stream)))
	require.NoError(t, server.Loop.Call(func() {}))
	require.Equal(t, 10, servedCount)

	// A request above the whole budget is still served when nothing else is in flight.
	_, err = client.Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key"), Value: make([]byte, 1<<20)}}})
	require.NoError(t, err)
	requireEmptyBudgets(t, server)
}

func TestClientThatDoesNotReadHoldsBoundedMemory(t *testing.T) {
	const budgetBytes, valueBytes, requestCount = 8 << 20, 1 << 20, 500
	response, usedBytes := &pb.Response{Get: &pb.GetResponse{Row: &pb.Row{Value: make([]byte, valueBytes)}}}, make(chan int64, requestCount+1)
	server, client := startStreamServer(t, budgetBytes, nil)
	server.serve = func(_ *pb.Request, respond func(*pb.Response)) {
		respond(response)
		usedBytes <- server.Budgets.Responses.GetUsed()
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stalled, err := client.Stream(ctx)
	require.NoError(t, err)
	require.NoError(t, stalled.Send(newGetBatch(requestCount)))
	for range requestCount {
		require.LessOrEqual(t, <-usedBytes, int64(budgetBytes+2*valueBytes))
	}

	other, err := client.Stream(t.Context())
	require.NoError(t, err)
	require.NoError(t, other.Send(newGetBatch(1)))
	require.Equal(t, map[uint64]pb.ErrorCode{0: 0}, receiveAll(t, other))
	cancel()
	requireEmptyBudgets(t, server)
}

// BenchmarkStream measures the stream path without a node, with its client in the same process.
func BenchmarkStream(b *testing.B) {
	const batchSize = 32
	response := &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: 1}}
	_, client := startStreamServer(b, 1<<30, func(_ *pb.Request, respond func(*pb.Response)) { respond(response) })
	stream, err := client.Stream(b.Context())
	require.NoError(b, err)
	batch := &pb.RequestBatch{}
	for tag := range uint64(batchSize) {
		batch.Requests = append(batch.Requests, &pb.Request{Tag: tag, Direct: true, Write: &pb.WriteRequest{
			Id:        &pb.RequestId{ClientId: 1, Sequence: 1, Timestamp: uint64(time.Now().UnixNano())},
			Mutations: []*pb.Mutation{{Key: []byte("message"), Value: make([]byte, 200)}, {Key: []byte("index"), Value: make([]byte, 24)}},
		}})
	}
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, stream.Send(batch))
		for count := 0; count < batchSize; {
			responses, err := stream.Recv()
			require.NoError(b, err)
			count += len(responses.Responses)
		}
	}
}

func TestBacklogGivesAStreamACredit(t *testing.T) {
	const requestCount = 40
	server, client := startStreamServer(t, 1<<30, func(_ *pb.Request, respond func(*pb.Response)) {
		time.AfterFunc(20*time.Millisecond, func() { respond(&pb.Response{}) })
	})
	require.NoError(t, server.Loop.Call(func() {
		server.admission = admission.New(admission.Options{Loop: server.Loop, MaxQueuedBytes: 1 << 20, MaxLimit: 1})
	}))
	stream, err := client.Stream(t.Context())
	require.NoError(t, err)
	batch := newGetBatch(requestCount)
	for _, request := range batch.Requests {
		request.Direct = true
	}
	require.NoError(t, stream.Send(batch))
	var maxCredit uint32
	for responseCount := 0; responseCount < requestCount; {
		responses, err := stream.Recv()
		require.NoError(t, err)
		responseCount, maxCredit = responseCount+len(responses.Responses), max(maxCredit, responses.Credit)
	}
	require.Positive(t, maxCredit)
	require.Less(t, maxCredit, uint32(requestCount/2))
	requireEmptyBudgets(t, server)
}
