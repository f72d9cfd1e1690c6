package server

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/security"
)

type interceptFunc = func(ctx context.Context, request any) (any, error)

// guardFixture registers every service of a node. Its intercept replaces the handlers of the unary methods.
type guardFixture struct {
	*Server
	connection *grpc.ClientConn
}

func startGuardFixture(t *testing.T, authorizer Authorizer, intercept interceptFunc) *guardFixture {
	server, _ := startGRPCServer(t, 4<<20, nil)
	fixture := &guardFixture{Server: server}
	server.node, server.authorizer, server.grpcServer = &node.Node{Routes: routing.NewCache()}, authorizer, server.newGRPCServer()
	server.grpcServer.intercept = func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		return intercept(ctx, request)
	}
	server.registerServices()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.grpcServer.Serve(listener) }()
	t.Cleanup(server.grpcServer.Stop)
	fixture.connection, err = grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{})))
	require.NoError(t, err)
	t.Cleanup(func() { _ = fixture.connection.Close() })
	return fixture
}

// listMethods returns the full names of the registered methods, and whether each is unary.
func (fixture *guardFixture) listMethods() map[string]bool {
	methods := map[string]bool{}
	for service, info := range fixture.grpcServer.GetServiceInfo() {
		for _, method := range info.Methods {
			methods["/"+service+"/"+method.Name] = !method.IsClientStream && !method.IsServerStream
		}
	}
	return methods
}

// forEachUnaryMethod runs a subtest for each unary method but the data methods, unless includesData is set.
func forEachUnaryMethod(t *testing.T, includesData bool, test func(t *testing.T, method string, guard methodGuard)) {
	for method, isUnary := range startGuardFixture(t, nil, nil).listMethods() {
		if guard := methodGuards[method]; isUnary && (includesData || guard.maxUserCallCount != admittedPerRequest) {
			t.Run(method, func(t *testing.T) { test(t, method, guard) })
		}
	}
}

func (fixture *guardFixture) callMethod(ctx context.Context, method string, request []byte) error {
	return fixture.connection.Invoke(ctx, method, mem.BufferSlice{mem.SliceBuffer(request)}, new(encodedMessage))
}

func (fixture *guardFixture) openStream(t *testing.T, method string) grpc.ClientStream {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	stream, err := fixture.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	require.NoError(t, err)
	return stream
}

func (fixture *guardFixture) waitForCallCount(t *testing.T, expected int) {
	require.Eventually(t, func() bool {
		fixture.calls.mutex.Lock()
		defer fixture.calls.mutex.Unlock()
		return fixture.calls.usedBytes == int64(expected*requestOverheadBytes)
	}, time.Minute, time.Millisecond)
}

func encodeUnknownField(byteCount int) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, byteCount))
}

type denyingAuthorizer struct{ Authorizer }

func (denyingAuthorizer) AdmitMethod(_ context.Context, _ Caller, method string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "denied %s", method)
}

func TestEveryMethodAuthorizesBeforeItReceives(t *testing.T) {
	fixture := startGuardFixture(t, denyingAuthorizer{}, nil)
	require.ElementsMatch(t, slices.Collect(maps.Keys(methodGuards)), slices.Collect(maps.Keys(fixture.listMethods())))
	for method := range fixture.listMethods() {
		require.ErrorContains(t, fixture.openStream(t, method).RecvMsg(new(encodedMessage)), "denied "+method)
	}
	require.Panics(t, func() {
		fixture.newGRPCServer().RegisterService(&grpc.ServiceDesc{ServiceName: "Other", Methods: []grpc.MethodDesc{{MethodName: "Call"}}}, nil)
	})
}

func TestMethodLevelsMatchTheManual(t *testing.T) {
	for method := range methodGuards {
		expected := security.LevelAdmin
		switch service, _, _ := strings.Cut(method[1:], "/"); {
		case strings.HasPrefix(service, "grpc."):
			expected = security.LevelAuthenticated
		case strings.HasSuffix(method, "Status") || method == pb.Purges_GetSettings_FullMethodName:
			expected = security.LevelMonitor
		case method == pb.Formation_Probe_FullMethodName || method == pb.Formation_Join_FullMethodName:
			expected = security.LevelNode
		case service == "tidemark.v1.KeyValue", service == "tidemark.v1.Loads",
			service == "tidemark.v1.Purges" && method != pb.Purges_ChangeSettings_FullMethodName:
			expected = security.LevelUser
		}
		assert.Equal(t, expected, getRequiredLevel(method), method)
	}
}

func TestEveryUnaryMethodWaitsForItsTurnToReceive(t *testing.T) {
	forEachUnaryMethod(t, true, func(t *testing.T, method string, guard methodGuard) {
		connections := make(chan *meteredConnection, 1)
		fixture := startGuardFixture(t, nil, func(ctx context.Context, _ any) (any, error) {
			connections <- getConnection(ctx)
			return &pb.Span{}, nil
		})
		if guard.maxRequestBytes < pb.MaxMessageBytes {
			require.ErrorContains(t, fixture.callMethod(t.Context(), method, encodeUnknownField(guard.maxRequestBytes)), "above the limit")
		}
		require.NoError(t, fixture.callMethod(t.Context(), method, nil))
		connection := <-connections
		for range maxReceiveCount + 1 {
			fixture.openStream(t, method) // Its request never arrives.
		}
		semaphore := connection.unaryReceives
		if method == pb.KeyValue_Write_FullMethodName {
			semaphore = connection.writeReceives
		}
		require.Eventually(t, func() bool { return len(semaphore) == maxReceiveCount }, time.Minute, time.Millisecond)
	})
}

func TestOverflowEndsTheExtraStreamsOfAConnection(t *testing.T) {
	connections := make(chan *meteredConnection, 1)
	fixture := startGuardFixture(t, nil, func(ctx context.Context, _ any) (any, error) {
		connections <- getConnection(ctx)
		return &pb.Span{}, nil
	})
	require.NoError(t, fixture.callMethod(t.Context(), pb.KeyValue_Get_FullMethodName, nil))
	connection := <-connections
	first := fixture.openStream(t, pb.KeyValue_Stream_FullMethodName)
	fixture.openStream(t, pb.KeyValue_Stream_FullMethodName)
	require.Eventually(t, func() bool { return len(connection.streamReceives) == maxReceiveCount }, time.Minute, time.Millisecond)
	extra, result := fixture.openStream(t, pb.KeyValue_Stream_FullMethodName), make(chan error, 1)
	go func() { result <- extra.RecvMsg(new(encodedMessage)) }()
	require.Eventually(t, func() bool {
		connection.mutex.Lock()
		connection.setBufferedBytes(maxConnectionBytes)
		connection.mutex.Unlock()
		return first.SendMsg(&pb.RequestBatch{}) == nil && len(result) > 0
	}, time.Minute, time.Millisecond)
	require.Equal(t, codes.ResourceExhausted, status.Code(<-result))
	require.Len(t, connection.streamReceives, maxReceiveCount)
}

func TestEveryMethodKeepsItsPermitUntilAbandonedWorkEnds(t *testing.T) {
	forEachUnaryMethod(t, false, func(t *testing.T, method string, guard methodGuard) {
		const waitingCount = 3
		var fixture *guardFixture
		operations := make(chan func(any, *pb.Error), guard.maxUserCallCount+waitingCount)
		fixture = startGuardFixture(t, nil, func(ctx context.Context, _ any) (any, error) {
			return callOnLoop(ctx, fixture.Server, func(done func(any, *pb.Error)) { operations <- done })
		})
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for range cap(operations) {
			calls.Go(func() { assert.Equal(t, codes.Canceled, status.Code(fixture.callMethod(ctx, method, nil))) })
		}
		fixture.waitForCallCount(t, cap(operations))
		require.Eventually(t, func() bool { return len(operations) == guard.maxUserCallCount }, time.Minute, time.Millisecond)
		cancel()
		calls.Wait()
		fixture.waitForCallCount(t, guard.maxUserCallCount)
		for range guard.maxUserCallCount {
			(<-operations)(nil, nil)
		}
		fixture.waitForCallCount(t, 0)
		require.Empty(t, operations)
	})
}

func TestAbandonedCallStartsNoOperation(t *testing.T) {
	server, _ := startGRPCServer(t, 1<<20, nil)
	released := make(chan struct{})
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callChargeKey{}, &callCharge{release: func() { close(released) }}))
	cancel()
	_, err := callOnLoop(ctx, server, func(done func(any, *pb.Error)) {
		t.Error("the operation started")
		done(nil, nil)
	})
	require.Equal(t, codes.Canceled, status.Code(err))
	<-released
}

func TestOneUserCannotTakeTheCallsOfOthers(t *testing.T) {
	limiter := newCallLimiter(1 << 20)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	startCall := func(user string) {
		key := callQueueKey{user, "method"}
		require.Nil(t, limiter.addCall(key, requestOverheadBytes))
		require.NoError(t, (&callPermit{limiter: limiter, key: key, maxUserCallCount: pageCallCount}).acquire(ctx))
	}
	for range pageCallCount {
		startCall("greedy")
	}
	var failure *pb.Error
	for count := 0; failure == nil; count++ {
		require.Less(t, count, 1000)
		failure = limiter.addCall(callQueueKey{"greedy", "method"}, requestOverheadBytes)
	}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code)
	for index := range (nodeCallFactor - 1) * pageCallCount {
		startCall(fmt.Sprint(index))
	}
	startCall(security.AdminUser)
}

func TestEveryMethodChargesItsUnreadResponses(t *testing.T) {
	const responseBytes, callCount = 512 << 10, 12
	forEachUnaryMethod(t, false, func(t *testing.T, method string, guard methodGuard) {
		var handledCount atomic.Int64
		fixture := startGuardFixture(t, nil, func(context.Context, any) (any, error) {
			handledCount.Add(1)
			return &pb.Span{Start: make([]byte, responseBytes)}, nil
		})
		var streams []grpc.ClientStream
		for index := range int64(callCount) {
			streams = append(streams, fixture.openStream(t, method))
			require.NoError(t, streams[index].SendMsg(&pb.Span{}))
			require.NoError(t, streams[index].CloseSend())
			require.Eventually(t, func() bool { return handledCount.Load() > index }, time.Minute, 100*time.Microsecond)
			fixture.waitForCallCount(t, 0)
		}
		unsentBytes, expectedCount := fixture.responseBudget.usedBytes.Load(), callCount
		if guard.isRead {
			expectedCount = int(fixture.responseBudget.limitBytes / 2 / responseBytes)
		}
		require.EqualValues(t, expectedCount, unsentBytes/responseBytes)
		for index, stream := range streams {
			if err := stream.RecvMsg(new(encodedMessage)); index < expectedCount {
				require.NoError(t, err)
			} else {
				require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.GetErrorCode(err))
			}
		}
		require.Eventually(t, func() bool { return fixture.responseBudget.usedBytes.Load() == 0 }, time.Minute, time.Millisecond)
	})
}

// droppingStream is reset while it sends, so gRPC's reference to the message is never freed.
type droppingStream struct {
	grpc.ServerStream
	ctx    context.Context
	cancel context.CancelFunc
}

func (stream droppingStream) Context() context.Context { return stream.ctx }

func (stream droppingStream) SendMsg(any) error {
	stream.cancel()
	return nil
}

func TestDroppedResponseLeavesNoCharge(t *testing.T) {
	meter, stream := &outboundMeter{budget: &responseBudget{}}, droppingStream{}
	stream.ctx, stream.cancel = context.WithCancel(t.Context())
	require.NoError(t, meter.sendMessage(stream, mem.BufferSlice{mem.SliceBuffer(make([]byte, 1<<20))}, func() {}))
	require.Zero(t, meter.budget.usedBytes.Load())
}

// fillMessages gives message one of each nested message, and puts unknown into all of them.
func fillMessages(message protoreflect.Message, unknown []byte) proto.Message {
	message.SetUnknown(unknown)
	for index, fields := 0, message.Descriptor().Fields(); index < fields.Len(); index++ {
		if field := fields.Get(index); field.Message() != nil && field.IsList() {
			fillMessages(message.Mutable(field).List().AppendMutable().Message(), unknown)
		} else if field.Message() != nil {
			fillMessages(message.Mutable(field).Message(), unknown)
		}
	}
	return message.Interface()
}

func TestEveryMethodDiscardsUnknownFields(t *testing.T) {
	forEachUnaryMethod(t, false, func(t *testing.T, method string, _ methodGuard) {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
		require.NoError(t, err)
		input, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.(protoreflect.MethodDescriptor).Input().FullName())
		require.NoError(t, err)
		fixture := startGuardFixture(t, nil, func(_ context.Context, request any) (any, error) { return request, nil })
		actual := input.New().Interface()
		require.NoError(t, fixture.connection.Invoke(t.Context(), method, fillMessages(input.New(), encodeUnknownField(8)), actual))
		require.True(t, proto.Equal(fillMessages(input.New(), nil), actual), "%v", actual)
	})
	request := fillMessages(new(pb.Request).ProtoReflect(), encodeUnknownField(8)).(*pb.Request)
	request.DiscardUnknownFields()
	require.True(t, proto.Equal(fillMessages(new(pb.Request).ProtoReflect(), nil), request), "%v", request)
}

func TestAdmittedWriteHasNoUnknownFields(t *testing.T) {
	sizes := make(chan int, 1)
	_, client := startStreamServer(t, 1<<20, func(request *pb.Request, respond func(*pb.Response)) {
		sizes <- request.SizeVT()
		respond(&pb.Response{Write: &pb.WriteResponse{}})
	})
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key")}}}
	write.Mutations[0].ProtoReflect().SetUnknown(encodeUnknownField(1 << 20))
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
			_, failure := server.admitRequest(Caller{}, request, 0)
			require.Equal(t, expected, failure == nil, "%v: %v", request, failure)
		}
	}
}
