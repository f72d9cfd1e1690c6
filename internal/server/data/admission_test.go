package data

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/limiter"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// encodeEmptyElements returns count empty elements of a repeated field.
func encodeEmptyElements(number protowire.Number, count int) []byte {
	return bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil), count)
}

// getAllocatedBytes returns what the process allocates during run. No other test may run meanwhile.
func getAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestTooManyOperationsAreRefusedBeforeDecoding(t *testing.T) {
	const count, expectedMessage = guard.MaxOperationCount + 2, "request has 1048578 operations, which count as 16777248 bytes, above the limit of 16777216"
	// The encoder copies unknown fields verbatim, so the sender decodes nothing either.
	write, spans := &pb.WriteRequest{}, &pb.GetTimestampRequest{}
	write.ProtoReflect().SetUnknown(append(encodeEmptyElements(3, count/2), encodeEmptyElements(4, count/2)...))
	spans.ProtoReflect().SetUnknown(encodeEmptyElements(1, count))
	// The decoder merges a repeated write field into one.
	merged, half := &pb.Request{Tag: 3}, protowire.AppendBytes([]byte{tagWriteRequest}, encodeEmptyElements(3, count/2))
	merged.ProtoReflect().SetUnknown(bytes.Repeat(half, 2))
	batch := &pb.RequestBatch{Requests: []*pb.Request{{Tag: 1, Write: write}, {Tag: 2, GetTimestamp: spans}, merged, {Tag: 4, Get: &pb.GetRequest{Key: []byte("key")}}}}
	checkResponses := func(t *testing.T, receive func() (*pb.ResponseBatch, error)) {
		messages := map[uint64]string{}
		for len(messages) < len(batch.Requests) {
			responses, err := receive()
			require.NoError(t, err)
			for _, response := range responses.Responses {
				messages[response.Tag] = response.Error.GetMessage()
			}
		}
		require.Equal(t, map[uint64]string{1: expectedMessage, 2: expectedMessage, 3: expectedMessage, 4: ""}, messages)
	}
	server, client := startStreamServer(t, 1<<30, func(_ *pb.Request, respond func(*pb.Response)) { respond(&pb.Response{}) })
	_, connect := startFramedTest(t)
	_, adminConnection := startGRPCServer(t, 4<<20, nil)
	for name, send := range map[string]func(*testing.T){
		"unary": func(t *testing.T) {
			_, writeError := client.Write(t.Context(), write)
			_, spansError := client.GetTimestamp(t.Context(), spans)
			for _, err := range []error{writeError, spansError} {
				require.Equal(t, codes.InvalidArgument, status.Code(err))
				require.ErrorContains(t, err, expectedMessage)
			}
		},
		"stream": func(t *testing.T) {
			stream, err := client.Stream(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(batch))
			checkResponses(t, stream.Recv)
		},
		"framed": func(t *testing.T) {
			connection, err := connect()
			require.NoError(t, err)
			encoded, _ := batch.MarshalVT()
			require.NoError(t, connection.SendMessage(mem.BufferSlice{mem.SliceBuffer(encoded)}))
			checkResponses(t, func() (*pb.ResponseBatch, error) {
				length, err := connection.ReadLength()
				require.NoError(t, err)
				encoded, responses := make([]byte, length), &pb.ResponseBatch{}
				require.NoError(t, connection.ReadBody(encoded))
				return responses, responses.UnmarshalVT(encoded)
			})
		},
		"administration": func(t *testing.T) {
			request := mem.BufferSlice{mem.SliceBuffer(encodeEmptyElements(1, count))}
			err := adminConnection.Invoke(t.Context(), pb.Fleet_PreSplit_FullMethodName, request, new(guard.EncodedMessage))
			require.ErrorContains(t, err, expectedMessage)
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, getAllocatedBytes(func() { send(t) }), uint64(count*guard.DecodedOperationBytes/2))
		})
	}
	requireEmptyBudgets(t, server)
}

func TestLargeRequestsAreChargedAsDecodedAndLeaveTheOthersTheirBudget(t *testing.T) {
	const mutationCount = 1 << 15
	responders := make(chan func(*pb.Response), 1)
	server, client := startStreamServer(t, 2*guard.MaxSmallRequestBytes, func(request *pb.Request, respond func(*pb.Response)) {
		if request.Write != nil {
			responders <- respond
		} else {
			respond(&pb.Response{Get: &pb.GetResponse{}})
		}
	})
	write := &pb.WriteRequest{}
	for index := range mutationCount {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: []byte{byte(index >> 8), byte(index)}})
	}
	stream, err := client.Stream(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Write: write}}}))
	respond := <-responders
	require.Greater(t, server.Budgets.LargeRequests.GetUsed(), int64(mutationCount*guard.DecodedOperationBytes))

	_, err = client.Get(t.Context(), &pb.GetRequest{Key: []byte("key")})
	require.NoError(t, err)
	_, err = client.Write(t.Context(), write)
	require.ErrorContains(t, err, "the large requests in flight on this node reach its limit")
	respond(&pb.Response{})
	require.Equal(t, map[uint64]pb.ErrorCode{0: 0}, receiveAll(t, stream))

	write.Mutations[0].Key = nil
	_, err = client.Write(t.Context(), write)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	requireEmptyBudgets(t, server)
}

type saturatedExecutor struct{ env.Executor }

func (saturatedExecutor) IsSaturated() bool { return true }

func TestTasksDoNotYieldToABacklogOfRequests(t *testing.T) {
	executor := backlogAwareExecutor{saturatedExecutor{}, &limiter.Limiter{Limit: 1 << 30}}
	require.True(t, executor.IsSaturated())
	require.True(t, executor.requestBudget.TryAcquire(minBacklogBytes))
	require.False(t, executor.IsSaturated())
}

func TestAdmittedWriteHasNoUnknownFields(t *testing.T) {
	sizes := make(chan int, 1)
	_, client := startStreamServer(t, 1<<20, func(request *pb.Request, respond func(*pb.Response)) {
		sizes <- request.SizeVT()
		respond(&pb.Response{Write: &pb.WriteResponse{}})
	})
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key")}}}
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 1<<20))
	write.Mutations[0].ProtoReflect().SetUnknown(unknownField)
	_, err := client.Write(t.Context(), write)
	require.NoError(t, err)
	require.Less(t, <-sizes, 100)
}

func TestDirectReadRefusesAnotherNodesReplica(t *testing.T) {
	server, _ := startGRPCServer(t, 1<<20, nil)
	for replicaNodeID, expected := range map[uint32]bool{0: true, 1: true, 2: false} {
		timestamp := uint64(time.Now().UnixNano())
		for _, request := range []*pb.Request{
			{Direct: true, Get: &pb.GetRequest{Key: []byte("a"), ReadTimestamp: timestamp, ReplicaNodeId: replicaNodeID}},
			{Direct: true, Scan: &pb.ScanRequest{Span: &pb.Span{Start: []byte("a"), End: []byte("b")}, ReadTimestamp: timestamp, ReplicaNodeId: replicaNodeID}},
		} {
			_, failure := server.admitRequest(guard.Caller{}, request, 0)
			require.Equal(t, expected, failure == nil, "%v: %v", request, failure)
		}
	}
}

type manyCoreExecutor struct{ env.Executor }

func (manyCoreExecutor) GetCoreCount() int { return 7 }

func TestWrappedExecutorReportsItsCores(t *testing.T) {
	require.Equal(t, 7, env.GetCoreCount(NewServer(backend.New(1<<20)).WrapExecutor(manyCoreExecutor{})))
}
