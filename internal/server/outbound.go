package server

import (
	"sync"

	"google.golang.org/grpc/mem"
)

// outboundMeter charges the messages that gRPC has queued on one connection to the response budget.
// gRPC queues one message of any size for each call, whether or not the client reads.
type outboundMeter struct {
	budget  *responseBudget
	account responseAccount

	mutex    sync.Mutex
	isClosed bool
}

// trackedMessage is the mem.BufferPool of an empty buffer that ends a message. gRPC frees that buffer last.
type trackedMessage struct {
	meter      *outboundMeter
	byteCount  int
	onFree     func()
	terminator []byte
}

// terminatorCapacity is never written. gRPC returns no buffer of up to 1 KiB to its pool.
var terminatorCapacity [2 << 10]byte

func (*trackedMessage) Get(int) *[]byte { panic("a tracked message provides no buffers") }

func (message *trackedMessage) Put(*[]byte) {
	message.meter.chargeBytes(-message.byteCount)
	message.onFree()
}

// trackMessage charges message until gRPC frees the result, which calls onFree, or the connection closes.
func (meter *outboundMeter) trackMessage(message mem.BufferSlice, onFree func()) mem.BufferSlice {
	tracked := &trackedMessage{meter: meter, byteCount: message.Len(), onFree: onFree, terminator: terminatorCapacity[:0]}
	meter.chargeBytes(tracked.byteCount)
	return append(message, mem.NewBuffer(&tracked.terminator, tracked))
}

func (meter *outboundMeter) chargeBytes(byteCount int) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if !meter.isClosed {
		meter.budget.chargeBytes(&meter.account, byteCount)
	}
}

func (meter *outboundMeter) close() {
	meter.budget.removeConnection(&meter.account)
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.isClosed = true
	meter.budget.chargeBytes(&meter.account, -int(meter.account.unsentBytes.Load()))
}
