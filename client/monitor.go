package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

const (
	// sweepInterval is how often pending calls are checked and the routes of waiting calls polled.
	sweepInterval = 20 * time.Millisecond
	// minPassInterval separates two passes of the monitor.
	minPassInterval = time.Millisecond
	// stallTimeout is the age at which an attempt makes the client ask other nodes for the leader.
	// The attempt is repeated only if they name another one, so a slow leader gets no duplicates.
	stallTimeout = routing.StallTimeout
	// attemptTimeout is the age at which an attempt on a silent node is repeated regardless. It
	// doubles each time. A node that answers other calls is busy, and gets busyTimeout more.
	attemptTimeout = routing.AttemptTimeout
	busyTimeout    = 12 * time.Second
	// maxRouteChecks limits the stalled attempts per node whose routes a sweep looks up, unless a
	// route has changed. Under overload every attempt is stalled, and the oldest ones name the
	// shards that make no progress.
	maxRouteChecks = 256
	// silenceTimeout is how long a node may owe responses before its TCP connection is replaced.
	// It exceeds the time for which a node retries a forwarded request.
	silenceTimeout = 15 * time.Second
	// A node that leaves a poll unanswered for pollTimeout is the last choice for failedPollLifetime.
	pollTimeout, failedPollLifetime = stallTimeout, 2 * time.Second
	// pollDeadline ends a poll. Its late answer is still of use.
	pollDeadline = time.Second
	// Of the calls that failed under one route, probeCount are retried per sweepInterval, and
	// retriesPerRecovery more for each that succeeds. The backlog of an outage thus waits in the
	// client, and leaves the nodes time for their elections.
	probeCount, retriesPerRecovery = 8, 32
	// minSortedCallCount is how many calls a sweep must repeat for the queues to be sorted.
	minSortedCallCount = 64
	// maxPollCount limits the concurrent polls of single routes.
	maxPollCount = 128
	// refreshInterval separates requests for all routes; outageRefreshInterval does while no
	// known node is responsive.
	refreshInterval       = time.Minute
	outageRefreshInterval = 500 * time.Millisecond
)

var (
	errLeaderChanged  = errors.New("another node leads the shard")
	errAttemptTimeout = errors.New("the attempt timed out")
	errCallEnded      = errors.New("the request is still unanswered")
)

// monitor is the one goroutine that acts on time: backoffs, deadlines, stalled attempts and route
// refreshes. Calls have no timers of their own.
type monitor struct {
	client           *Client
	wake             chan struct{}
	isSweepRequested atomic.Bool
	isRefreshing     atomic.Bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// arrived holds the calls delayed since the last pass.
	arrived []*call
	// recoveryCounts holds the retries that succeeded since the last pass, by route.
	recoveryCounts map[*pb.Route]int
	// polling holds the shards with a poll in flight.
	polling   map[identity.ShardID]bool
	isStopped bool

	// The fields below belong to the monitor's goroutine.
	delayed []*call
	// routeVersion and sweptVersion are the route versions at the last pass and the last sweep.
	routeVersion, sweptVersion uint64
	// retryCounts holds the retries of each route since the last sweep, less those that recoveries allow.
	retryCounts map[*pb.Route]int
	// leaderChecks holds the results of checkLeader for one connection in one sweep, by the route of the attempt.
	leaderChecks map[*pb.Route]error
	// suspectRoutes holds the routes that failed or stalled since the last sweep.
	suspectRoutes          map[*pb.Route]struct{}
	sweepTime, refreshTime time.Duration
}

func newMonitor(client *Client) *monitor {
	return &monitor{
		client: client, wake: make(chan struct{}, 1),
		polling: map[identity.ShardID]bool{}, suspectRoutes: map[*pb.Route]struct{}{},
		recoveryCounts: map[*pb.Route]int{}, retryCounts: map[*pb.Route]int{}, leaderChecks: map[*pb.Route]error{},
	}
}

// delay dispatches call at its attemptTime, or earlier if its route changes.
func (monitor *monitor) delay(call *call) {
	monitor.mutex.Lock()
	isStopped := monitor.isStopped
	if !isStopped {
		monitor.arrived = append(monitor.arrived, call)
	}
	monitor.mutex.Unlock()
	if isStopped {
		call.fail(ErrClosed)
	}
	signal(monitor.wake)
}

// recordRecovery records that a retry under route has succeeded.
func (monitor *monitor) recordRecovery(route *pb.Route) {
	monitor.mutex.Lock()
	monitor.recoveryCounts[route]++
	monitor.mutex.Unlock()
	signal(monitor.wake)
}

// requestSweep makes the monitor end the calls whose contexts are done.
func (monitor *monitor) requestSweep() {
	monitor.isSweepRequested.Store(true)
	signal(monitor.wake)
}

func (monitor *monitor) run() {
	client := monitor.client
	timer := time.NewTimer(sweepInterval)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-monitor.wake:
		case <-client.lifetime.Done():
		}
		isStopped := client.lifetime.Err() != nil
		monitor.mutex.Lock()
		arrived := monitor.arrived
		monitor.arrived, monitor.isStopped = nil, isStopped
		for route, count := range monitor.recoveryCounts {
			monitor.retryCounts[route] -= count * retriesPerRecovery
		}
		clear(monitor.recoveryCounts)
		monitor.mutex.Unlock()

		now := client.getTime()
		nextTime := monitor.dispatchDelayed(arrived, now)
		if isStopped {
			return
		}
		if isDue := now-monitor.sweepTime >= sweepInterval; monitor.isSweepRequested.Swap(false) || isDue {
			withdrawnCalls := monitor.sweepPending(now)
			if isDue {
				monitor.sweepTime = now
				clear(monitor.retryCounts)
				monitor.pollRoutes(now)
			}
			monitor.retryCalls(withdrawnCalls)
		}
		// A pass visits every waiting call. Resting at least as long bounds its share of a core.
		time.Sleep(max(minPassInterval, min(client.getTime()-now, sweepInterval)))
		timer.Reset(min(nextTime, monitor.sweepTime+sweepInterval) - client.getTime())
	}
}

// dispatchDelayed dispatches the delayed calls that are due, have ended or have a new leader or shard. It
// returns when the next one is due.
func (monitor *monitor) dispatchDelayed(arrived []*call, now time.Duration) (nextTime time.Duration) {
	version := monitor.client.routeVersion.Load()
	checkedCount := len(monitor.delayed)
	if version != monitor.routeVersion {
		monitor.routeVersion, checkedCount = version, 0
	}
	calls := append(monitor.delayed, arrived...)
	nextTime = now + sweepInterval
	keptCount := 0
	for index, call := range calls {
		failedRoute, isRouteFailure := call.retry.GetRoute(), routing.IsRouteFailure(call.retry.GetLastFailure())
		isDue, hasRecovered := call.attemptTime <= now, monitor.retryCounts[failedRoute] < 0
		if isDue && isRouteFailure {
			if isDue = monitor.retryCounts[failedRoute] < probeCount; isDue {
				monitor.retryCounts[failedRoute]++
			}
		}
		if isRouteFailure && !isDue && index >= checkedCount {
			route := call.findRoute()
			isDue = route != failedRoute && (route.LeaderNodeId != 0 || route.Shard != failedRoute.GetShard())
		}
		if isDue || call.getEndCause(now) != nil {
			// The failure of a call that was held back, or that a success releases, is out of date. If such
			// calls went to followers first, none would succeed and release the others until all had had their turn.
			if (hasRecovered || now-call.attemptTime >= sweepInterval) && monitor.client.isLeaderResponsive(failedRoute, now) {
				call.retry.PreferLeader()
			}
			call.attemptTime = now
			call.dispatch()
			continue
		}
		if isRouteFailure {
			monitor.suspectRoutes[failedRoute] = struct{}{}
		}
		if call.attemptTime > now {
			nextTime = min(nextTime, call.attemptTime)
		}
		calls[keptCount] = call
		keptCount++
	}
	monitor.delayed = slices.Delete(calls, keptCount, len(calls))
	return nextTime
}

func (client *Client) isLeaderResponsive(route *pb.Route, now time.Duration) bool {
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	return client.connections[identity.NodeID(route.GetLeaderNodeId())].isResponsive(now)
}

// sweepPending withdraws the attempts that have ended, timed out or have a new leader. It returns the oldest first.
func (monitor *monitor) sweepPending(now time.Duration) (withdrawn []withdrawnCall) {
	version := monitor.client.routeVersion.Load()
	hasNewRoutes := version != monitor.sweptVersion
	monitor.sweptVersion = version
	for _, connection := range monitor.client.listConnections() {
		silence, checkCount := connection.getSilence(now), 0
		if silence > silenceTimeout {
			connection.reset(fmt.Errorf("silent for %v", silence.Round(time.Second)))
		}
		var extraTimeout time.Duration
		if silence < attemptTimeout/2 {
			extraTimeout = busyTimeout
		}
		clear(monitor.leaderChecks)
		withdrawn = append(withdrawn, connection.withdraw(func(call *call) error {
			switch age := now - call.attemptTime; {
			case call.getEndCause(now) != nil:
				return errCallEnded
			case age >= attemptTimeout<<call.timeoutCount+routing.GetTransferTime(len(call.payload))+extraTimeout:
				call.timeoutCount = min(call.timeoutCount+1, 4)
				return errAttemptTimeout
			case age < stallTimeout || call.retry.ReplicaNode != 0 || call.preferred != nil || (checkCount >= maxRouteChecks && !hasNewRoutes):
				return nil
			}
			err := monitor.checkLeader(call, connection.node, now)
			if err == nil {
				checkCount++
			}
			return err
		})...)
	}
	slices.SortFunc(withdrawn, func(left, right withdrawnCall) int { return cmp.Compare(left.call.startTime, right.call.startTime) })
	return withdrawn
}

// retryCalls repeats or ends calls, and lets a failover's backlog pass the younger calls of an earlier one.
func (monitor *monitor) retryCalls(calls []withdrawnCall) {
	for _, withdrawn := range calls {
		withdrawn.call.handleFailure(withdrawn.failure)
	}
	if len(calls) >= minSortedCallCount {
		for _, connection := range monitor.client.listConnections() {
			connection.sortRetries()
		}
	}
}

// checkLeader returns an error if a responsive node other than node leads the shard of a stalled call.
func (monitor *monitor) checkLeader(call *call, node identity.NodeID, now time.Duration) (err error) {
	client, attemptRoute := monitor.client, call.retry.GetRoute()
	if err, isChecked := monitor.leaderChecks[attemptRoute]; isChecked {
		return err
	}
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	route := call.findSegment().Route
	if leader := identity.NodeID(route.GetLeaderNodeId()); leader != node && client.connections[leader].isResponsive(now) {
		err = errLeaderChanged
	} else {
		monitor.suspectRoutes[route] = struct{}{}
	}
	// After a split, the calls of one route may belong to different shards.
	if route.GetShard().GetGeneration() == attemptRoute.GetShard().GetGeneration() && attemptRoute != nil {
		monitor.leaderChecks[attemptRoute] = err
	}
	return err
}

// pollRoutes asks for each suspect route a node other than its leader, and refreshes all routes
// when that is due.
func (monitor *monitor) pollRoutes(now time.Duration) {
	client := monitor.client
	interval := refreshInterval
	for route := range monitor.suspectRoutes {
		client.routeMutex.RLock()
		connection := client.findResponsiveConnection(route, identity.NodeID(route.GetLeaderNodeId()))
		client.routeMutex.RUnlock()
		if connection == nil || route == nil {
			interval = outageRefreshInterval
		} else {
			monitor.pollRoute(route, connection)
		}
	}
	clear(monitor.suspectRoutes)
	if now-monitor.refreshTime >= interval && monitor.isRefreshing.CompareAndSwap(false, true) {
		monitor.refreshTime = now
		client.goroutines.Go(func() {
			defer monitor.isRefreshing.Store(false)
			ctx, cancel := context.WithTimeout(client.lifetime, attemptTimeout)
			defer cancel()
			_, _ = client.GetRoutes(ctx) // The waiting calls report their own failures.
		})
	}
}

func (monitor *monitor) pollRoute(route *pb.Route, connection *connection) {
	client, shardID := monitor.client, route.Shard.GetShardID()
	channel := connection.getChannel()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if channel == nil || monitor.polling[shardID] || len(monitor.polling) >= maxPollCount {
		return
	}
	monitor.polling[shardID] = true
	client.goroutines.Go(func() {
		endPoll := func() {
			monitor.mutex.Lock()
			defer monitor.mutex.Unlock()
			delete(monitor.polling, shardID)
		}
		timer := time.AfterFunc(pollTimeout, func() {
			connection.failedPollTime.Store(int64(client.getTime()))
			endPoll()
		})
		ctx, cancel := context.WithTimeout(client.lifetime, pollDeadline)
		defer cancel()
		request := &pb.GetRoutesRequest{Span: pb.NewSpan(route.Shard.GetKeySpan())}
		if response, err := pb.NewKeyValueClient(channel).GetRoutes(connection.getRecipient().Attach(ctx), request); err == nil {
			_ = client.installRoutes(response, connection.address, false) // It fails only for another cluster.
		}
		if timer.Stop() {
			endPoll()
		}
	})
}
