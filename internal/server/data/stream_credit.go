package data

import (
	"math"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/server/guard"
)

const (
	// maxCreditBytes is the size of the unsent responses at which a stream takes no further request.
	maxCreditBytes = 8 << 20
	// A long scan starts only if its expected page fits in the credit.
	initialPageBytes = 256 << 10
)

// scanQueue holds the long scans of a stream that wait for credit. So a client's scans run only as fast as
// it reads them, and only a few are ahead of another client's reads.
type scanQueue struct {
	leaseQueue
	// pageBytes follows the largest recent page.
	pageBytes atomic.Int64
}

// getCreditBytes is safe for concurrent use.
func (stream *clientStream) getCreditBytes() int64 {
	budget := &stream.server.Budgets.Responses
	freeBytes := max(budget.GetFree(), guard.SmallBacklogBytes)
	return min(maxCreditBytes, budget.Limit/4+1, freeBytes) - stream.account.GetUnsentBytes()
}

// hasCredit reports whether the stream takes requests. Otherwise a call of resumeWork follows. It is safe for concurrent use.
func (stream *clientStream) hasCredit() bool {
	if stream.getCreditBytes() > 0 {
		return true
	}
	stream.needsCredit.Store(true)
	return stream.getCreditBytes() > 0
}

// releaseBytes returns the credit of sent responses. It is safe for concurrent use.
func (stream *clientStream) releaseBytes(byteCount int) {
	stream.server.Budgets.Responses.ChargeBytes(&stream.account, -byteCount)
	if stream.needsCredit.Load() && stream.needsCredit.Swap(false) {
		stream.server.Loop.Post(stream.resumeWork)
	}
}

func (stream *clientStream) resumeWork() {
	stream.transport.resumeReceiving()
	stream.scans.running.GrantWaiters()
}

// retainInput charges a message whose remaining requests wait for credit, once. The stream ends if it fails.
func (stream *clientStream) retainInput(messageBytes int) error {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if messageBytes <= guard.MinUnmeteredBytes || stream.retainedBytes.Load() > 0 || stream.isClosed.Load() {
		return nil
	}
	if budget := &stream.server.retainedInputBudget; !budget.TryAcquire(int64(messageBytes)) {
		// This is no refusal: earlier requests of the stream may have been applied.
		return status.Errorf(codes.Unknown, "the requests behind unread responses reach the limit of %d bytes", budget.Limit)
	}
	stream.retainedBytes.Store(int64(messageBytes))
	return nil
}

func (stream *clientStream) releaseInput() {
	if stream.retainedBytes.Load() > 0 {
		stream.server.retainedInputBudget.Release(stream.retainedBytes.Swap(0))
	}
}

// getScanLimit returns the number of expected pages that the credit allows for. A call of resumeWork follows its increase,
// if a scan waits.
func (stream *clientStream) getScanLimit() int64 {
	if stream.scans.running.CountWaiters() > 0 {
		stream.needsCredit.Store(true)
	}
	if stream.isClosed.Load() {
		return math.MaxInt64
	}
	pageBytes := stream.scans.pageBytes.Load()
	return (stream.getCreditBytes() + pageBytes - 1) / pageBytes
}

// queueScan runs on the loop.
func (stream *clientStream) queueScan(call *streamCall) {
	call.scanLease = stream.scans.tryAcquireLease()
	switch budget := &stream.server.waitingScanBudget; {
	case call.scanLease != 0:
		call.startScan()
	case budget.TryAcquire(call.chargedBytes):
		queueTime := stream.server.GetUptime()
		first, second := admission.HashPrefixes(admission.GetKey(call.request))
		stream.scans.waitForLease([2]uint64{first, second}, func(acquired lease) {
			budget.Release(call.chargedBytes)
			if call.scanLease = acquired; call.request.ShortenTimeouts(stream.server.GetUptime() - queueTime) {
				call.startScan()
			} else {
				call.queueResponse(stream.server.admission.GetExpiryRefusal())
			}
		})
	default:
		call.queueResponse(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the scans that wait for their clients to read reach this node's limit of %d bytes", budget.Limit)})
	}
}

func (call *streamCall) startScan() {
	if call.stream.isClosed.Load() {
		call.queueResponse(&pb.Response{})
	} else {
		call.startOrEnqueue()
	}
}

func (stream *clientStream) finishScan(released lease, rowBytes int) {
	stream.mutex.Lock()
	stream.scans.pageBytes.Store(max(int64(rowBytes), stream.scans.pageBytes.Load()*7/8, 1))
	stream.mutex.Unlock()
	stream.scans.releaseLease(released)
}
