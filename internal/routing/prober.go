package routing

import (
	"math"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// An attempt that takes long is not repeated, because that adds load to a node that may only be slow. Its caller
// sends probes instead, which a node answers without any replication. See journal/route-probes.md.
//
//	a follower names another leader                          the attempt moves there
//	a follower names the same leader, and answers quickly,
//	while the leader's own answers are slow or missing       only this path is faulty, unless the leader is busy: calls go through a follower
//	otherwise                                                the attempt waits, and the probes back off

const (
	// StallTimeout is the age from which an attempt causes probes, and a silent node is the last choice.
	StallTimeout = 150 * time.Millisecond
	// SweepInterval is how often a caller reports its stalled attempts.
	SweepInterval = 20 * time.Millisecond
	// busyLeaderDelay is how much later a busy leader may answer. Forwarding would only add to its queue and to a follower's.
	busyLeaderDelay = time.Second
	// suspicionLifetime is how long a backoff or a bypass outlasts its cause.
	suspicionLifetime = 2 * time.Second
)

// Probe is a request to Node for the route of Segment's first key.
type Probe struct {
	Node    identity.NodeID
	Segment Segment
	// IsLeaderBusy is part of the answer. The caller sets it before FinishProbe.
	IsLeaderBusy bool
	suspect      *suspect
	sendTime     time.Duration
}

// suspect is the state of a node on which attempts have stalled.
type suspect struct {
	node identity.NodeID
	// startTime and reportTime are the first and the last of a series of reports.
	startTime, reportTime time.Duration
	// A round probes one shard, or each reported one if the round before found that a leader has changed.
	// roundProbes holds its unanswered probes of followers.
	roundTime, nextRoundTime time.Duration
	roundProbes              []*Probe
	isWideRound, hasChange   bool
	// ping is the unanswered probe of the node itself. The last one ended at pingEndTime, after pingLatency.
	ping                     *Probe
	pingLatency, pingEndTime time.Duration
	// slowStartTime and slowEndTime bound the series of rounds that found the node much slower than its followers.
	slowStartTime, slowEndTime time.Duration
	isSlow, isBypassed         bool
}

// Prober decides which probes a caller sends, and which nodes it bypasses. Per suspect node, at most one round is
// unanswered, however many calls wait. The zero value is ready.
type Prober struct {
	suspects map[identity.NodeID]*suspect
	rotation int
}

// IsBypassed reports whether calls to the leader node should go through a follower.
func (prober *Prober) IsBypassed(node identity.NodeID) bool {
	state := prober.suspects[node]
	return state != nil && state.isBypassed
}

// isBypassOld reports whether no recent call has confirmed the bypass of node. Only calls to a leader end its
// bypass, so that of a node which has stopped leading remains.
func (prober *Prober) isBypassOld(node identity.NodeID, now time.Duration) bool {
	return prober.IsBypassed(node) && now-prober.suspects[node].reportTime > suspicionLifetime
}

// ReportStall records that a call on segment waits for node, and appends the probes that are due to probes. The reports
// of one sweep have the same now. jitter is random in [0, 1). The caller passes each probe to FinishProbe once.
func (prober *Prober) ReportStall(probes []*Probe, node identity.NodeID, segment Segment, connections Connections,
	now time.Duration, jitter float64,
) []*Probe {
	if segment.Route == nil || node == 0 {
		return probes
	}
	state := prober.findSuspect(node, now)
	if state.reportTime = now; now != state.roundTime {
		isAwaited := func(probe *Probe) bool { return isResponsive(connections, probe.Node) }
		if now < state.nextRoundTime || slices.ContainsFunc(state.roundProbes, isAwaited) {
			return probes
		}
		state.roundTime, state.nextRoundTime = now, now+AddJitter(getBackoff(now-state.startTime), jitter)
		state.roundProbes, state.isWideRound, state.hasChange = nil, state.hasChange, false
		if state.ping == nil {
			state.ping = &Probe{Node: node, Segment: segment, suspect: state, sendTime: now}
			probes = append(probes, state.ping)
		}
	} else if len(state.roundProbes) > 0 && !state.isWideRound ||
		slices.ContainsFunc(state.roundProbes, func(probe *Probe) bool { return probe.Segment.Route == segment.Route }) {
		return probes
	}
	replicas := segment.Route.Shard.Replicas
	for range replicas {
		prober.rotation++
		replica := replicas[prober.rotation%len(replicas)]
		if follower := replica.GetNode(); replica.IsVoter() && follower != node && isResponsive(connections, follower) {
			probe := &Probe{Node: follower, Segment: segment, suspect: state, sendTime: now}
			state.roundProbes = append(state.roundProbes, probe)
			return append(probes, probe)
		}
	}
	return probes
}

func (prober *Prober) findSuspect(node identity.NodeID, now time.Duration) *suspect {
	state := prober.suspects[node]
	if state == nil {
		if prober.suspects == nil {
			prober.suspects = map[identity.NodeID]*suspect{}
		}
		state = &suspect{node: node, startTime: now, roundTime: -1}
		prober.suspects[node] = state
	} else if now-state.reportTime > suspicionLifetime {
		// The measurements of an earlier fault would start a bypass before the node could answer a probe.
		state.startTime, state.pingLatency, state.isSlow = now, 0, false
	}
	return state
}

// FinishProbe records the route that a node answered with, which may be nil, or that it did not answer.
// It reports whether a sweep is due at once.
func (*Prober) FinishProbe(probe *Probe, route *pb.Route, isAnswered bool, now time.Duration) (needsSweep bool) {
	state, latency := probe.suspect, now-probe.sendTime
	if probe == state.ping {
		if state.ping, state.pingLatency, state.pingEndTime = nil, latency, now; !isAnswered {
			state.pingLatency = math.MaxInt64
		} else if latency < StallTimeout {
			state.recordRecovery(now)
		}
		return false
	}
	state.roundProbes = slices.DeleteFunc(state.roundProbes, func(other *Probe) bool { return other == probe })
	switch leader := route.GetLeaderNodeId(); {
	case !isAnswered:
	case leader != probe.Segment.Route.LeaderNodeId:
		// During an election calls wait in their caller, not on a follower.
		state.hasChange, state.isBypassed = true, state.isBypassed && leader != 0
		if leader != 0 && !state.isWideRound && route.Term > probe.Segment.Route.Term {
			state.nextRoundTime = now
			return true
		}
	case identity.NodeID(leader) == state.node:
		return state.comparePaths(probe, now)
	}
	return false
}

// comparePaths follows a follower's answer that the suspect leads. It reports whether a bypass begins.
func (state *suspect) comparePaths(probe *Probe, now time.Duration) bool {
	pingLatency, measurementTime := state.pingLatency, state.pingEndTime
	if state.ping != nil && probe.sendTime-state.ping.sendTime > pingLatency {
		pingLatency, measurementTime = probe.sendTime-state.ping.sendTime, now
	}
	maxLatency := StallTimeout + 2*(now-probe.sendTime) // A forwarded call takes two round trips.
	if probe.IsLeaderBusy {
		maxLatency += busyLeaderDelay
	}
	if pingLatency < maxLatency {
		if state.ping == nil {
			state.recordRecovery(now)
		}
		return false
	}
	if !state.isSlow {
		state.isSlow, state.slowStartTime = true, now
	}
	state.slowEndTime = measurementTime
	// By then the cluster has replaced a leader that has failed.
	if state.isBypassed || now-state.slowStartTime < 2*StallTimeout {
		return false
	}
	state.isBypassed = true
	return true
}

func (state *suspect) recordRecovery(now time.Duration) {
	state.isSlow, state.isBypassed = false, state.isBypassed && now-state.slowEndTime < suspicionLifetime
}

// Connections is what a caller knows of its paths to the nodes.
type Connections interface {
	// GetSilence returns how long node has owed a response without sending any, and whether its connection is up.
	GetSilence(node identity.NodeID) (silence time.Duration, isUp bool)
	// IsBypassed is Prober.IsBypassed.
	IsBypassed(node identity.NodeID) bool
}

func isResponsive(connections Connections, node identity.NodeID) bool {
	silence, isUp := connections.GetSilence(node)
	return isUp && silence < StallTimeout
}

// Path is where an attempt went.
type Path struct {
	Node identity.NodeID
	// Route is the route that Node was selected from.
	Route *pb.Route
	// IsBypass is set if Node was to forward the request, because the leader was not reachable.
	IsBypass bool
}

// HasBetterPath reports whether a stalled attempt on path should be withdrawn and repeated. route is the current one.
// transferTime is the additional silence that its transfer may cause.
func HasBetterPath(path Path, route *pb.Route, transferTime time.Duration, connections Connections) bool {
	node, leader := path.Node, identity.NodeID(route.GetLeaderNodeId())
	silence, _ := connections.GetSilence(node)
	// A node that runs has answered a probe by then, unless the request is still in transfer.
	isSilent := silence >= 2*StallTimeout+transferTime
	if leader == node {
		return isSilent && connections.IsBypassed(node)
	}
	isBetter := route.GetLeaderNodeId() != path.Route.GetLeaderNodeId() || isSilent
	if connections.IsBypassed(leader) {
		return isBetter
	}
	// A node that is cut off from its peers answers probes, but forwards nothing.
	return leader != 0 && (isBetter || path.IsBypass) && isResponsive(connections, leader)
}
