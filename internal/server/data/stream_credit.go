package data

import (
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/limiter"
	"github.com/wilvane/tidemark/internal/server/guard"
)

const (
	// maxCreditBytes is the size of the unsent responses at which a stream takes no further request.
	maxCreditBytes = 8 << 20
	// A scan for more than maxShortScanRows starts only if its expected page fits in the credit.
	maxShortScanRows = 200
	initialPageBytes = 256 << 10
	// scanCreditLifetime keeps scans that wait for an unavailable shard from delaying those of other shards.
	scanCreditLifetime = 100 * time.Millisecond
)

// scanQueue holds the long scans of a stream that wait for credit. So a client's scans run only as fast as
// it reads them, and only a few are ahead of another client's reads.
type scanQueue struct {
	running limiter.Limiter
	// pageBytes follows the largest recent page.
	pageBytes atomic.Int64
	// timer belongs to the loop.
	timer env.Timer
	// The stream's mutex guards these. Only the startedCount scans of the current generation count as running.
	generation, startedCount int
}

func isLongScan(request *pb.Request) bool {
	return request.Scan != nil && (request.Scan.Limit == 0 || request.Scan.Limit > maxShortScanRows) ||
		len(request.MultiGet.GetKeys()) > maxShortScanRows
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
	switch budget := &stream.server.waitingScanBudget; {
	case stream.scans.running.TryAcquire(1):
		stream.startScan(call)
	case budget.TryAcquire(call.chargedBytes):
		queuedBytes, user := &stream.server.scheduler.queuedBytes, newSchedulerUser(stream, call.request)
		queuedBytes.ChargeShare(user, call.chargedBytes)
		stream.scans.running.Enqueue(nil, 1, func(bool) {
			queuedBytes.ReleaseShare(user, call.chargedBytes)
			budget.Release(call.chargedBytes)
			stream.server.Loop.Post(func() { stream.startScan(call) })
		})
		stream.scheduleScanExpiry()
	default:
		call.queueResponse(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the scans that wait for their clients to read reach this node's limit of %d bytes", budget.Limit)})
	}
}

// startScan runs on the loop, once call counts as running.
func (stream *clientStream) startScan(call *streamCall) {
	scans := &stream.scans
	stream.mutex.Lock()
	call.scanGeneration = scans.generation
	scans.startedCount++
	stream.mutex.Unlock()
	if scans.timer != nil {
		scans.timer.Cancel()
		scans.timer = nil
	}
	stream.scheduleScanExpiry()
	if stream.isClosed.Load() {
		call.queueResponse(&pb.Response{})
	} else {
		call.serveRequest()
	}
}

// scheduleScanExpiry stops counting the running scans if others wait, and none starts for scanCreditLifetime.
func (stream *clientStream) scheduleScanExpiry() {
	scans := &stream.scans
	if scans.timer != nil || scans.running.CountWaiters() == 0 {
		return
	}
	scans.timer = stream.server.Loop.Schedule(scanCreditLifetime, func() {
		stream.mutex.Lock()
		expiredCount := scans.startedCount
		scans.timer, scans.startedCount = nil, 0
		scans.generation++
		stream.mutex.Unlock()
		scans.running.Release(int64(expiredCount))
		stream.scheduleScanExpiry()
	})
}

func (stream *clientStream) finishScan(generation, rowBytes int) {
	scans := &stream.scans
	var releasedCount int
	stream.mutex.Lock()
	scans.pageBytes.Store(max(int64(rowBytes), scans.pageBytes.Load()*7/8, 1))
	if generation == scans.generation {
		releasedCount = 1
	}
	scans.startedCount -= releasedCount
	stream.mutex.Unlock()
	scans.running.Release(int64(releasedCount))
}
