package guard

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// outboundMeter charges the messages that gRPC has queued on one connection to the response budget.
// gRPC queues one message of any size for each call, whether or not the client reads.
type outboundMeter struct {
	budget  *ResponseBudget
	account ResponseAccount

	mutex    sync.Mutex
	isClosed bool
}

// trackedMessage is the mem.BufferPool of an empty buffer that ends a message. gRPC frees that buffer last.
type trackedMessage struct {
	meter      *outboundMeter
	byteCount  int
	onFree     func()
	terminator []byte
	isReleased atomic.Bool
}

// terminatorCapacity is never written. gRPC returns no buffer of up to 1 KiB to its pool.
var terminatorCapacity [2 << 10]byte

func (*trackedMessage) Get(int) *[]byte { panic("a tracked message provides no buffers") }

func (message *trackedMessage) Put(*[]byte) {
	message.releaseCharge()
	message.onFree()
}

func (message *trackedMessage) releaseCharge() {
	if !message.isReleased.Swap(true) {
		message.meter.chargeBytes(-message.byteCount)
	}
}

// sendMessage charges message until gRPC frees or drops it, or the connection closes. onFree runs only if gRPC frees it.
func (meter *outboundMeter) sendMessage(stream grpc.ServerStream, message mem.BufferSlice, onFree func()) error {
	tracked := &trackedMessage{meter: meter, byteCount: message.Len(), onFree: onFree, terminator: terminatorCapacity[:0]}
	meter.chargeBytes(tracked.byteCount)
	err := stream.SendMsg(append(message, mem.NewBuffer(&tracked.terminator, tracked)))
	// gRPC drops a message without freeing it if the stream's cleanup was queued first. It cancels the context before that.
	if stream.Context().Err() != nil {
		tracked.releaseCharge()
	}
	return err
}

func (meter *outboundMeter) chargeBytes(byteCount int) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if !meter.isClosed {
		meter.budget.ChargeBytes(&meter.account, byteCount)
	}
}

func (meter *outboundMeter) close() {
	meter.budget.RemoveConnection(&meter.account)
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.isClosed = true
	meter.budget.ChargeBytes(&meter.account, -int(meter.account.unsentBytes.Load()))
}

// SendMessage charges message until gRPC frees or drops it, or the connection closes. onFree runs only if gRPC frees it.
func (connection *MeteredConnection) SendMessage(stream grpc.ServerStream, message mem.BufferSlice, onFree func()) error {
	return connection.outbound.sendMessage(stream, message, onFree)
}

// CheckRows decides whether the connection may queue a read's result of rowBytes.
func (connection *MeteredConnection) CheckRows(rowBytes int) *pb.Error {
	return connection.outbound.budget.CheckRows(&connection.outbound.account, rowBytes)
}
