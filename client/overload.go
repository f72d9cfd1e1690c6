package client

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A backlog is a queue of over maxUnsentCount calls for a node that answers, or a refusal with Error.HasBacklog. It is an overload
// only if the number of pending calls keeps reaching new highs. A burst, the remainder of an outage and callers of bounded
// concurrency do not cause that, however slow the nodes are, so their calls wait. See journal/limiter.md.
const (
	maxUnsentCount = initialWindowSize
	// An overload is growthStepCount rises by 1/growthDivisor each, at least growthInterval apart.
	growthStepCount, growthDivisor = 5, 16
	growthInterval                 = 500 * time.Millisecond
	// backlogLifetime is how long a backlog, and an overload, outlast their last sign.
	backlogLifetime = time.Second
	// In an overload, a call waits for the window for at most maxUnsentTime, behind 1/queueDivisor of a window.
	maxUnsentTime, queueDivisor = 500 * time.Millisecond, 8
)

// overloadDetector decides whether the calls that meet a backlog fail instead of waiting. It is safe for concurrent use.
type overloadDetector struct {
	// These are written under mutex, which guards the other fields.
	backlogEndTime, overloadEndTime atomic.Int64
	mutex                           sync.Mutex
	// The last of stepCount rises was at stepTime. peakCount is the highest number of pending calls until growthInterval later.
	stepCount int
	stepTime  time.Duration
	peakCount int64
}

func (detector *overloadDetector) hasBacklog(now time.Duration) bool {
	return int64(now) < detector.backlogEndTime.Load()
}

func (detector *overloadDetector) isOverloaded(now time.Duration) bool {
	return int64(now) < detector.overloadEndTime.Load()
}

// recordBacklog reports whether the backlog is an overload. outageCount of the pendingCount calls have met an outage.
// While they are the majority, the growth is that of the outage, although the first nodes that return have a backlog.
func (detector *overloadDetector) recordBacklog(now time.Duration, pendingCount, outageCount int64) bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	switch {
	case !detector.hasBacklog(now), 2*outageCount > pendingCount && detector.stepCount < growthStepCount:
		detector.stepCount, detector.stepTime, detector.peakCount = 0, now, pendingCount
	case now-detector.stepTime >= growthInterval && pendingCount > detector.peakCount+detector.peakCount/growthDivisor:
		detector.stepCount, detector.stepTime, detector.peakCount = detector.stepCount+1, now, pendingCount
	case now-detector.stepTime < growthInterval:
		detector.peakCount = max(detector.peakCount, pendingCount)
	}
	detector.backlogEndTime.Store(max(detector.backlogEndTime.Load(), int64(now+backlogLifetime)))
	if detector.stepCount < growthStepCount {
		return false
	}
	detector.overloadEndTime.Store(detector.backlogEndTime.Load())
	return true
}

// recordPendingLimit makes a backlog an overload: it has stopped growing only because MaxPendingCalls or MaxPendingBytes refuses calls.
func (detector *overloadDetector) recordPendingLimit(now time.Duration) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if detector.hasBacklog(now) {
		detector.stepCount = growthStepCount
	}
}

func (call *call) recordOutage() {
	if !call.hasMetOutage {
		call.hasMetOutage = true
		call.client.outageCalls.Add(1)
	}
}

// mustShed records that call has met a backlog, and reports whether it fails for that. One that may have had an effect continues.
func (call *call) mustShed(now time.Duration) bool {
	detector := &call.client.overload
	if call.retry.GetLastFailure().GetIsRateLimited() {
		detector = &call.client.rateLimitOverload
	}
	if !detector.recordBacklog(now, call.client.pendingCalls.Load(), call.client.outageCalls.Load()) || call.hasClaim || call.mayHoldName {
		return false
	}
	return call.retry.GetLastFailure() == nil || call.retry.GetFinalError(true).Code == pb.ErrorCode_ERROR_CODE_OVERLOADED
}

// mustRefuse reports whether a first attempt fails instead of waiting for the window. The caller holds mutex.
func (connection *connection) mustRefuse(call *call) bool {
	now, limit, pending := call.attemptTime, maxUnsentCount, &connection.pending
	if connection.client.overload.hasBacklog(now) {
		limit = pending.window.getSize() / queueDivisor
	}
	unsentCount := pending.getUnsentCount()
	switch pending.selectQueue(call) {
	case &pending.urgent, &pending.retries:
		return false
	case &pending.purges: // A bulk job may take long to start them all.
		unsentCount = min(unsentCount, len(pending.purges.calls))
	}
	// A silent node is not overloaded but failing, and its calls move to the next leader.
	return unsentCount > limit && connection.getSilence(now) < backlogLifetime && call.mustShed(now)
}

// takeOverdueCalls removes the backlog that has formed before an overload was detected. The caller holds mutex.
func (connection *connection) takeOverdueCalls(now time.Duration) (overdue []*call) {
	queue := &connection.pending.firstAttempts
	for index, endIndex := queue.firstIndex, queue.getEndIndex(); index < endIndex && connection.client.overload.isOverloaded(now); index++ {
		switch call := queue.findCall(index); {
		case call == nil:
		case now-call.attemptTime <= maxUnsentTime:
			return overdue
		case call.mustShed(now):
			overdue = append(overdue, queue.removeCall(index))
		}
	}
	return overdue
}

func (connection *connection) refuseCall(refused *call) {
	refused.finish(nil, &Error{Code: pb.ErrorCode_ERROR_CODE_OVERLOADED, Message: connection.congestionMessage})
}
