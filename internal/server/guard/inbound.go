package guard

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/limiter"
)

// gRPC buffers a whole message before the request budget can refuse it. Three limits bound those buffers:
//   - A connection that has buffered over maxUnmeteredBytes reads on only while it holds one of the node's slots.
//     That threshold falls to MinUnmeteredBytes as the connections together fill the node's shared buffer.
//   - On each connection, maxReceiveCount unary writes and as many other unary calls receive at a time. The others get one stream window.
//   - Those others, and the streams beyond the first maxReceiveCount, are refused when the connection has buffered maxConnectionBytes.
const (
	streamWindowBytes  = 1 << 20
	maxUnmeteredBytes  = 3 << 20
	MinUnmeteredBytes  = 64 << 10
	maxReceiveCount    = 2
	maxConnectionBytes = maxReceiveCount*pb.MaxMessageBytes + 8<<20
	// A connection keeps its slot while it reads MinSlotBytes per SlotInterval. After the first
	// interval, it keeps it only until its next message is complete.
	SlotInterval = time.Second
	MinSlotBytes = 256 << 10
)

// InboundBudget bounds the messages that are being received. It is safe for concurrent use.
type InboundBudget struct {
	// Slots counts messages of any size. Users take turns, so any number of one user's stalled connections delay another user
	// as much as two do.
	Slots limiter.Limiter
	// SharedBuffer holds what connections receive without a slot.
	SharedBuffer limiter.Limiter
}

// newInboundBudget has as many slots as messages fit in budgetBytes, and at least one.
func newInboundBudget(budgetBytes int64) *InboundBudget {
	return &InboundBudget{
		Slots: limiter.Limiter{Limit: max(1, budgetBytes/pb.MaxMessageBytes)}, SharedBuffer: limiter.Limiter{Limit: budgetBytes / 2},
	}
}

// getUnmeteredBytes returns how much a gRPC connection may buffer without a slot. It is at most the free
// part of the shared buffer, so those that buffer the most stop first.
func (inbound *InboundBudget) getUnmeteredBytes() int {
	return int(min(max(inbound.SharedBuffer.GetFree(), MinUnmeteredBytes), maxUnmeteredBytes))
}

// MeteredConnection estimates the bytes that gRPC has read and not yet decoded.
type MeteredConnection struct {
	net.Conn
	// Source is that of the connection's unary calls.
	Source   admission.Source
	user     string
	inbound  *InboundBudget
	outbound outboundMeter
	// These allow maxReceiveCount calls each. unaryReceives is for the unary methods other than Write.
	writeReceives, unaryReceives, streamReceives limiter.Limiter
	// urgentReceives allows one call of a method with IsUrgent.
	urgentReceives limiter.Limiter
	lifetime       context.Context
	cancel         context.CancelFunc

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
	connection *MeteredConnection
}

func newMeteredConnection(connection net.Conn, inbound *InboundBudget, responses *ResponseBudget) *MeteredConnection {
	metered := &MeteredConnection{Conn: connection, inbound: inbound, overflow: make(chan struct{})}
	metered.Source.ID = NewConnectionID()
	metered.writeReceives.Limit, metered.unaryReceives.Limit, metered.streamReceives.Limit = maxReceiveCount, maxReceiveCount, maxReceiveCount
	metered.urgentReceives.Limit = 1
	metered.lifetime, metered.cancel = context.WithCancel(context.Background())
	metered.outbound.budget = responses
	// gRPC closes a connection whose read fails.
	responses.AddConnection(&metered.outbound.account, func() { _ = connection.SetDeadline(time.Now()) })
	return metered
}

// GetConnection returns the connection of a call to a Server.
func GetConnection(ctx context.Context) *MeteredConnection {
	remote, _ := peer.FromContext(ctx)
	return remote.Addr.(meteredAddress).connection
}

// RemoteAddr implements net.Conn.
func (connection *MeteredConnection) RemoteAddr() net.Addr {
	return meteredAddress{connection.Conn.RemoteAddr(), connection}
}

// Close releases the connection's slot and charges.
func (connection *MeteredConnection) Close() error {
	connection.cancel()
	connection.outbound.close()
	connection.mutex.Lock()
	connection.releaseSlot()
	connection.setBufferedBytes(0)
	connection.mutex.Unlock()
	return connection.Conn.Close()
}

func (connection *MeteredConnection) Write(buffer []byte) (int, error) {
	count, err := connection.Conn.Write(buffer)
	connection.outbound.account.RecordProgress(count)
	return count, err
}

func (connection *MeteredConnection) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.setBufferedBytes(connection.bufferedBytes + count); connection.bufferedBytes >= maxConnectionBytes {
		close(connection.overflow)
		connection.overflow, connection.bufferedBytes = make(chan struct{}), maxReceiveCount*pb.MaxMessageBytes
	}
	if connection.slotTimer != nil {
		connection.intervalBytes += count
	} else if connection.bufferedBytes > connection.inbound.getUnmeteredBytes() {
		connection.mutex.Unlock()
		slotError := connection.inbound.Slots.Acquire(connection.lifetime, connection.user, 1)
		connection.mutex.Lock()
		if slotError != nil { // Close has begun, and further reads would not be metered.
			return count, net.ErrClosed
		}
		connection.slotTimer, connection.intervalBytes, connection.isSlotExpired = time.AfterFunc(SlotInterval, connection.checkProgress), 0, false
	}
	return count, err
}

// setBufferedBytes is called under mutex.
func (connection *MeteredConnection) setBufferedBytes(byteCount int) {
	if connection.lifetime.Err() != nil {
		byteCount = 0 // A read that ends after Close must leave no charge.
	}
	sharedBytes := min(byteCount, maxUnmeteredBytes)
	connection.inbound.SharedBuffer.Charge(int64(sharedBytes - connection.sharedBytes))
	connection.bufferedBytes, connection.sharedBytes = byteCount, sharedBytes
}

// checkProgress takes the slot from a client that has stopped within a message, or whose estimate was wrong.
func (connection *MeteredConnection) checkProgress() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.intervalBytes < MinSlotBytes {
		connection.setBufferedBytes(0)
		connection.releaseSlot()
	} else if connection.slotTimer != nil {
		connection.intervalBytes, connection.isSlotExpired = 0, true
		connection.slotTimer.Reset(SlotInterval)
	}
}

// releaseSlot is called under mutex.
func (connection *MeteredConnection) releaseSlot() {
	if connection.slotTimer != nil {
		connection.slotTimer.Stop()
		connection.slotTimer = nil
		connection.inbound.Slots.Release(1)
	}
}

// RecordMessage records that a message was decoded. It subtracts more than the framing, so that the
// estimate recovers from the bytes of cancelled and refused calls.
func (connection *MeteredConnection) RecordMessage(messageBytes int) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.setBufferedBytes(max(connection.bufferedBytes-messageBytes-messageBytes/16-1024, 0))
	if connection.bufferedBytes <= maxUnmeteredBytes || connection.isSlotExpired {
		connection.releaseSlot()
	}
}

func (connection *MeteredConnection) getOverflow() <-chan struct{} {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return connection.overflow
}

// receiveUnary runs decode, which receives a unary request, when its turn comes.
func (connection *MeteredConnection) receiveUnary(ctx context.Context, guard Method, decode func() error) error {
	// Writes may cause an overflow while a small request waits briefly, so other methods fail only at the second.
	receives, maxOverflowCount := &connection.unaryReceives, 2
	if guard.HasOwnReceiveQueue {
		receives, maxOverflowCount = &connection.writeReceives, 1
	} else if guard.IsUrgent {
		receives = &connection.urgentReceives
	}
	for range maxOverflowCount {
		err := receives.AcquireUnless(ctx, connection.getOverflow(), nil, 1)
		if err == nil {
			defer receives.Release(1)
			return decode()
		} else if !errors.Is(err, limiter.ErrRefused) {
			return err
		}
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the connection's unfinished requests reach its limit of %d bytes", maxConnectionBytes)
}
