package data

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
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
	// waiting and timer belong to the loop.
	waiting []*streamCall
	timer   env.Timer

	// The stream's mutex guards the other fields. Only the running scans of the current generation count.
	generation, runningCount int
	// pageBytes follows the largest recent page.
	pageBytes int
}

func isLongScan(request *pb.Request) bool {
	return request.Scan != nil && (request.Scan.Limit == 0 || request.Scan.Limit > maxShortScanRows) ||
		len(request.MultiGet.GetKeys()) > maxShortScanRows
}

// getCreditBytes is safe for concurrent use.
func (stream *clientStream) getCreditBytes() int64 {
	budget := &stream.server.Budgets.Responses
	freeBytes := max(budget.LimitBytes-budget.GetUsedBytes(), guard.SmallBacklogBytes)
	return min(maxCreditBytes, budget.LimitBytes/4+1, freeBytes) - stream.account.GetUnsentBytes()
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
	stream.startScans()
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
		return status.Errorf(codes.Unknown, "the requests behind unread responses reach the limit of %d bytes", budget.LimitBytes)
	}
	stream.retainedBytes.Store(int64(messageBytes))
	return nil
}

func (stream *clientStream) releaseInput() {
	if stream.retainedBytes.Load() > 0 {
		stream.server.retainedInputBudget.Release(stream.retainedBytes.Swap(0))
	}
}

// queueScan runs on the loop.
func (stream *clientStream) queueScan(call *streamCall) {
	switch budget := &stream.server.waitingScanBudget; {
	case len(stream.scans.waiting) == 0 && !stream.isClosed.Load() && stream.acquireScanCredit(call):
		call.serveRequest()
	case budget.TryAcquire(call.chargedBytes):
		stream.scans.waiting = append(stream.scans.waiting, call)
		stream.startScans()
	default:
		call.queueResponse(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the scans that wait for their clients to read reach this node's limit of %d bytes", budget.LimitBytes)})
	}
}

// startScans runs on the loop.
func (stream *clientStream) startScans() {
	scans := &stream.scans
	for len(scans.waiting) > 0 {
		call := scans.waiting[0]
		if !stream.acquireScanCredit(call) {
			if stream.needsCredit.Store(true); !stream.acquireScanCredit(call) {
				break
			}
		}
		scans.waiting[0], scans.waiting = nil, scans.waiting[1:]
		stream.server.waitingScanBudget.Release(call.chargedBytes)
		scans.cancelTimer()
		if stream.isClosed.Load() {
			call.queueResponse(&pb.Response{})
		} else {
			call.serveRequest()
		}
	}
	if len(scans.waiting) > 0 && scans.timer == nil {
		scans.timer = stream.server.Loop.Schedule(scanCreditLifetime, stream.expireScanCredit)
	}
}

func (stream *clientStream) acquireScanCredit(call *streamCall) bool {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	scans := &stream.scans
	if int64(scans.runningCount*scans.pageBytes) >= stream.getCreditBytes() && !stream.isClosed.Load() {
		return false
	}
	call.scanGeneration = scans.generation
	scans.runningCount++
	return true
}

func (stream *clientStream) expireScanCredit() {
	stream.mutex.Lock()
	stream.scans.timer, stream.scans.runningCount = nil, 0
	stream.scans.generation++
	stream.mutex.Unlock()
	stream.startScans()
}

// finishScan is called under the stream's mutex.
func (scans *scanQueue) finishScan(generation, rowBytes int) {
	if scans.pageBytes = max(rowBytes, scans.pageBytes*7/8); generation == scans.generation {
		scans.runningCount--
	}
}

func (scans *scanQueue) cancelTimer() {
	if scans.timer != nil {
		scans.timer.Cancel()
		scans.timer = nil
	}
}
