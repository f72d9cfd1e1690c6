package client

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// A backlog is a queue of over maxUnsentCount calls, or over the credit, for a node that answers, or a refusal with Error.HasBacklog. It is an overload
// only if the number of pending calls keeps reaching new highs. A burst, the remainder of an outage and callers of bounded
// concurrency do not cause that, however slow the nodes are, so their calls wait. See journal/admission.md.
const (
	maxUnsentCount = initialWindowSize
	// An overload is growthStepCount rises by 1/growthDivisor each, at least growthInterval apart.
	growthStepCount, growthDivisor = 5, 16
	growthInterval                 = 500 * time.Millisecond
	// backlogLifetime is how long a backlog, and an overload, outlast their last sign.
	backlogLifetime = time.Second
	// In an overload, a call waits behind the node's credit, or else 1/queueDivisor of a window, but at least minUnsentLimit.
	queueDivisor, minUnsentLimit = 8, 8
	// No call fails before minUnsentTime, so the longest flow remains longer than those that are served. Every call that has waited
	// for maxUnsentTime fails too, because the backlog may consist of thousands of short flows.
	minUnsentTime, maxUnsentTime = 100 * time.Millisecond, 300 * time.Millisecond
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

// mustShed records that call has met a backlog, and reports whether it fails for that.
func (call *call) mustShed(now time.Duration) bool {
	detector := &call.client.overload
	if call.retry.GetLastFailure().GetIsRateLimited() {
		detector = &call.client.rateLimitOverload
	}
	return detector.recordBacklog(now, call.client.pendingCalls.Load(), call.client.outageCalls.Load()) && call.isSheddable()
}

// isSheddable is false for a call that may have had an effect.
func (call *call) isSheddable() bool {
	if call.hasClaim || call.mayHoldName {
		return false
	}
	return call.retry.GetLastFailure() == nil ||
		call.retry.GetFinalError(call.retry.Operation == routing.OperationWrite).Code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
}

// getUnsentLimit returns the number of unsent calls above which the connection has a backlog. The caller holds mutex.
func (connection *connection) getUnsentLimit(now time.Duration) int {
	switch window := &connection.pending.window; {
	case window.credit != 0:
		return max(window.credit, minUnsentLimit)
	case connection.client.overload.hasBacklog(now):
		return max(window.getSize()/queueDivisor, minUnsentLimit)
	default:
		return maxUnsentCount
	}
}

// hasBacklog is false for a silent node, which is not overloaded but failing: its calls move to the next leader. The caller holds mutex.
func (connection *connection) hasBacklog(now time.Duration) bool {
	unsentCount := connection.pending.getUnsentCount()
	return unsentCount > minUnsentLimit && unsentCount > connection.getUnsentLimit(now) && connection.getSilence(now) < backlogLifetime
}

// takeExcessCalls records a backlog. In an overload, it removes the calls above the limit from the longest flows. Purges have a
// reserved share of the node, so they wait. The caller holds mutex.
func (connection *connection) takeExcessCalls(now time.Duration) (excess []*call) {
	client, pending := connection.client, &connection.pending
	if !connection.hasBacklog(now) || !client.overload.recordBacklog(now, client.pendingCalls.Load(), client.outageCalls.Load()) {
		return nil
	}
	pending.demoteRetries()
	limit, isExpiryDue := connection.getUnsentLimit(now), now-connection.expiryTime >= maxUnsentTime/2
	if isExpiryDue {
		connection.expiryTime = now
	}
	shedCall := func(shed *call) {
		if shed.isSheddable() {
			excess = append(excess, shed)
		} else {
			pending.retries.addCall(shed)
		}
	}
	for _, queue := range [...]*fairQueue{&pending.backlog, &pending.largeCalls} {
		for queue.GetCount() > limit {
			shed, isRemoved := queue.PopLongestIf(func(oldest *call) bool { return now-oldest.attemptTime > minUnsentTime })
			if !isRemoved {
				break
			}
			shedCall(shed)
		}
		if isExpiryDue && queue.GetCount() > limit {
			queue.RemoveValues(func(queued *call) bool {
				isExpired := now-queued.attemptTime > maxUnsentTime
				if isExpired {
					shedCall(queued)
				}
				return isExpired
			})
		}
	}
	return excess
}

func (connection *connection) refuseCall(refused *call) {
	refused.finish(nil, &Error{Code: pb.ErrorCode_ERROR_CODE_OVERLOADED, Message: connection.congestionMessage})
}
