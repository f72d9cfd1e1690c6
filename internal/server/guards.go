package server

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// guardedRegistrar is a gRPC server that applies methodGuards to every method of the services that it registers.
type guardedRegistrar struct {
	*grpc.Server
	owner *Server
	// admit runs before a call's request is received, and intercept around the handler of a unary call.
	admit     func(ctx context.Context, method string) *pb.Error
	intercept grpc.UnaryServerInterceptor
}

// RegisterService implements grpc.ServiceRegistrar. It panics if a method has no guard. Unary methods become
// streams of one message in each direction, which is the same on the wire, and lets the guard send the response.
func (registrar *guardedRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	guarded := *service
	guarded.Methods, guarded.Streams = nil, slices.Clone(service.Streams)
	for index, stream := range service.Streams {
		guarded.Streams[index].Handler = registrar.guardHandler(service, stream.StreamName, func(call *guardedCall) error {
			return call.serveStream(implementation, stream.Handler)
		})
	}
	for _, method := range service.Methods {
		handler := registrar.guardHandler(service, method.MethodName, func(call *guardedCall) error {
			return call.serveUnary(implementation, method.Handler, registrar.intercept)
		})
		guarded.Streams = append(guarded.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: handler})
	}
	registrar.Server.RegisterService(&guarded, implementation)
}

func (registrar *guardedRegistrar) guardHandler(service *grpc.ServiceDesc, name string, serve func(*guardedCall) error) grpc.StreamHandler {
	method := "/" + service.ServiceName + "/" + name
	guard, isListed := methodGuards[method]
	if !isListed {
		panic(fmt.Sprintf("methodGuards has no entry for %s", method))
	}
	return func(_ any, stream grpc.ServerStream) error {
		ctx := stream.Context()
		call := &guardedCall{ServerStream: stream, server: registrar.owner, connection: getConnection(ctx), method: method, guard: guard}
		if failure := registrar.admit(ctx, method); failure != nil {
			call.connection.recordMessage(0) // Refused calls keep no expired slot.
			return failure
		}
		return serve(call)
	}
}

// guardedCall is an authorized gRPC call. The handler of a streaming method gets it as its stream.
type guardedCall struct {
	grpc.ServerStream
	server     *Server
	connection *meteredConnection
	method     string
	guard      methodGuard
	// reservedBytes is the charge of a large unary request, until admitRequest or acquirePermit takes it.
	reservedBytes int64
	// isExtraStream is set if maxReceiveCount other streams of the connection were open when this one began.
	isExtraStream bool
}

func (call *guardedCall) serveUnary(implementation any, handle grpc.MethodHandler, intercept grpc.UnaryServerInterceptor) error {
	if call.guard.maxUserCallCount == admittedPerRequest {
		return call.serveDataRequest(handle, intercept)
	}
	charge := &callCharge{release: func() {}}
	defer charge.addReference()()
	response, err := handle(implementation, context.WithValue(call.Context(), callChargeKey{}, charge), func(request any) error {
		byteCount, err := call.receiveRequest(request.(proto.Message))
		if err != nil {
			return err
		}
		pb.DiscardUnknownFields(request.(proto.Message).ProtoReflect())
		return call.acquirePermit(charge, request, byteCount)
	}, intercept)
	if err != nil {
		return err
	}
	return call.sendResponse(response)
}

// serveDataRequest leaves the charge of the request, and the check of its rows, to keyValueService.
func (call *guardedCall) serveDataRequest(handle grpc.MethodHandler, intercept grpc.UnaryServerInterceptor) error {
	service := &keyValueService{server: call.server}
	response, err := handle(service, call.Context(), func(request any) error {
		_, err := call.receiveRequest(request.(proto.Message))
		service.reservedBytes = call.reservedBytes
		return err
	}, intercept)
	call.server.releaseRequest(service.reservedBytes)
	if err != nil {
		return err
	} else if !service.hasLargeResponse {
		return call.ServerStream.SendMsg(response)
	}
	encoded, err := codec{}.Marshal(response)
	if err != nil {
		return err
	}
	return call.connection.outbound.sendMessage(call.ServerStream, encoded, func() {})
}

// receiveRequest fills a unary request, and returns what it counts as beside reservedBytes. Its connection keeps
// its slot until the request has memory of its own.
func (call *guardedCall) receiveRequest(request proto.Message) (byteCount int64, err error) {
	server := call.server
	var encoded encodedMessage
	defer func() { call.connection.recordMessage(len(encoded)) }()
	err = call.connection.receiveUnary(call.Context(), call.method, func() error {
		if err := call.ServerStream.RecvMsg(&encoded); err != nil {
			return err
		}
		if failure := call.checkSize(encoded); failure != nil {
			return failure
		}
		var failure *pb.Error
		call.reservedBytes, failure = server.reserveMemory(request, encoded, server.getUptime()+maxBudgetWait)
		if failure == nil {
			failure = decodeMessage(encoded, request)
		}
		if failure == nil {
			return nil
		}
		server.releaseRequest(call.reservedBytes)
		if call.reservedBytes = 0; call.guard.maxUserCallCount == admittedPerRequest {
			server.metrics.recordRequest(getUnaryOperation(request), failure, 0)
		}
		return failure
	})
	if call.reservedBytes != 0 || call.guard.maxUserCallCount == admittedPerRequest {
		return requestOverheadBytes, err
	}
	byteCount, _ = estimateDecodedBytes(request, encoded) // A malformed request has failed above.
	return max(byteCount, requestOverheadBytes), err
}

func (call *guardedCall) checkSize(encoded []byte) *pb.Error {
	if len(encoded) <= call.guard.maxRequestBytes {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request has %d bytes, above the limit of %d for %s",
		len(encoded), call.guard.maxRequestBytes, call.method)
}

// acquirePermit waits for the turn of request, which is nil for a stream. It makes charge release the permit,
// byteCount and reservedBytes.
func (call *guardedCall) acquirePermit(charge *callCharge, request any, byteCount int64) (err error) {
	ctx, server := call.Context(), call.server
	key := callQueueKey{getCaller(ctx).Name, call.method}
	if failure := server.calls.addCall(key, byteCount); failure != nil {
		server.releaseRequest(call.reservedBytes)
		return failure
	}
	permit := &callPermit{limiter: server.calls, key: key, maxUserCallCount: call.guard.maxUserCallCount}
	charge.permit, charge.release = permit, func() {
		server.releaseRequest(call.reservedBytes)
		permit.release()
		server.calls.removeCall(key, byteCount)
	}
	if permit.scope, err = server.findPermitScope(context.WithValue(ctx, callChargeKey{}, charge), request); err != nil {
		return err
	}
	return permit.acquire(ctx)
}

// sendResponse charges a large response to the response budget, which may refuse that of a read.
func (call *guardedCall) sendResponse(response any) error {
	encoded, err := codec{}.Marshal(response)
	if err != nil {
		return err
	}
	if encoded.Len() < minReferencedBytes {
		return call.ServerStream.SendMsg(encoded)
	}
	outbound := &call.connection.outbound
	// An operator who reads its responses gets the next one, whatever the tenants have left unread.
	isExempt := call.guard.level >= security.LevelMonitor && outbound.account.unsentBytes.Load() == 0
	if call.guard.isRead && !isExempt {
		if failure := outbound.budget.checkRows(&outbound.account, encoded.Len()); failure != nil {
			encoded.Free()
			return failure
		}
	}
	return outbound.sendMessage(call.ServerStream, encoded, func() {})
}

func (call *guardedCall) serveStream(implementation any, handle grpc.StreamHandler) error {
	if call.guard.maxUserCallCount != admittedPerRequest {
		charge := &callCharge{release: func() {}}
		defer charge.addReference()()
		if err := call.acquirePermit(charge, nil, requestOverheadBytes); err != nil {
			return err
		}
	}
	select {
	case call.connection.streamReceives <- struct{}{}:
		defer func() { <-call.connection.streamReceives }()
	default:
		call.isExtraStream = true
	}
	return handle(implementation, call)
}

// RecvMsg implements grpc.ServerStream. The receiver of an encodedMessage decodes it, and then calls recordMessage.
func (call *guardedCall) RecvMsg(message any) error {
	encoded, err := call.receiveStreamMessage()
	if err != nil {
		return err
	}
	if destination, isEncoded := message.(*encodedMessage); isEncoded {
		*destination = encoded
		return nil
	}
	defer call.connection.recordMessage(len(encoded))
	failure := call.checkSize(encoded)
	if failure == nil {
		failure = decodeMessage(encoded, message.(proto.Message))
	}
	if failure != nil {
		return failure
	}
	pb.DiscardUnknownFields(message.(proto.Message).ProtoReflect())
	return nil
}

// receiveStreamMessage fails for an extra stream when its connection overflows. The handler then returns, which
// frees the partial message.
func (call *guardedCall) receiveStreamMessage() (encodedMessage, error) {
	var encoded encodedMessage
	if !call.isExtraStream {
		err := call.ServerStream.RecvMsg(&encoded)
		return encoded, err
	}
	overflow, received := call.connection.getOverflow(), make(chan error, 1)
	go func() { received <- call.ServerStream.RecvMsg(&encoded) }()
	select {
	case err := <-received:
		return encoded, err
	case <-overflow:
		// A status, not a *pb.Error, which would assert that the stream's earlier requests had no effect.
		return nil, status.Errorf(codes.ResourceExhausted,
			"the connection's unfinished requests reach its limit of %d bytes; use at most %d streams per connection", maxConnectionBytes, maxReceiveCount)
	}
}

// SendMsg implements grpc.ServerStream.
func (call *guardedCall) SendMsg(message any) error {
	if call.guard.maxUserCallCount == admittedPerRequest { // grpcStream charges its batches.
		return call.ServerStream.SendMsg(message)
	}
	encoded, err := codec{}.Marshal(message)
	if err != nil {
		return err
	}
	// gRPC blocks the next message while this one is unsent, so a stream needs no refusal.
	return call.connection.outbound.sendMessage(call.ServerStream, encoded, func() {})
}
