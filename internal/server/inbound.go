package server

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// gRPC buffers a whole message before the request budget can refuse it. Three limits bound those buffers:
//   - A connection that has buffered over maxUnmeteredBytes reads on only while it holds one of the node's slots.
//     That threshold falls to minUnmeteredBytes as the connections together fill the node's shared buffer.
//   - On each connection, maxUnaryReceiveCount unary writes receive at a time. The others get one stream window.
//   - Those others are refused when the connection has buffered maxConnectionBytes.
const (
	streamWindowBytes    = 1 << 20
	maxUnmeteredBytes    = 3 << 20
	minUnmeteredBytes    = 64 << 10
	maxUnaryReceiveCount = 2
	maxConnectionBytes   = maxUnaryReceiveCount*pb.MaxMessageBytes + 8<<20
	// A connection keeps its slot while it reads minSlotBytes per slotInterval. After the first
	// interval, it keeps it only until its next message is complete.
	slotInterval, minSlotBytes = time.Second, 256 << 10
)

// inboundBudget bounds the messages that are being received. It is safe for concurrent use.
type inboundBudget struct {
	// slots is a semaphore for messages of any size.
	slots chan struct{}
	// waiterCount is the number of connections that wait for a slot.
	waiterCount atomic.Int64
	// sharedBuffer holds what connections receive without a slot.
	sharedBuffer byteBudget
}

// newInboundBudget has as many slots as messages fit in budgetBytes, and at least one.
func newInboundBudget(budgetBytes int64) *inboundBudget {
	return &inboundBudget{slots: make(chan struct{}, max(1, budgetBytes/pb.MaxMessageBytes)), sharedBuffer: byteBudget{limitBytes: budgetBytes / 2}}
}

// acquireSlot fails only if ctx ends.
func (inbound *inboundBudget) acquireSlot(ctx context.Context) error {
	inbound.waiterCount.Add(1)
	defer inbound.waiterCount.Add(-1)
	select {
	case inbound.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (inbound *inboundBudget) releaseSlot() { <-inbound.slots }

// getUnmeteredBytes returns how much a gRPC connection may buffer without a slot. It is at most the free
// part of the shared buffer, so those that buffer the most stop first.
func (inbound *inboundBudget) getUnmeteredBytes() int {
	freeBytes := inbound.sharedBuffer.limitBytes - inbound.sharedBuffer.usedBytes.Load()
	return int(min(max(freeBytes, minUnmeteredBytes), maxUnmeteredBytes))
}

// meteredConnection estimates the bytes that gRPC has read and not yet decoded.
type meteredConnection struct {
	net.Conn
	inbound       *inboundBudget
	outbound      outboundMeter
	unaryReceives chan struct{}
	lifetime      context.Context
	cancel        context.CancelFunc

	mutex         sync.Mutex
	bufferedBytes int
	// sharedBytes is the part of bufferedBytes that is charged to the shared buffer.
	sharedBytes int
	// slotTimer is set while the connection holds a slot.
	slotTimer *time.Timer
	// intervalBytes is what it has read in the slot's current interval.
	intervalBytes int
	isSlotExpired bool
	// overflow is closed and replaced when bufferedBytes reaches maxConnectionBytes.
	overflow chan struct{}
}

// meteredAddress lets a handler find its connection.
type meteredAddress struct {
	net.Addr
	connection *meteredConnection
}

func newMeteredConnection(connection net.Conn, inbound *inboundBudget, responses *responseBudget) *meteredConnection {
	metered := &meteredConnection{Conn: connection, inbound: inbound, unaryReceives: make(chan struct{}, maxUnaryReceiveCount), overflow: make(chan struct{})}
	metered.lifetime, metered.cancel = context.WithCancel(context.Background())
	metered.outbound.budget = responses
	// gRPC closes a connection whose read fails.
	responses.addConnection(&metered.outbound.account, func() { _ = connection.SetDeadline(time.Now()) })
	return metered
}

func getConnection(ctx context.Context) *meteredConnection {
	remote, _ := peer.FromContext(ctx)
	return remote.Addr.(meteredAddress).connection
}

func (connection *meteredConnection) RemoteAddr() net.Addr {
	return meteredAddress{connection.Conn.RemoteAddr(), connection}
}

func (connection *meteredConnection) Close() error {
	connection.cancel()
	connection.outbound.close()
	connection.mutex.Lock()
	connection.releaseSlot()
	connection.setBufferedBytes(0)
	connection.mutex.Unlock()
	return connection.Conn.Close()
}

func (connection *meteredConnection) Write(buffer []byte) (int, error) {
	count, err := connection.Conn.Write(buffer)
	connection.outbound.account.recordProgress(count)
	return count, err
}

func (connection *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.setBufferedBytes(connection.bufferedBytes + count); connection.bufferedBytes >= maxConnectionBytes {
		close(connection.overflow)
		connection.overflow, connection.bufferedBytes = make(chan struct{}), maxUnaryReceiveCount*pb.MaxMessageBytes
	}
	if connection.slotTimer != nil {
		connection.intervalBytes += count
	} else if connection.bufferedBytes > connection.inbound.getUnmeteredBytes() {
		connection.mutex.Unlock()
		slotError := connection.inbound.acquireSlot(connection.lifetime)
		connection.mutex.Lock()
		if slotError == nil {
			connection.slotTimer, connection.intervalBytes, connection.isSlotExpired = time.AfterFunc(slotInterval, connection.checkProgress), 0, false
		}
	}
	return count, err
}

// setBufferedBytes is called under mutex.
func (connection *meteredConnection) setBufferedBytes(byteCount int) {
	if connection.lifetime.Err() != nil {
		byteCount = 0 // A read that ends after Close must leave no charge.
	}
	sharedBytes := min(byteCount, maxUnmeteredBytes)
	connection.inbound.sharedBuffer.usedBytes.Add(int64(sharedBytes - connection.sharedBytes))
	connection.bufferedBytes, connection.sharedBytes = byteCount, sharedBytes
}

// checkProgress takes the slot from a client that has stopped within a message, or whose estimate was wrong.
func (connection *meteredConnection) checkProgress() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.intervalBytes < minSlotBytes {
		connection.setBufferedBytes(0)
		connection.releaseSlot()
	} else if connection.slotTimer != nil {
		connection.intervalBytes, connection.isSlotExpired = 0, true
		connection.slotTimer.Reset(slotInterval)
	}
}

// releaseSlot is called under mutex.
func (connection *meteredConnection) releaseSlot() {
	if connection.slotTimer != nil {
		connection.slotTimer.Stop()
		connection.slotTimer = nil
		connection.inbound.releaseSlot()
	}
}

// recordMessage records that a message was decoded. It subtracts more than the framing, so that the
// estimate recovers from the bytes of cancelled calls and of other services.
func (connection *meteredConnection) recordMessage(messageBytes int) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.setBufferedBytes(max(connection.bufferedBytes-messageBytes-messageBytes/16-1024, 0))
	if connection.bufferedBytes <= maxUnmeteredBytes || connection.isSlotExpired {
		connection.releaseSlot()
	}
}

// receiveWrite runs decode, which receives a unary WriteRequest, when its turn comes.
func (connection *meteredConnection) receiveWrite(ctx context.Context, decode func() error) error {
	connection.mutex.Lock()
	overflow := connection.overflow
	connection.mutex.Unlock()
	select {
	case connection.unaryReceives <- struct{}{}:
		defer func() { <-connection.unaryReceives }()
		return decode()
	case <-overflow:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the connection's unfinished requests reach its limit of %d bytes", maxConnectionBytes)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newMeteredService returns the description of the KeyValue service, with unary calls that meter their connection.
func newMeteredService() *grpc.ServiceDesc {
	service := pb.KeyValue_ServiceDesc
	service.Methods = slices.Clone(service.Methods)
	for index, method := range service.Methods {
		service.Methods[index].Handler = func(implementation any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			call := &keyValueService{server: implementation.(*keyValueService).server}
			defer func() { call.server.releaseRequest(call.reservedBytes) }()
			receive := func(request any) error { return call.receiveRequest(ctx, decode, request.(proto.Message)) }
			response, err := method.Handler(call, ctx, receive, interceptor)
			if err != nil || !call.hasLargeResponse {
				return response, err
			}
			encoded, err := codec{}.Marshal(response)
			if err != nil {
				return nil, err
			}
			return getConnection(ctx).outbound.trackMessage(encoded, func() {}), nil
		}
	}
	return &service
}

// receiveRequest fills a unary request. Its connection keeps its slot until the request has memory of its own.
func (service *keyValueService) receiveRequest(ctx context.Context, receive func(any) error, request proto.Message) error {
	server, connection := service.server, getConnection(ctx)
	var encoded encodedMessage
	defer func() { connection.recordMessage(len(encoded)) }()
	decode := func() error {
		if err := receive(&encoded); err != nil {
			return err
		}
		var failure *pb.Error
		if service.reservedBytes, failure = server.reserveMemory(request, encoded, server.getUptime()+maxBudgetWait); failure != nil {
			server.metrics.recordRequest(getUnaryOperation(request), failure, 0)
			return failure
		}
		if err := request.(generatedMessage).UnmarshalVTUnsafe(encoded); err != nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request of %d bytes is malformed: %v", len(encoded), err)
		}
		return nil
	}
	if _, isWrite := request.(*pb.WriteRequest); isWrite {
		return connection.receiveWrite(ctx, decode)
	}
	return decode()
}

// getUnaryOperation labels a request that is not decoded.
func getUnaryOperation(request proto.Message) operation {
	var labelled pb.Request
	labelled.Get, _ = request.(*pb.GetRequest)
	labelled.MultiGet, _ = request.(*pb.MultiGetRequest)
	labelled.Scan, _ = request.(*pb.ScanRequest)
	labelled.GetTimestamp, _ = request.(*pb.GetTimestampRequest)
	return getOperation(&labelled)
}
