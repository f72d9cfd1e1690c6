// Package admission decides when a node starts its clients' requests. Each class of request has a window, which bounds the
// running work by its delay, and a queue, which is fair over users, connections and key prefixes. It is deterministic, and no
// answer depends on it. See journal/admission.md.
package admission

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
)

// maxAllowance is the cost that starts between two examinations of a window.
const maxAllowance = 64

// Options configures a Controller.
type Options struct {
	Loop env.Loop
	// MaxQueuedBytes limits the memory of the waiting requests. One above MaxCountedBytes has another budget.
	MaxQueuedBytes int64
	// MaxLimit, unless it is zero, bounds every window, so that a simulation's few requests queue.
	MaxLimit int64
	// BurstDuration replaces defaultBurstDuration in tests, unless it is zero.
	BurstDuration time.Duration
	// GetBusyTime returns the time for which the loop has run callbacks. It may be nil.
	GetBusyTime func() time.Duration
	// LacksCores reports whether the node's cores have no idle time. It may be nil.
	LacksCores func() bool
	// CountWaitingScans returns the long scans that wait for a worker. It may be nil.
	CountWaitingScans func() int
	// EstimateBaseDelay returns the time that a request spends on links and disks. It may be nil.
	EstimateBaseDelay func() time.Duration
}

// Ticket is a request's part of a window. The zero value holds nothing.
type Ticket struct {
	cost       int32
	class      Class
	generation uint8
	isRunning  bool
}

// Controller belongs to the loop, except where a method says otherwise.
type Controller struct {
	windows [ClassCount]window
	options Options
	backlog

	// needsWake is set while the end of a request may let a waiting one start. creditCount is the credit of each source, or zero.
	needsWake   atomic.Bool
	creditCount atomic.Int64
	_           [64]byte

	// forwardedCost is that of the forwarded requests that began in the cycle of forwardedCycleTime.
	forwardedCost      int64
	forwardedCycleTime time.Duration
	// smallCost is the finished cost of ClassSmall when sharingEndTime was last set.
	smallCost      int64
	sharingEndTime time.Duration
	meter          loadMeter
}

// New returns a Controller with open windows.
func New(options Options) *Controller {
	options.BurstDuration = cmp.Or(options.BurstDuration, defaultBurstDuration)
	controller := &Controller{options: options}
	for class, policy := range policies {
		if limit := options.MaxLimit; limit != 0 {
			policy.minLimit, policy.initialLimit, policy.maxLimit, policy.sharedLimit = limit, limit, limit, 0
		}
		window := &controller.windows[class]
		window.policy, window.limit, window.updateTime = policy, policy.initialLimit, options.Loop.GetMonotonicTime()-updateInterval
	}
	controller.meter = loadMeter{options: &controller.options, minEstimate: math.MaxInt64}
	controller.initializeBacklog()
	return controller
}

// TryStart reports whether request starts now. Otherwise the caller passes it to Enqueue. byteCount is the memory of the decoded request.
// Once a request has started, FinishRequest follows its response.
func (controller *Controller) TryStart(ticket *Ticket, request *pb.Request, byteCount int64) bool {
	if request.GetRoute != nil { // A probe never waits, or a busy node would look like a faulty path.
		return true
	}
	*ticket = classifyRequest(request, byteCount)
	return controller.tryChargeTicket(ticket, request)
}

func (controller *Controller) tryChargeTicket(ticket *Ticket, request *pb.Request) bool {
	window := &controller.windows[ticket.class]
	if window.allowance <= 0 {
		if controller.queues[ticket.class].GetCount() > 0 {
			return false
		}
		now := controller.options.Loop.GetMonotonicTime()
		if window.allowance = min(controller.findFreeCost(ticket.class, now), maxAllowance); window.allowance <= 0 {
			return false
		}
	}
	window.allowance -= int64(ticket.cost)
	controller.chargeTicket(ticket, request)
	return true
}

// chargeTicket counts a forwarded request only for its cycle. It then waits for the leaders' windows, among which may be this one.
func (controller *Controller) chargeTicket(ticket *Ticket, request *pb.Request) {
	window := &controller.windows[ticket.class]
	ticket.generation, ticket.isRunning = window.generation, request.Direct || ticket.class != ClassSmall
	window.startedCosts[ticket.generation] += int64(ticket.cost)
	if !ticket.isRunning {
		window.finishedCosts[ticket.generation].Add(int64(ticket.cost))
		if cycleTime := controller.options.Loop.GetCycleTime(); cycleTime != controller.forwardedCycleTime {
			controller.forwardedCost, controller.forwardedCycleTime = 0, cycleTime
		}
		controller.forwardedCost += int64(ticket.cost)
	}
}

// FinishRequest releases ticket, unless it holds nothing. It is safe for concurrent use.
func (controller *Controller) FinishRequest(ticket Ticket) {
	if !ticket.isRunning {
		return
	}
	controller.windows[ticket.class].finishedCosts[ticket.generation].Add(int64(ticket.cost))
	if controller.needsWake.Load() {
		controller.requestDispatch()
	}
}

// findFreeCost updates the window of class. The result may be negative.
func (controller *Controller) findFreeCost(class Class, now time.Duration) int64 {
	window := &controller.windows[class]
	controller.meter.updateSamples(now)
	runningCost := window.getRunningCost(now, controller.meter.baseDelay)
	if class == ClassSmall && controller.forwardedCycleTime == controller.options.Loop.GetCycleTime() {
		runningCost += controller.forwardedCost
	}
	if now-window.updateTime >= updateInterval {
		window.updateLimit(now, runningCost, conditions{
			hasWaiters:  controller.queues[class].GetCount() > 0,
			isShared:    window.sharedLimit > 0 && controller.hasSmallRequests(now),
			baseDelay:   controller.meter.baseDelay,
			isSaturated: func() bool { return controller.meter.isSaturated(class, runningCost) },
		})
	}
	return window.limit - runningCost
}

func (controller *Controller) hasSmallRequests(now time.Duration) bool {
	if cost := controller.windows[ClassSmall].getFinishedCost(); cost != controller.smallCost {
		controller.smallCost, controller.sharingEndTime = cost, now+sharingTime
	}
	return now < controller.sharingEndTime
}

// Serve is TryStart, Enqueue and FinishRequest for a caller that can afford closures. It either refuses request through respond, or
// passes it to serve. respond may run on any goroutine.
func (controller *Controller) Serve(source *Source, request *pb.Request, byteCount int64, respond func(*pb.Response),
	serve func(*pb.Request, func(*pb.Response)),
) {
	served := &servedRequest{controller: controller, request: request, respond: respond, serve: serve}
	if controller.TryStart(&served.ticket, request, byteCount) {
		served.Resume(nil)
	} else {
		controller.Enqueue(served, source, &served.ticket, request, byteCount)
	}
}

type servedRequest struct {
	controller *Controller
	ticket     Ticket
	request    *pb.Request
	respond    func(*pb.Response)
	serve      func(*pb.Request, func(*pb.Response))
}

// Resume implements Waiter.
func (served *servedRequest) Resume(refusal *pb.Response) {
	if refusal != nil {
		served.respond(refusal)
		return
	}
	controller, ticket, respond := served.controller, served.ticket, served.respond // The request need not outlive its entry in the log.
	served.serve(served.request, func(response *pb.Response) {
		controller.FinishRequest(ticket)
		respond(response)
	})
}
