package server

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// gRPC buffers a whole message before the request budget can refuse it. Three limits bound those buffers:
//   - A connection that has buffered over maxUnmeteredBytes reads on only while it holds one of the node's slots.
//   - On each connection, maxUnaryReceiveCount unary writes receive at a time. The others get one stream window.
//   - Those others are refused when the connection has buffered maxConnectionBytes.
const (
	streamWindowBytes    = 1 << 20
	maxUnmeteredBytes    = 3 << 20
	maxUnaryReceiveCount = 2
	maxConnectionBytes   = maxUnaryReceiveCount*pb.MaxMessageBytes + 8<<20
	// A connection keeps its slot while it reads minSlotBytes per slotInterval. After the first
	// interval, it keeps it only until its next message is complete.
	slotInterval, minSlotBytes = time.Second, 256 << 10
)

// newInboundSlots returns a semaphore for as many large messages as fit in budgetBytes, and at least one.
func newInboundSlots(budgetBytes int64) chan struct{} {
	return make(chan struct{}, max(1, budgetBytes/pb.MaxMessageBytes))
}

// meteredConnection estimates the bytes that gRPC has read and not yet decoded.
type meteredConnection struct {
	net.Conn
	slots, unaryReceives chan struct{}
	lifetime             context.Context
	cancel               context.CancelFunc

	mutex         sync.Mutex
	bufferedBytes int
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

func newMeteredConnection(connection net.Conn, slots chan struct{}) *meteredConnection {
	metered := &meteredConnection{Conn: connection, slots: slots, unaryReceives: make(chan struct{}, maxUnaryReceiveCount), overflow: make(chan struct{})}
	metered.lifetime, metered.cancel = context.WithCancel(context.Background())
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
	connection.mutex.Lock()
	connection.releaseSlot()
	connection.mutex.Unlock()
	return connection.Conn.Close()
}

func (connection *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.bufferedBytes += count; connection.bufferedBytes >= maxConnectionBytes {
		close(connection.overflow)
		connection.overflow, connection.bufferedBytes = make(chan struct{}), maxUnaryReceiveCount*pb.MaxMessageBytes
	}
	if connection.slotTimer != nil {
		connection.intervalBytes += count
	} else if connection.bufferedBytes > maxUnmeteredBytes {
		connection.mutex.Unlock()
		select {
		case connection.slots <- struct{}{}:
			connection.mutex.Lock()
			connection.slotTimer, connection.intervalBytes, connection.isSlotExpired = time.AfterFunc(slotInterval, connection.checkProgress), 0, false
		case <-connection.lifetime.Done():
			connection.mutex.Lock()
		}
	}
	return count, err
}

// checkProgress takes the slot from a client that has stopped within a message, or whose estimate was wrong.
func (connection *meteredConnection) checkProgress() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.intervalBytes < minSlotBytes {
		connection.bufferedBytes = 0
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
		<-connection.slots
	}
}

// recordMessage records that a message was decoded. It subtracts more than the framing, so that the
// estimate recovers from the bytes of cancelled calls and of other services.
func (connection *meteredConnection) recordMessage(messageBytes int) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.bufferedBytes = max(connection.bufferedBytes-messageBytes-messageBytes/16-1024, 0)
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
			return method.Handler(implementation, ctx, func(request any) error {
				connection := getConnection(ctx)
				defer func() { connection.recordMessage(request.(generatedMessage).SizeVT()) }()
				if _, isWrite := request.(*pb.WriteRequest); isWrite {
					return connection.receiveWrite(ctx, func() error { return decode(request) })
				}
				return decode(request)
			}, interceptor)
		}
	}
	return &service
}
