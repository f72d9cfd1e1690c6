package liveness

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// A disk or a link that makes no progress is a failure, like a silent node. The timeouts grow with the common
// value, which quorumSize nodes reach, because a new leader would stall as well. See journal/degraded-nodes.md.

const (
	// quorumSize is a majority of one shard's voters.
	quorumSize = 3
	// A stall is tolerated up to toleranceFactor times the common value.
	toleranceFactor = 3
	// maxStall bounds the timeout, and the tolerated delay of a disk.
	maxStall = 10 * time.Second
	// maxPauseGap is the longest time between two pauses of one series. It allows for a caller's search for the next leader.
	maxPauseGap = 2 * time.Second
)

// GetTimeout returns the current silence after which a peer is down. It is at least Timeout.
func (monitor *Monitor) GetTimeout() time.Duration { return monitor.stats.Timeout }

// updateTimeout keeps the timeout of a node that does not stall short, so that a majority of such nodes replaces a leader that does.
func (monitor *Monitor) updateTimeout(roundTrip estimate) (commonStall time.Duration) {
	stall := monitor.health.report.stall
	commonStall = monitor.findCommonValue(stall, func(state *peer) (time.Duration, bool) { return state.report.stall, true })
	monitor.health.stalls.observeCommonStall(commonStall)
	monitor.stats.RoundTrip = roundTrip.sustained
	monitor.stats.Timeout = computeTimeout(max(min(stall, commonStall), roundTrip.recent))
	monitor.health.recentRoundTrip = roundTrip.recent
	return commonStall
}

func computeTimeout(delay time.Duration) time.Duration {
	return max(Timeout, 2*HeartbeatInterval+toleranceFactor*delay)
}

// hasStalled reports whether the peer's timeout may be above Timeout.
func (state *peer) hasStalled() bool {
	return state.isLive && computeTimeout(state.report.stall) > Timeout
}

// getPeerTimeout returns the silence after which a peer is down. Once another node has lost it too, only the peer's
// own stalls excuse it. Otherwise an election would wait for the timeout of each voter that has stalled.
func (monitor *Monitor) getPeerTimeout(state *peer) time.Duration {
	hasLostPeer := func(other *peer) bool { return other.isLive && slices.Contains(other.unreachedNodes, state.node) }
	if monitor.stats.Timeout == Timeout || !slices.ContainsFunc(monitor.sortedPeers, hasLostPeer) {
		return monitor.stats.Timeout
	}
	return min(monitor.stats.Timeout, computeTimeout(max(state.report.stall, monitor.health.recentRoundTrip)))
}

// isOverdue reports whether node counts as live, but has exceeded its timeout.
func (monitor *Monitor) isOverdue(node identity.NodeID) bool {
	state := monitor.peers[node]
	return state != nil && state.isLive && monitor.getRemainingTime(state, monitor.getPeerTimeout(state)) <= 0
}

// detectStalls returns the symptoms of a sync or a round trip that has taken as long as a silent loop may.
func (monitor *Monitor) detectStalls(commonStall time.Duration) (symptoms Restriction) {
	health, report := &monitor.health, &monitor.health.report
	getLimit := func(signal int) time.Duration {
		commonRecent := monitor.findCommonLatency(func(report *healthReport) time.Duration { return report.recent[signal] })
		commonCurrent := monitor.findCommonLatency(func(report *healthReport) time.Duration { return report.current[signal] })
		return max(Timeout-HeartbeatInterval, toleranceFactor*max(commonCurrent, commonRecent, commonStall))
	}
	if report.current[signalDisk]-report.stall > min(getLimit(signalDisk), maxStall) { // Several hung disks must not excuse each other.
		symptoms |= RestrictionDiskStalled
	}
	// Under loss, long round trips alternate with short ones. The symptom lasts until a sustained one can follow.
	if report.current[signalRoundTrip]-report.stall > getLimit(signalRoundTrip) {
		health.stalledTickCount = ticksPerPeriod * sustainedPeriodCount
	}
	if health.stalledTickCount > 0 {
		health.stalledTickCount--
		symptoms |= RestrictionSlowNetwork
	}
	return symptoms
}

// IsDelayed reports whether the round trip to node has just exceeded the timeout, or node has just confirmed that
// it is slow. Its followers then replace it, because its own transfers would wait in the same queue. In case they cannot,
// it holds for at most three times Timeout per Probation.
func (monitor *Monitor) IsDelayed(node identity.NodeID) bool {
	state := monitor.peers[node]
	return state != nil && state.delayedTime != 0 && monitor.getUptime()-state.delayedTime < Timeout
}

func (monitor *Monitor) publishDelays() {
	for _, state := range monitor.sortedPeers {
		roundTrip, now := state.roundTrip.current-state.report.stall-monitor.health.report.stall, monitor.getUptime()
		isDeclared := state.restrictions&RestrictionSlowNetwork != 0
		if isDeclared && (state.slowTime == 0 || now-state.slowTime > Probation) {
			state.slowTime = now
		}
		isObserved := roundTrip > max(monitor.stats.Timeout, toleranceFactor*monitor.health.report.current[signalRoundTrip]) &&
			(state.delayedTime == 0 || now-state.delayedTime > Probation)
		// The other followers hear the declaration within Timeout.
		if state.isLive && (isObserved || isDeclared && now-state.slowTime < Timeout) {
			state.delayedTime = now
			if !isDeclared { // A declared symptom has its own probation.
				state.failures.probationEndTime = now + Probation
			}
			monitor.publishEvent(state.node, EventDelayed)
		}
	}
}

// IsBetterConnected reports whether node can lead, and fewer of its peers are down than of this node's.
func (monitor *Monitor) IsBetterConnected(node identity.NodeID) bool {
	state := monitor.peers[node]
	return state != nil && monitor.CanLead(node) && state.report.downCount < monitor.health.report.downCount
}

func decayStall(stall time.Duration) time.Duration {
	return stall - stall/(Probation/HeartbeatInterval)
}

// stallHistory remembers the delays of the loop, which decay over Probation. A pause, which is a delay above Timeout, lasts only
// if quorumSize nodes pause in one series, as when a request stalls each new leader. Otherwise it is a failure that an election
// mends, or one stall of a whole host.
type stallHistory struct {
	lasting, pause time.Duration
	// pauseGap is the time since this node or a peer was last paused.
	pauseGap time.Duration
	// isSeries is set if pause has followed or preceded another one.
	isSeries bool
}

// addSample takes the delay of one tick, and returns the longest remembered one.
func (history *stallHistory) addSample(stall time.Duration, isPeerPaused bool) time.Duration {
	history.lasting, history.pause = decayStall(history.lasting), decayStall(history.pause)
	if history.pauseGap += HeartbeatInterval; isPeerPaused {
		history.pauseGap, history.isSeries = 0, true
	} else if history.pauseGap > maxPauseGap {
		history.pause, history.isSeries = 0, false
	}
	if stall > Timeout {
		history.isSeries = history.isSeries || history.pause > 0
		history.pause, history.pauseGap = max(history.pause, stall), 0
	} else {
		history.lasting = max(history.lasting, stall)
	}
	return max(history.lasting, history.pause)
}

// observeCommonStall makes the pause of a series last if quorumSize nodes remember one.
func (history *stallHistory) observeCommonStall(commonStall time.Duration) {
	if history.isSeries && commonStall > Timeout {
		history.lasting = max(history.lasting, history.pause)
	}
}

// mayBePaused reports whether the peer has been down for less than the longest tolerated stall.
func (monitor *Monitor) mayBePaused(state *peer) bool {
	return !state.isLive && monitor.getActiveTime()-state.changeTime < maxStall
}

func (monitor *Monitor) findCommonLatency(getValue func(*healthReport) time.Duration) time.Duration {
	return monitor.findCommonValue(getValue(&monitor.health.report), func(state *peer) (time.Duration, bool) {
		return getValue(&state.report), state.isLive
	})
}

// findCommonValue returns the highest value that quorumSize nodes reach, or half of fewer nodes.
func (monitor *Monitor) findCommonValue(own time.Duration, getValue func(*peer) (value time.Duration, isValid bool)) time.Duration {
	values := monitor.sortValues(own, getValue)
	return values[len(values)-min(quorumSize, (len(values)+1)/2)]
}

// ReachesAllPeers reports whether none of the peers of node is down, in its last known view.
func (monitor *Monitor) ReachesAllPeers(node identity.NodeID) bool {
	return monitor.getReport(node).downCount == 0
}
