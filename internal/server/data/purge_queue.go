package data

import (
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

// Each running purge adds work to a cycle of every replica's loop, so their number bounds what a bulk job adds to the latency of others.
const (
	// A node runs sharedPurgeCount purges at once until sharingTime after its last read or other write, and then maxPurgeCount.
	sharedPurgeCount, maxPurgeCount = 24, 768
	sharingTime                     = time.Second
	// Once purges have queued for maxPurgeBurst, the count doubles each doublingInterval, so that a long job meets its timeouts.
	maxPurgeBurst, doublingInterval = 10 * time.Second, 2 * time.Second
	maxDoublingCount                = 5
)

// purgeLimit is the number of purges that may run. It belongs to the loop, except for count.
type purgeLimit struct {
	count atomic.Int64
	// hasOtherRequest is set if the cycle has received a request that is no part of a purge.
	hasOtherRequest bool
	// backlogTime grows while purges wait, and shrinks as fast otherwise.
	backlogTime, updateTime, sharingEndTime time.Duration
	hasWaiters                              bool
}

// updateCount runs at the end of each cycle.
func (limit *purgeLimit) updateCount(now time.Duration, hasWaiters bool) {
	elapsed := now - limit.updateTime
	if !limit.hasWaiters {
		elapsed = -elapsed
	}
	limit.backlogTime = min(max(limit.backlogTime+elapsed, 0), maxPurgeBurst+maxDoublingCount*doublingInterval)
	if limit.hasOtherRequest {
		limit.sharingEndTime = now + sharingTime
	}
	limit.updateTime, limit.hasWaiters, limit.hasOtherRequest = now, hasWaiters, false
	if now < limit.sharingEndTime {
		limit.count.Store(sharedPurgeCount << (max(limit.backlogTime-maxPurgeBurst, 0) / doublingInterval))
	} else {
		limit.count.Store(maxPurgeCount)
	}
}

// queuePurge calls start once, on the loop: with a refusal that it must not change, or with a lease that it releases with the response.
func (scheduler *scheduler) queuePurge(connection any, request *pb.Request, chargedBytes int64, start func(lease, *pb.Response)) {
	if acquired := scheduler.purges.tryAcquireLease(); acquired != 0 {
		start(acquired, nil)
		return
	}
	user, queuedBytes := newSchedulerUser(connection, request), getQueuedBytes(chargedBytes)
	if !scheduler.queuedBytes.TryAcquireShare(user, queuedBytes) {
		start(0, scheduler.memoryRefusal)
		return
	}
	scheduler.purges.waitForLease(user, func(acquired lease) {
		scheduler.queuedBytes.ReleaseShare(user, queuedBytes)
		start(acquired, nil)
	})
}

// servePurge is serve for a purge. One whose caller has gone by its turn does not run.
func (server *Server) servePurge(connection any, trace *stagetrace.Trace, request *pb.Request, chargedBytes int64, isAbandoned func() bool,
	respond func(*pb.Response),
) {
	isQueued := false
	server.scheduler.queuePurge(connection, request, chargedBytes, func(acquired lease, refusal *pb.Response) {
		finish := func(response *pb.Response) {
			server.scheduler.purges.releaseLease(acquired)
			respond(response)
		}
		switch {
		case refusal != nil:
			respond(refusal)
		case isQueued && isAbandoned():
			finish(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the caller went before the purge started")})
		default:
			server.serveTraced(trace, request, finish)
		}
	})
	isQueued = true
}
