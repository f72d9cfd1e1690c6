package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

const (
	// minPassInterval separates two passes of the monitor.
	minPassInterval = time.Millisecond
	// busyTimeout extends the timeout of an attempt on a node that answers other calls.
	busyTimeout = 12 * time.Second
	// maxRouteChecks limits the stalled attempts per node whose routes a sweep looks up, unless a
	// route has changed. Under overload every attempt is stalled, and the oldest ones name the
	// shards that make no progress.
	maxRouteChecks = 256
	// silenceTimeout is how long a node may owe responses before its TCP connection is replaced.
	// It exceeds the time for which a node retries a forwarded request.
	silenceTimeout = 15 * time.Second
	// leaderSilenceTimeout replaces it for a node that has just won an election, and so has returned from a partition.
	// TCP's next retransmission would take about as long again as the silence.
	leaderSilenceTimeout = time.Second
	// Of the calls that failed under one route, retriesPerSweep are retried per routing.SweepInterval, and
	// retriesPerRecovery more for each that succeeds. The backlog of an outage thus waits in the
	// client, and leaves the nodes time for their elections.
	retriesPerSweep, retriesPerRecovery = 8, 32
	// minSortedCallCount is how many calls a sweep must repeat for the queues to be sorted.
	minSortedCallCount = 64
)

var (
	errAttemptTimeout = errors.New("the attempt timed out")
	errCallEnded      = errors.New("the request is still unanswered")
)

// monitor is the one goroutine that acts on time: backoffs, deadlines, stalled attempts and route
// refreshes. Calls have no timers of their own.
type monitor struct {
	client           *Client
	wake             chan struct{}
	isSweepRequested atomic.Bool
	// isIdle is set while no call is pending, and the sweeps pause.
	isIdle atomic.Bool
	// needsRoutes is set when a node has no replica for a call, and names no newer route.
	needsRoutes atomic.Bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// arrived holds the calls delayed since the last pass.
	arrived []*call
	// recoveryCounts holds the retries that succeeded since the last pass, by route.
	recoveryCounts map[*pb.Route]int
	// probeResults holds the probes that have ended since the last pass.
	probeResults []probeResult
	isStopped    bool

	// The fields below belong to the monitor's goroutine.
	delayed []*call
	// routeVersion and sweptVersion are the route versions at the last pass and the last sweep.
	routeVersion, sweptVersion uint64
	// retryCounts holds the retries of each route since the last sweep, less those that recoveries allow.
	retryCounts    map[*pb.Route]int
	leaderSearches leaderSearches
	// leaderChecks holds the results of checkLeader for one connection in one sweep.
	leaderChecks map[routing.Path]error
	prober       routing.Prober
	// stalls holds what the calls have waited for since the last sweep.
	stalls    map[stall]keyspan.Span
	refresher refresher
	sweepTime time.Duration
}

func newMonitor(client *Client) *monitor {
	return &monitor{
		client: client, wake: make(chan struct{}, 1),
		stalls: map[stall]keyspan.Span{}, leaderSearches: leaderSearches{},
		recoveryCounts: map[*pb.Route]int{}, retryCounts: map[*pb.Route]int{}, leaderChecks: map[routing.Path]error{},
	}
}

// scheduleRetry dispatches call at its attemptTime, or earlier if its route changes.
func (monitor *monitor) scheduleRetry(call *call) {
	monitor.mutex.Lock()
	isStopped := monitor.isStopped
	if !isStopped {
		monitor.arrived = append(monitor.arrived, call)
	}
	monitor.mutex.Unlock()
	if isStopped {
		call.fail(ErrClosed)
	}
	notifyChannel(monitor.wake)
}

// recordRecovery records that a retry under route has succeeded.
func (monitor *monitor) recordRecovery(route *pb.Route) {
	monitor.mutex.Lock()
	monitor.recoveryCounts[route]++
	monitor.mutex.Unlock()
	notifyChannel(monitor.wake)
}

// requestSweep makes the monitor end the calls whose contexts are done.
func (monitor *monitor) requestSweep() {
	monitor.isSweepRequested.Store(true)
	notifyChannel(monitor.wake)
}

func (monitor *monitor) run() {
	client := monitor.client
	timer := time.NewTimer(routing.SweepInterval)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-monitor.wake:
		case <-client.lifetime.Done():
		}
		isStopped := client.lifetime.Err() != nil
		monitor.mutex.Lock()
		arrived, probeResults := monitor.arrived, monitor.probeResults
		monitor.arrived, monitor.probeResults, monitor.isStopped = nil, nil, isStopped
		for route, count := range monitor.recoveryCounts {
			monitor.retryCounts[route] -= count * retriesPerRecovery
			monitor.leaderSearches.recordRecovery(route)
		}
		clear(monitor.recoveryCounts)
		monitor.mutex.Unlock()

		now := client.getTime()
		nextTime := monitor.dispatchDelayed(arrived, now)
		if isStopped {
			return
		}
		needsSweep := monitor.applyProbeResults(probeResults)
		isRequested := monitor.isSweepRequested.Swap(false)
		if isDue := needsSweep || now-monitor.sweepTime >= routing.SweepInterval; isRequested || isDue {
			withdrawnCalls := monitor.sweepPending(now, isRequested || needsSweep)
			if isDue {
				monitor.sweepTime = now
				clear(monitor.retryCounts)
				monitor.sendProbes(now)
			}
			monitor.retryCalls(withdrawnCalls)
		}
		// A call that starts after the check sees isIdle.
		if monitor.isIdle.Store(true); client.pendingCalls.Load() == 0 {
			timer.Reset(refreshInterval)
			continue
		}
		monitor.isIdle.Store(false)
		// A pass visits every waiting call. Resting at least as long bounds its share of a core.
		time.Sleep(max(minPassInterval, min(client.getTime()-now, routing.SweepInterval)))
		timer.Reset(min(nextTime, monitor.sweepTime+routing.SweepInterval) - client.getTime())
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
	monitor.leaderSearches.recordFailures(arrived, now)
	calls := append(monitor.delayed, arrived...)
	nextTime = now + routing.SweepInterval
	keptCount := 0
	for index, call := range calls {
		failedRoute, isRouteFailure := call.retry.GetRoute(), routing.IsRouteFailure(call.retry.GetLastFailure())
		if isRouteFailure {
			monitor.stalls[stall{route: failedRoute}] = failedRoute.GetShard().GetKeySpan()
		}
		isDue, hasRecovered := call.attemptTime <= now, monitor.retryCounts[failedRoute] < 0
		if isDue && isRouteFailure {
			isDue = monitor.retryCounts[failedRoute] < retriesPerSweep
			if isDue && !hasRecovered && isLeaderless(call) {
				retryTime := monitor.leaderSearches.reserveRetry(call, now)
				isDue = retryTime <= now
				if !isDue {
					nextTime = min(nextTime, retryTime)
				}
			}
			if isDue {
				monitor.retryCounts[failedRoute]++
			}
		}
		if isRouteFailure && !isDue && index >= checkedCount {
			route := call.findRoute()
			isDue = route != failedRoute && (route.GetLeaderNodeId() != 0 || route.GetShard() != failedRoute.GetShard())
		}
		if isDue || call.getEndCause(now) != nil {
			// The failure of a call that was held back, or that a success releases, is out of date. If such
			// calls went to followers first, none would succeed and release the others until all had had their turn.
			isOutdated := hasRecovered || now-call.attemptTime >= routing.SweepInterval && !monitor.leaderSearches.isAskingFollower(call)
			if isOutdated && monitor.client.isLeaderResponsive(failedRoute, now) {
				call.retry.PreferLeader()
			}
			call.attemptTime = now
			call.dispatch()
			continue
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
func (monitor *monitor) sweepPending(now time.Duration, isUrgent bool) (withdrawn []withdrawnCall) {
	version := monitor.client.routeVersion.Load()
	hasNewRoutes := version != monitor.sweptVersion
	monitor.sweptVersion = version
	for _, connection := range monitor.client.listConnections() {
		silence, checkCount := connection.getSilence(now), 0
		if connection.hasNewLeadership.Swap(false) && silence > leaderSilenceTimeout || silence > silenceTimeout {
			connection.reset(fmt.Errorf("silent for %v", silence.Round(time.Second)))
		}
		var extraTimeout time.Duration
		if silence < routing.AttemptTimeout/2 {
			extraTimeout = busyTimeout
		}
		if segment := connection.bypassedSegment.Swap(nil); segment != nil {
			monitor.stalls[stall{connection.node, segment.Route}] = segment.Span
		}
		clear(monitor.leaderChecks)
		withdrawn = append(withdrawn, connection.removePendingCalls(isUrgent || hasNewRoutes, func(call *call) error {
			switch age := now - call.attemptTime; {
			case call.probe == nil && call.getEndCause(now) != nil:
				return errCallEnded
			case age >= call.retry.GetAttemptTimeout()+routing.GetTransferTime(len(call.payload))+extraTimeout:
				return errAttemptTimeout
			case age < call.getStallTimeout(), call.probe != nil, call.retry.ReplicaNode != 0, call.preferred != nil,
				checkCount >= maxRouteChecks && !hasNewRoutes:
				return nil
			}
			err := monitor.checkLeader(call, connection.node, now)
			if err == nil {
				checkCount++
			} else {
				call.moveCount++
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

// checkLeader returns an error if a call that has stalled on node has a better path.
func (monitor *monitor) checkLeader(stalled *call, node identity.NodeID, now time.Duration) (err error) {
	client, path, transferTime := monitor.client, stalled.retry.GetPath(node), routing.GetTransferTime(len(stalled.payload))
	isSmall := transferTime < routing.SweepInterval
	if err, isChecked := monitor.leaderChecks[path]; isChecked && isSmall {
		return err
	}
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	segment := stalled.findSegment()
	if routing.HasBetterPath(path, segment.Route, transferTime, client.getConnectionsAt(now)) {
		err = routing.ErrBetterPath
	} else {
		monitor.stalls[stall{node, segment.Route}] = segment.Span
	}
	// After a split, the calls of one route may belong to different shards.
	if isSmall && path.Route != nil && segment.Route.GetShard().GetGeneration() == path.Route.Shard.Generation {
		monitor.leaderChecks[path] = err
	}
	return err
}
