package routing

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
)

// ErrBetterPath is the cause of an attempt that is withdrawn because HasBetterPath holds.
var ErrBetterPath = errors.New("another node leads the shard, or reaches its leader")

// Scheduler is the part of env.Loop that a Router uses.
type Scheduler interface {
	GetMonotonicTime() time.Duration
	Schedule(delay time.Duration, callback func()) env.Timer
}

// RouterOptions configures a Router.
type RouterOptions struct {
	// NodeID is zero for a client.
	NodeID identity.NodeID
	Loop   Scheduler
	Random *rand.Rand
	// IsUp reports whether an attempt on node would be sent.
	IsUp func(node identity.NodeID) bool
	// SendProbe calls done once, in a later callback, after it has added the answer to the caller's routes.
	SendProbe func(probe *Probe, done func(route *pb.Route, isAnswered bool))
}

// Router runs a Prober for the callers on one event loop.
type Router struct {
	Prober
	options RouterOptions
	nodes   map[identity.NodeID]nodeRequests
	// hasFailed holds the nodes whose last request ended without a response.
	hasFailed map[identity.NodeID]bool
	// attempts are in the order of their start. A sweep is scheduled while there are any.
	attempts []*Attempt
}

// nodeRequests describes the unanswered requests to one node.
type nodeRequests struct {
	count int
	// responseTime is when the node last responded, or when the first of the requests was sent.
	responseTime time.Duration
}

// Attempt is one attempt that a Router may withdraw.
type Attempt struct {
	Node identity.NodeID
	// Route is the route that Node was selected from, and FindSegment returns the current one.
	Route        *pb.Route
	FindSegment  func() Segment
	TransferTime time.Duration
	// Withdraw gets the failure of the attempt if it ends before Finish.
	Withdraw  func(*pb.Error)
	startTime time.Duration
	isBypass  bool
}

// Finish ends the attempt, and reports whether it was still awaited.
func (attempt *Attempt) Finish() bool {
	isAwaited := attempt.Withdraw != nil
	attempt.FindSegment, attempt.Withdraw = nil, nil
	return isAwaited
}

// NewRouter returns a router without attempts.
func NewRouter(options RouterOptions) *Router {
	return &Router{options: options, nodes: map[identity.NodeID]nodeRequests{}, hasFailed: map[identity.NodeID]bool{}}
}

// GetSilence implements Connections.
func (router *Router) GetSilence(node identity.NodeID) (silence time.Duration, isUp bool) {
	if requests := router.nodes[node]; requests.count > 0 {
		silence = router.options.Loop.GetMonotonicTime() - requests.responseTime
	}
	return silence, node != 0 && router.options.IsUp(node)
}

// IsReachable reports whether node is up and not bypassed.
func (router *Router) IsReachable(node identity.NodeID) bool {
	return router.options.IsUp(node) && !router.IsBypassed(node)
}

// MayBeReachable is IsReachable, except that it disregards an old bypass. It is the last resort for the hops of a relay.
func (router *Router) MayBeReachable(node identity.NodeID) bool {
	return router.IsReachable(node) || router.options.IsUp(node) && router.isBypassOld(node, router.options.Loop.GetMonotonicTime())
}

// IsCutOffFrom reports whether this node reaches no other voter of route. With a replica it has their heartbeats, which
// are more recent than a failed request. Without one, each voter is down or has left its last request unanswered.
func (router *Router) IsCutOffFrom(route *pb.Route) bool {
	own, hasReplica := router.options.NodeID, router.hasReplica(route)
	if route == nil || hasReplica && identity.NodeID(route.LeaderNodeId) == own {
		return false
	}
	return !slices.ContainsFunc(route.Shard.Replicas, func(replica *pb.ReplicaDescriptor) bool {
		node := replica.GetNode()
		return replica.IsVoter() && node != own && router.options.IsUp(node) && (hasReplica || !router.hasFailed[node])
	})
}

func (router *Router) hasReplica(route *pb.Route) bool {
	return route != nil && route.Shard.FindReplica(router.options.NodeID) != nil
}

// GetRequestCount returns the number of unanswered requests to node.
func (router *Router) GetRequestCount(node identity.NodeID) int { return router.nodes[node].count }

// BeginRequest records that node owes a response, until EndRequest.
func (router *Router) BeginRequest(node identity.NodeID) {
	requests := router.nodes[node]
	if requests.count++; requests.count == 1 {
		requests.responseTime = router.options.Loop.GetMonotonicTime()
	}
	router.nodes[node] = requests
}

// EndRequest records the response to one request, or its failure.
func (router *Router) EndRequest(node identity.NodeID, isAnswered bool) {
	requests := router.nodes[node]
	if requests.count--; isAnswered {
		requests.responseTime = router.options.Loop.GetMonotonicTime()
		delete(router.hasFailed, node)
	} else {
		router.hasFailed[node] = true
	}
	if router.nodes[node] = requests; requests.count == 0 {
		delete(router.nodes, node)
	}
}

// Watch has a new attempt probed if it stalls. One that goes around its leader is reported at once,
// so that the bypass ends with its cause.
func (router *Router) Watch(attempt *Attempt) {
	attempt.startTime = router.options.Loop.GetMonotonicTime()
	leader := identity.NodeID(attempt.Route.GetLeaderNodeId())
	attempt.isBypass = leader != attempt.Node && !router.IsReachable(leader)
	if attempt.isBypass || len(router.hasFailed) > 0 && !router.hasReplica(attempt.Route) && router.IsCutOffFrom(attempt.Route) {
		router.reportStall(leader, attempt.FindSegment(), attempt.startTime)
	}
	if router.attempts = append(router.attempts, attempt); len(router.attempts) == 1 {
		router.options.Loop.Schedule(StallTimeout, router.sweepAttempts)
	}
}

func (router *Router) sweepAttempts() {
	now := router.options.Loop.GetMonotonicTime()
	for _, attempt := range router.attempts {
		if now-attempt.startTime < StallTimeout {
			break
		}
		withdraw := attempt.Withdraw
		if withdraw == nil {
			continue
		}
		segment, path := attempt.FindSegment(), Path{attempt.Node, attempt.Route, attempt.isBypass}
		if HasBetterPath(path, segment.Route, attempt.TransferTime, router) {
			attempt.Finish()
			withdraw(NewTransportError(attempt.Node, ErrBetterPath, true))
		} else {
			router.reportStall(attempt.Node, segment, now)
		}
	}
	router.attempts = slices.DeleteFunc(router.attempts, func(attempt *Attempt) bool { return attempt.Withdraw == nil })
	if len(router.attempts) > 0 {
		router.options.Loop.Schedule(max(SweepInterval, router.attempts[0].startTime+StallTimeout-now), router.sweepAttempts)
	}
}

func (router *Router) reportStall(node identity.NodeID, segment Segment, now time.Duration) {
	for _, probe := range router.ReportStall(nil, node, segment, router, now, router.options.Random.Float64()) {
		router.BeginRequest(probe.Node)
		router.options.SendProbe(probe, func(route *pb.Route, isAnswered bool) {
			router.EndRequest(probe.Node, isAnswered)
			router.FinishProbe(probe, route, isAnswered, router.options.Loop.GetMonotonicTime())
		})
	}
}

// SelectPath is Retry.SelectNode for the node own. If the leader is not reachable, it returns another
// node's follower, which is to pass the request on to relayedLeader.
func (router *Router) SelectPath(retry *Retry, route *pb.Route, own identity.NodeID) (node, relayedLeader identity.NodeID) {
	leader := identity.NodeID(route.GetLeaderNodeId())
	// A node that has lost a campaign has a later term than the leader, so its cache refuses that leader.
	if named := retry.lastFailure.GetRoutes(); leader == 0 && len(named) > 0 {
		leader = identity.NodeID(named[0].GetLeaderNodeId())
	}
	if leader != 0 && !router.IsReachable(leader) {
		for _, isReachable := range []func(identity.NodeID) bool{router.IsReachable, router.MayBeReachable} {
			canRelay := func(node identity.NodeID) bool {
				return node != own && node != leader && isReachable(node) && isResponsive(router, node)
			}
			if node = retry.SelectNode(route, canRelay); node != 0 {
				return node, leader
			}
		}
	}
	return retry.SelectNode(route, router.options.IsUp), 0
}
