package guard

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// streamOverheadBytes is the charge of an open stream: the stack of its handler, and gRPC's state.
const streamOverheadBytes = 16 << 10

// guardedCall is an authorized gRPC call. The handler of a streaming method gets it as its stream.
type guardedCall struct {
	grpc.ServerStream
	server     *Server
	connection *MeteredConnection
	method     string
	guard      Method
	// reservedBytes is the charge of a large unary request, until the handler or acquirePermit takes it.
	reservedBytes int64
	// isExtraStream is set if the stream has none of the connection's maxReceiveCount slots.
	isExtraStream bool
}

func (call *guardedCall) serveUnary(implementation any, handle grpc.MethodHandler, intercept grpc.UnaryServerInterceptor) error {
	if call.guard.MaxUserCallCount == AdmittedPerRequest {
		return call.serveDataRequest(implementation.(DataService), handle, intercept)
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

// serveDataRequest leaves the charge of the request, and the check of its rows, to service.
func (call *guardedCall) serveDataRequest(service DataService, handle grpc.MethodHandler, intercept grpc.UnaryServerInterceptor) error {
	implementation, state := service.BindCall()
	response, err := handle(implementation, call.Context(), func(request any) error {
		_, err := call.receiveRequest(request.(proto.Message))
		state.ReservedBytes = call.reservedBytes
		return err
	}, intercept)
	call.server.options.Budgets.ReleaseRequest(state.ReservedBytes)
	if err != nil {
		return err
	} else if !state.HasLargeResponse {
		return call.ServerStream.SendMsg(response)
	}
	encoded, err := Codec{}.Marshal(response)
	if err != nil {
		return err
	}
	return call.connection.outbound.sendMessage(call.ServerStream, encoded, func() {})
}

// receiveRequest fills a unary request, and returns what it counts as beside reservedBytes. Its connection keeps
// its slot until the request has memory of its own.
func (call *guardedCall) receiveRequest(request proto.Message) (byteCount int64, err error) {
	budgets := call.server.options.Budgets
	var encoded EncodedMessage
	defer func() { call.connection.RecordMessage(len(encoded)) }()
	guard, maxWait := call.guard, MaxBudgetWait
	guard.IsUrgent = guard.IsUrgent && call.connection.unaryReceives.GetFree() <= 0
	if guard.IsUrgent {
		call.isExtraStream, maxWait = true, 0
	}
	err = call.connection.receiveUnary(call.Context(), guard, func() (err error) {
		encoded, err = call.receiveStreamMessage()
		if err != nil {
			return err
		}
		if failure := call.checkSize(encoded); failure != nil {
			return failure
		}
		var failure *pb.Error
		call.reservedBytes, failure = budgets.ReserveMemory(call.connection.user, request, encoded, budgets.getUptime()+maxWait)
		if failure == nil {
			failure = decodeMessage(encoded, request)
		}
		if failure == nil {
			return nil
		}
		budgets.ReleaseRequest(call.reservedBytes)
		if call.reservedBytes = 0; call.guard.MaxUserCallCount == AdmittedPerRequest {
			call.server.options.RecordRefusal(request, failure)
		}
		return failure
	})
	if call.reservedBytes != 0 || call.guard.MaxUserCallCount == AdmittedPerRequest {
		return RequestOverheadBytes, err
	}
	byteCount, _ = EstimateDecodedBytes(request, encoded) // A malformed request has failed above.
	return max(byteCount, RequestOverheadBytes), err
}

func (call *guardedCall) checkSize(encoded []byte) *pb.Error {
	if len(encoded) <= call.guard.MaxRequestBytes {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request has %d bytes, above the limit of %d for %s",
		len(encoded), call.guard.MaxRequestBytes, call.method)
}

// acquirePermit waits for the turn of request, which is nil for a stream. It makes charge release the permit,
// byteCount and reservedBytes.
func (call *guardedCall) acquirePermit(charge *callCharge, request any, byteCount int64) (err error) {
	ctx, budgets := call.Context(), call.server.options.Budgets
	key, isEndless := callQueueKey{GetCaller(ctx).Name, call.method}, call.guard.MaxUserCallCount == UnqueuedCallCount
	if failure := budgets.calls.addCall(key, byteCount, isEndless); failure != nil {
		budgets.ReleaseRequest(call.reservedBytes)
		return failure
	}
	permit := &callPermit{limiter: budgets.calls, key: key, maxUserCallCount: call.guard.MaxUserCallCount}
	charge.permit, charge.release = permit, func() {
		budgets.ReleaseRequest(call.reservedBytes)
		permit.release()
		budgets.calls.removeCall(key, byteCount, isEndless)
	}
	if permit.scope, err = call.server.findPermitScope(context.WithValue(ctx, callChargeKey{}, charge), call.guard, request); err != nil {
		return err
	}
	return permit.acquire(ctx)
}

// sendResponse charges a large response to the response budget, which may refuse that of a read.
func (call *guardedCall) sendResponse(response any) error {
	encoded, err := Codec{}.Marshal(response)
	if err != nil {
		return err
	}
	if encoded.Len() < MinReferencedBytes {
		return call.ServerStream.SendMsg(encoded)
	}
	outbound := &call.connection.outbound
	// An operator who reads its responses gets the next one, whatever the tenants have left unread.
	isExempt := call.guard.Level >= security.LevelMonitor && outbound.account.unsentBytes.Load() == 0
	if call.guard.IsRead && !isExempt {
		if failure := outbound.budget.CheckRows(&outbound.account, encoded.Len()); failure != nil {
			encoded.Free()
			return failure
		}
	}
	return outbound.sendMessage(call.ServerStream, encoded, func() {})
}

func (call *guardedCall) serveStream(implementation any, handle grpc.StreamHandler) error {
	if call.guard.MaxUserCallCount != AdmittedPerRequest {
		charge := &callCharge{release: func() {}}
		defer charge.addReference()()
		if err := call.acquirePermit(charge, nil, streamOverheadBytes); err != nil {
			return err
		}
	}
	// A call that never ends would keep a slot from the connection's data streams.
	call.isExtraStream = call.guard.MaxUserCallCount == UnqueuedCallCount || !call.connection.streamReceives.TryAcquire(1)
	if !call.isExtraStream {
		defer call.connection.streamReceives.Release(1)
	}
	return handle(implementation, call)
}

// RecvMsg implements grpc.ServerStream. The receiver of an EncodedMessage decodes it, and then calls RecordMessage.
func (call *guardedCall) RecvMsg(message any) error {
	encoded, err := call.receiveStreamMessage()
	if err != nil {
		return err
	}
	if destination, isEncoded := message.(*EncodedMessage); isEncoded {
		*destination = encoded
		return nil
	}
	defer call.connection.RecordMessage(len(encoded))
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
func (call *guardedCall) receiveStreamMessage() (EncodedMessage, error) {
	var encoded EncodedMessage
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
	if call.guard.MaxUserCallCount == AdmittedPerRequest { // The handler charges its batches.
		return call.ServerStream.SendMsg(message)
	}
	encoded, err := Codec{}.Marshal(message)
	if err != nil {
		return err
	}
	// gRPC blocks the next message while this one is unsent, so a stream needs no refusal.
	return call.connection.outbound.sendMessage(call.ServerStream, encoded, func() {})
}
