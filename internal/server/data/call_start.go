package data

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/prefetch"
)

// maxGroupWeight ends a callGroup. It is a user's turn in the scheduler's queue.
const maxGroupWeight = 16

// callGroup holds consecutive calls of one user, which wait in the scheduler as one. Queueing each alone would take a
// third of a saturated loop's time, so a backlog would lower the rate at which the loop can end it.
type callGroup struct {
	calls               []*streamCall
	user                schedulerUser
	weight, queuedBytes int64
}

// start runs on the loop.
func (call *streamCall) start() {
	var waiting callGroup
	call.stream.server.startOrAddCall(call, &waiting)
	call.stream.server.queueGroup(&waiting)
}

// startCalls runs on the loop, for calls that another goroutine has admitted since the monotonic time startTime.
func (server *Server) startCalls(calls []*streamCall, startTime time.Duration) {
	var waiting callGroup
	queueTime := server.Loop.GetMonotonicTime() - startTime
	for group := range slices.Chunk(calls, stageGroupSize) {
		prefetchCalls(group)
		for _, call := range group {
			call.request.ShortenCutoffTimeout(queueTime)
			server.startOrAddCall(call, &waiting)
		}
	}
	server.queueGroup(&waiting)
}

// prefetchCalls overlaps the cache misses of requests that another core has decoded, or that have waited.
func prefetchCalls(calls []*streamCall) {
	const maxPrefetchedMutations = 2
	for _, call := range calls {
		prefetch.LoadValue(call)
	}
	for _, call := range calls {
		prefetch.LoadValue(call.request)
	}
	for _, call := range calls {
		prefetch.LoadValue(call.request.Write)
		prefetch.LoadValue(call.request.Scan)
	}
	for _, call := range calls {
		mutations := call.request.Write.GetMutations()
		for _, mutation := range mutations[:min(len(mutations), maxPrefetchedMutations)] {
			prefetch.LoadSlice(mutation.Key)
		}
		prefetch.LoadSlice(call.request.Scan.GetSpan().GetStart())
	}
}

// startOrAddCall adds call to waiting unless it starts in this cycle. queueGroup must follow.
func (server *Server) startOrAddCall(call *streamCall, waiting *callGroup) {
	server.Loop.CountRequest()
	if server.scheduler.tryStart(call.request, call.chargedBytes) {
		call.dispatchRequest()
		return
	}
	user, weight := newSchedulerUser(call.stream, call.request), getRequestWeight(call.chargedBytes)
	if user != waiting.user || waiting.weight+weight > maxGroupWeight {
		server.queueGroup(waiting)
	}
	waiting.calls, waiting.user = append(waiting.calls, call), user
	waiting.weight, waiting.queuedBytes = waiting.weight+weight, waiting.queuedBytes+getQueuedBytes(call.chargedBytes)
}

// queueGroup empties waiting.
func (server *Server) queueGroup(waiting *callGroup) {
	if len(waiting.calls) == 0 {
		return
	}
	calls, queueTime := waiting.calls, server.GetUptime()
	server.scheduler.queueWork(waiting.user, waiting.weight, waiting.queuedBytes, func(refusal *pb.Response) {
		prefetchCalls(calls)
		waitTime := server.GetUptime() - queueTime
		for _, call := range calls {
			switch {
			case refusal != nil:
				call.queueResponse(refusal)
			case call.stream.isClosed.Load():
				call.queueResponse(&pb.Response{})
			default:
				call.request.ShortenCutoffTimeout(waitTime)
				call.dispatchRequest()
			}
		}
	})
	*waiting = callGroup{}
}
