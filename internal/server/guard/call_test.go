package guard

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
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/security"
)

type interceptFunc = func(ctx context.Context, request any) (any, error)

// guardFixture registers every service of a node. Its intercept replaces the handlers of the unary methods.
type guardFixture struct {
	*Budgets
	server     *Server
	routes     *routing.Cache
	connection *grpc.ClientConn
}

// StartNodeServer returns a server with every service of a node. services_test.go sets it, because the services import this package.
var StartNodeServer func(t *testing.T, routes *routing.Cache, deniesCalls bool) *Server

// startGuardFixture denies every call if deniesCalls is set.
func startGuardFixture(t *testing.T, deniesCalls bool, intercept interceptFunc) *guardFixture {
	routes := routing.NewCache()
	server := StartNodeServer(t, routes, deniesCalls)
	fixture := &guardFixture{Budgets: server.options.Budgets, server: server, routes: routes}
	server.options.Intercept = func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		return intercept(ctx, request)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	fixture.connection, err = grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(Codec{})))
	require.NoError(t, err)
	t.Cleanup(func() { _ = fixture.connection.Close() })
	return fixture
}

// listMethods returns the full names of the registered methods, and whether each is unary.
func (fixture *guardFixture) listMethods() map[string]bool {
	methods := map[string]bool{}
	for service, info := range fixture.server.grpcServer.GetServiceInfo() {
		for _, method := range info.Methods {
			methods["/"+service+"/"+method.Name] = !method.IsClientStream && !method.IsServerStream
		}
	}
	return methods
}

// forEachUnaryMethod runs a subtest for each unary method but the data methods, unless includesData is set.
func forEachUnaryMethod(t *testing.T, includesData bool, test func(t *testing.T, method string, guard Method)) {
	fixture := startGuardFixture(t, false, nil)
	for method, isUnary := range fixture.listMethods() {
		if guard := fixture.server.methods[method]; isUnary && (includesData || guard.MaxUserCallCount != AdmittedPerRequest) {
			t.Run(method, func(t *testing.T) { test(t, method, guard) })
		}
	}
}

func (fixture *guardFixture) callMethod(ctx context.Context, method string, request []byte) error {
	return fixture.connection.Invoke(ctx, method, mem.BufferSlice{mem.SliceBuffer(request)}, new(EncodedMessage))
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
		return fixture.calls.userBytes.GetUsed() == int64(expected*RequestOverheadBytes)
	}, time.Minute, time.Millisecond)
}

func encodeUnknownField(byteCount int) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, byteCount))
}

func TestEveryMethodAuthorizesBeforeItReceives(t *testing.T) {
	fixture := startGuardFixture(t, true, nil)
	require.ElementsMatch(t, slices.Collect(maps.Keys(fixture.server.methods)), slices.Collect(maps.Keys(fixture.listMethods())))
	for method := range fixture.listMethods() {
		require.ErrorContains(t, fixture.openStream(t, method).RecvMsg(new(EncodedMessage)), "denied "+method)
	}
	require.Panics(t, func() {
		registrar := NewServer(fixture.server.options).NewRegistrar(fixture.server.methods)
		registrar.RegisterService(&grpc.ServiceDesc{ServiceName: "Other", Methods: []grpc.MethodDesc{{MethodName: "Call"}}}, nil)
	})
}

func TestEveryUnaryMethodWaitsForItsTurnToReceive(t *testing.T) {
	forEachUnaryMethod(t, true, func(t *testing.T, method string, guard Method) {
		connections := make(chan *MeteredConnection, 1)
		fixture := startGuardFixture(t, false, func(ctx context.Context, _ any) (any, error) {
			connections <- GetConnection(ctx)
			return &pb.Span{}, nil
		})
		if guard.MaxRequestBytes < pb.MaxMessageBytes {
			require.ErrorContains(t, fixture.callMethod(t.Context(), method, encodeUnknownField(guard.MaxRequestBytes)), "above the limit")
		}
		require.NoError(t, fixture.callMethod(t.Context(), method, nil))
		connection := <-connections
		for range maxReceiveCount + 1 {
			fixture.openStream(t, method) // Its request never arrives.
		}
		receives := &connection.unaryReceives
		if method == pb.KeyValue_Write_FullMethodName {
			receives = &connection.writeReceives
		}
		require.Eventually(t, func() bool { return receives.GetUsed() == maxReceiveCount }, time.Minute, time.Millisecond)
	})
}

func TestOverflowEndsTheExtraStreamsOfAConnection(t *testing.T) {
	connections := make(chan *MeteredConnection, 1)
	fixture := startGuardFixture(t, false, func(ctx context.Context, _ any) (any, error) {
		connections <- GetConnection(ctx)
		return &pb.Span{}, nil
	})
	require.NoError(t, fixture.callMethod(t.Context(), pb.KeyValue_Get_FullMethodName, nil))
	connection := <-connections
	first := fixture.openStream(t, pb.KeyValue_Stream_FullMethodName)
	fixture.openStream(t, pb.KeyValue_Stream_FullMethodName)
	require.Eventually(t, func() bool { return connection.streamReceives.GetUsed() == maxReceiveCount }, time.Minute, time.Millisecond)
	extra, result := fixture.openStream(t, pb.KeyValue_Stream_FullMethodName), make(chan error, 1)
	go func() { result <- extra.RecvMsg(new(EncodedMessage)) }()
	require.Eventually(t, func() bool {
		connection.mutex.Lock()
		connection.setBufferedBytes(maxConnectionBytes)
		connection.mutex.Unlock()
		return first.SendMsg(&pb.RequestBatch{}) == nil && len(result) > 0
	}, time.Minute, time.Millisecond)
	require.Equal(t, codes.ResourceExhausted, status.Code(<-result))
	require.EqualValues(t, maxReceiveCount, connection.streamReceives.GetUsed())
}

func TestEveryMethodKeepsItsPermitUntilAbandonedWorkEnds(t *testing.T) {
	forEachUnaryMethod(t, false, func(t *testing.T, method string, guard Method) {
		const waitingCount = 3
		var fixture *guardFixture
		operations := make(chan func(any, *pb.Error), guard.MaxUserCallCount+waitingCount)
		fixture = startGuardFixture(t, false, func(ctx context.Context, _ any) (any, error) {
			return CallOnLoop(ctx, fixture.server.options.Loop, func(done func(any, *pb.Error)) { operations <- done })
		})
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for range cap(operations) {
			calls.Go(func() { assert.Equal(t, codes.Canceled, status.Code(fixture.callMethod(ctx, method, nil))) })
		}
		fixture.waitForCallCount(t, cap(operations))
		require.Eventually(t, func() bool { return len(operations) == guard.MaxUserCallCount }, time.Minute, time.Millisecond)
		cancel()
		calls.Wait()
		fixture.waitForCallCount(t, guard.MaxUserCallCount)
		for range guard.MaxUserCallCount {
			(<-operations)(nil, nil)
		}
		fixture.waitForCallCount(t, 0)
		require.Empty(t, operations)
	})
}

func TestAbandonedCallStartsNoOperation(t *testing.T) {
	loop := startGuardFixture(t, false, nil).server.options.Loop
	released := make(chan struct{})
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callChargeKey{}, &callCharge{release: func() { close(released) }}))
	cancel()
	_, err := CallOnLoop(ctx, loop, func(done func(any, *pb.Error)) {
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
		require.Nil(t, limiter.addCall(key, RequestOverheadBytes, false))
		require.NoError(t, (&callPermit{limiter: limiter, key: key, maxUserCallCount: PageCallCount}).acquire(ctx))
	}
	for range PageCallCount {
		startCall("greedy")
	}
	var failure *pb.Error
	for count := 0; failure == nil; count++ {
		require.Less(t, count, 1000)
		failure = limiter.addCall(callQueueKey{"greedy", "method"}, RequestOverheadBytes, false)
	}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code)
	for index := range (nodeCallFactor - 1) * PageCallCount {
		startCall(fmt.Sprint(index))
	}
	startCall(security.AdminUser)
}

func TestEveryMethodChargesItsUnreadResponses(t *testing.T) {
	const responseBytes, callCount = 512 << 10, 12
	forEachUnaryMethod(t, false, func(t *testing.T, method string, guard Method) {
		var handledCount atomic.Int64
		fixture := startGuardFixture(t, false, func(context.Context, any) (any, error) {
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
		unsentBytes, expectedCount := fixture.Responses.GetUsed(), callCount
		if guard.IsRead {
			expectedCount = int(fixture.Responses.Limit / 2 / responseBytes)
		}
		require.EqualValues(t, expectedCount, unsentBytes/responseBytes)
		for index, stream := range streams {
			if err := stream.RecvMsg(new(EncodedMessage)); index < expectedCount {
				require.NoError(t, err)
			} else {
				require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.GetErrorCode(err))
			}
		}
		require.Eventually(t, func() bool { return fixture.Responses.GetUsed() == 0 }, time.Minute, time.Millisecond)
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
	meter, stream := &outboundMeter{budget: &ResponseBudget{}}, droppingStream{}
	stream.ctx, stream.cancel = context.WithCancel(t.Context())
	require.NoError(t, meter.sendMessage(stream, mem.BufferSlice{mem.SliceBuffer(make([]byte, 1<<20))}, func() {}))
	require.Zero(t, meter.budget.GetUsed())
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
	forEachUnaryMethod(t, false, func(t *testing.T, method string, _ Method) {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
		require.NoError(t, err)
		input, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.(protoreflect.MethodDescriptor).Input().FullName())
		require.NoError(t, err)
		fixture := startGuardFixture(t, false, func(_ context.Context, request any) (any, error) { return request, nil })
		actual := input.New().Interface()
		require.NoError(t, fixture.connection.Invoke(t.Context(), method, fillMessages(input.New(), encodeUnknownField(8)), actual))
		require.True(t, proto.Equal(fillMessages(input.New(), nil), actual), "%v", actual)
	})
	request := fillMessages(new(pb.Request).ProtoReflect(), encodeUnknownField(8)).(*pb.Request)
	request.DiscardUnknownFields()
	require.True(t, proto.Equal(fillMessages(new(pb.Request).ProtoReflect(), nil), request), "%v", request)
}
