package admission

import (
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// Once small requests have queued for defaultBurstDuration, one whose turn comes after maxQueueDelay is refused. A flow that asks
	// for less than an equal share has a short queue of its own, and so is not.
	defaultBurstDuration, maxQueueDelay, maxPeerQueueDelay = time.Second, 250 * time.Millisecond, time.Second
	// Clients get credits once small requests have queued for creditDelay. A backlog ends when none has for backlogLifetime.
	creditDelay, backlogLifetime = 100 * time.Millisecond, 200 * time.Millisecond
	// The credits of all connections queue creditFactor windows, so that a client's round trip leaves the window no gap.
	creditFactor, minCreditCount = 2, 4
	// MaxCountedBytes is the memory above which a request counts as only RequestOverheadBytes in Options.MaxQueuedBytes.
	MaxCountedBytes = 2 << 20
)

// Source is a connection, or a peer that forwards requests.
type Source struct {
	// ID differs between the sources of one user.
	ID uint64
	// IsPeer is set for a node, which takes no credits. Its requests wait longer, because each refusal has cost two nodes.
	IsPeer       bool
	waitingCount atomic.Int64
}

// CountWaiters returns the source's small requests that wait. It is safe for concurrent use.
func (source *Source) CountWaiters() int64 { return source.waitingCount.Load() }

// Waiter is a queued request.
type Waiter interface {
	// Resume runs once, on the loop: with nil when the request has started, or with a refusal that it must not change.
	Resume(refusal *pb.Response)
}

type waitingRequest struct {
	waiter    Waiter
	source    *Source
	ticket    *Ticket
	request   *pb.Request
	byteCount int64
	queueTime time.Duration
}

// ClassStats describes one class.
type ClassStats struct {
	Limit, WaitingCount                     int64
	QueuedCount, RefusedCount, ExpiredCount uint64
}

// Stats describes a Controller.
type Stats struct {
	Cutoff, Purge, Small, LargeWrite, LongScan ClassStats
	BaseDelay                                  time.Duration
	CreditCount                                int64
}

// backlog holds the requests that have found their window closed.
type backlog struct {
	queues      [ClassCount]Queue[waitingRequest]
	queuedBytes [ClassCount]int64
	stats       [ClassCount]ClassStats
	// Small requests have queued from backlogStartTime to backlogEndTime, without a gap of backlogLifetime.
	backlogStartTime, backlogEndTime time.Duration
	creditTime                       time.Duration
	hasTimer                         bool
	// These are built once, because they are needed at the highest rates.
	delayRefusal, memoryRefusal, expiryRefusal *pb.Response
	dispatchFunc                               func()
}

func (controller *Controller) initializeBacklog() {
	newRefusal := func(hasBacklog bool, format string, arguments ...any) *pb.Response {
		failure := pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, format, arguments...)
		failure.HasBacklog = hasBacklog
		return &pb.Response{Error: failure}
	}
	controller.delayRefusal = newRefusal(true, "this node has had a backlog for over %v, and the request has waited for over %v",
		controller.options.BurstDuration, maxQueueDelay)
	controller.memoryRefusal = newRefusal(true, "the waiting requests reach this node's limit of %d bytes, and this one was in the longest queue",
		controller.options.MaxQueuedBytes)
	controller.expiryRefusal = newRefusal(false, "the request has waited too long to finish within its timeout_milliseconds")
	controller.dispatchFunc, controller.backlogEndTime = controller.dispatchRequests, -backlogLifetime
}

// GetStats returns the current state.
func (controller *Controller) GetStats() Stats {
	classes := controller.stats
	for class := range classes {
		classes[class].Limit, classes[class].WaitingCount = controller.windows[class].limit, int64(controller.queues[class].GetCount())
	}
	return Stats{
		Cutoff: classes[ClassCutoff], Purge: classes[ClassPurge], Small: classes[ClassSmall], LargeWrite: classes[ClassLargeWrite],
		LongScan: classes[ClassLongScan], BaseDelay: controller.meter.baseDelay, CreditCount: controller.creditCount.Load(),
	}
}

// GetCredit returns the number of requests that source should have waiting. It is zero without a backlog, and for a source that
// has under half as many: that one is light or distant, and a credit would keep it below its share. It is safe for concurrent use.
func (controller *Controller) GetCredit(source *Source) int64 {
	if credit := controller.creditCount.Load(); credit > 0 && 2*source.CountWaiters() >= credit {
		return credit
	}
	return 0
}

// GetExpiryRefusal returns the response to a request whose timeout has passed. The caller must not change it.
func (controller *Controller) GetExpiryRefusal() *pb.Response { return controller.expiryRefusal }

// Enqueue takes the arguments for which TryStart has just returned false. It may resume any waiter with a refusal.
func (controller *Controller) Enqueue(waiter Waiter, source *Source, ticket *Ticket, request *pb.Request, byteCount int64) {
	now, class := controller.options.Loop.GetCycleTime(), ticket.class
	if byteCount > MaxCountedBytes {
		byteCount = RequestOverheadBytes
	}
	if class == ClassSmall {
		source.waitingCount.Add(1)
		controller.recordBacklog(now)
	}
	first, second := HashPrefixes(GetKey(request))
	if request.Write.GetPurge().GetName() != "" { // It waits for the directory, and the tenant's other purges do not.
		first = ^first
	}
	queue := &controller.queues[class]
	queue.PushValue(waitingRequest{waiter, source, ticket, request, byteCount, now}, int64(ticket.cost), hashText(request.Principal), source.ID, first, second)
	controller.queuedBytes[class] += byteCount
	controller.stats[class].QueuedCount++
	if queue.GetCount() == 1 { // A request may have finished since TryStart.
		controller.needsWake.Store(true)
		controller.requestDispatch()
	}
	controller.limitMemory()
}

func (controller *Controller) recordBacklog(now time.Duration) {
	if now-controller.backlogEndTime >= backlogLifetime && controller.queues[ClassSmall].GetCount() == 0 {
		controller.backlogStartTime = now
	}
	controller.backlogEndTime = now
}

// limitMemory refuses from the longest flow of the class that holds the most.
func (controller *Controller) limitMemory() {
	for {
		var totalBytes int64
		var largest Class
		for class, byteCount := range controller.queuedBytes {
			if totalBytes += byteCount; byteCount > controller.queuedBytes[largest] {
				largest = Class(class)
			}
		}
		if totalBytes <= controller.options.MaxQueuedBytes {
			return
		}
		controller.stats[largest].RefusedCount++
		controller.resumeWaiter(controller.queues[largest].PopLongest(), controller.memoryRefusal)
	}
}

func (controller *Controller) resumeWaiter(waiting waitingRequest, refusal *pb.Response) {
	if controller.queuedBytes[waiting.ticket.class] -= waiting.byteCount; waiting.ticket.class == ClassSmall {
		waiting.source.waitingCount.Add(-1)
	}
	waiting.waiter.Resume(refusal)
}

// requestDispatch is safe for concurrent use.
func (controller *Controller) requestDispatch() {
	if controller.needsWake.Swap(false) {
		controller.options.Loop.Post(controller.dispatchFunc)
	}
}

// dispatchRequests starts the waiting requests that fit. It runs after a request has finished, and by a timer until the backlog has ended.
func (controller *Controller) dispatchRequests() {
	loop := controller.options.Loop
	now, hasWaiters := loop.GetMonotonicTime(), false
	controller.updateCredit(now)
	controller.needsWake.Store(true)
	for class := range ClassCount {
		if controller.queues[class].GetCount() > 0 {
			controller.dispatchClass(class, now)
			hasWaiters = hasWaiters || controller.queues[class].GetCount() > 0
		}
	}
	if !hasWaiters {
		controller.needsWake.Store(false)
	} else if controller.forwardedCost > 0 && controller.forwardedCycleTime == loop.GetCycleTime() {
		controller.forwardedCost = 0
		controller.requestDispatch()
	}
	if !controller.hasTimer && (hasWaiters || controller.creditCount.Load() > 0) {
		controller.hasTimer = true
		loop.Schedule(updateInterval, func() {
			controller.hasTimer = false
			controller.dispatchRequests()
		})
	}
}

func (controller *Controller) dispatchClass(class Class, now time.Duration) {
	queue, stats := &controller.queues[class], &controller.stats[class]
	isOverloaded := class == ClassSmall && now-controller.backlogStartTime > controller.options.BurstDuration
	for freeCost := controller.findFreeCost(class, now); freeCost > 0 && queue.GetCount() > 0; {
		next := queue.PopNext()
		switch waitTime := now - next.queueTime; {
		case !next.request.ShortenTimeouts(waitTime) || isTooLate(next.request, min(waitTime, 2*(targetDelay+controller.meter.baseDelay))):
			stats.ExpiredCount++
			controller.resumeWaiter(next, controller.expiryRefusal)
		case isOverloaded && waitTime > maxQueueDelay && (!next.source.IsPeer || waitTime > maxPeerQueueDelay) &&
			queue.GetCost() > controller.windows[class].limit:
			stats.RefusedCount++
			controller.resumeWaiter(next, controller.delayRefusal)
		default:
			freeCost -= int64(next.ticket.cost)
			controller.chargeTicket(next.ticket, next.request)
			controller.resumeWaiter(next, nil)
		}
	}
}

// isTooLate is true if the caller stops waiting within duration. Under an overload, every request would otherwise start at its deadline.
func isTooLate(request *pb.Request, duration time.Duration) bool {
	return request.TimeoutMilliseconds != 0 && request.GetTimeout() < duration
}

// updateCredit divides the queue that the node wants among the connections that have one.
func (controller *Controller) updateCredit(now time.Duration) {
	queue := &controller.queues[ClassSmall]
	switch {
	case queue.GetCount() == 0:
		if now-controller.backlogEndTime >= backlogLifetime {
			controller.creditCount.Store(0)
		}
	case now-controller.backlogStartTime < creditDelay || now-controller.creditTime < updateInterval:
		controller.recordBacklog(now)
	default:
		controller.recordBacklog(now)
		requestCount := creditFactor * controller.windows[ClassSmall].limit * int64(queue.GetCount()) / queue.GetCost()
		controller.creditCount.Store(max(requestCount/int64(queue.CountGrandchildren()), minCreditCount))
		controller.creditTime = now
	}
}
