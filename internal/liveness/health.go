package liveness

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// Each node measures the latencies of its loop, its disk and its network, and sends them with its heartbeats.
// What quorumSize nodes reach is the common value: its cause is the load or the hosts, and a new leader would be
// as slow. A node far above the common value is degraded, and restricts itself. Timeouts grow with the common value.
// See journal/degraded-nodes.md.

const (
	// quorumSize is a majority of one shard's voters.
	quorumSize = 3
	// A latency is tolerated up to toleranceFactor times the common value, plus latencyMargin.
	toleranceFactor = 3
	latencyMargin   = 20 * time.Millisecond
	// Probation is how long a node must be healthy before it gets leaderships back. It doubles with each
	// relapse up to maxProbation, because a node may be slow only while it leads.
	Probation    = 10 * time.Second
	maxProbation = 16 * Probation
	// maxStall bounds the timeout, and the tolerated delay of a disk.
	maxStall = 10 * time.Second
)

// latencies has one element for each of slowRestrictions.
type latencies [len(slowRestrictions)]time.Duration

// slowRestrictions are the symptoms of sustained latencies, and stalledRestrictions those of a current one.
// The peers detect a stalled loop.
var (
	slowRestrictions    = [...]Restriction{RestrictionSlowLoop, RestrictionSlowDisk, RestrictionSlowNetwork}
	stalledRestrictions = [...]Restriction{0, RestrictionDiskStalled, RestrictionSlowNetwork}
)

// healthReport is what a node tells its peers about itself.
type healthReport struct {
	// stall is the longest delay of the loop, which decays over Probation.
	stall           time.Duration
	current, recent latencies
	// downCount is the number of its peers that are down.
	downCount uint16
}

// health is the own node's state.
type health struct {
	report     healthReport
	loop, disk estimator
	// stalledTickCount is the number of ticks for which a stalled round trip still restricts the node.
	stalledTickCount int
	// medianRoundTrip is that of the last tick.
	medianRoundTrip time.Duration
	// symptoms stay set until recoveryTime, a monotonic time that is probation after they were last observed.
	symptoms                Restriction
	recoveryTime, probation time.Duration
}

// GetTimeout returns the current silence after which a peer is down. It is at least Timeout.
func (monitor *Monitor) GetTimeout() time.Duration { return monitor.stats.Timeout }

// GetRoundTrip returns the recent time in which this node's loop gets answers from half of its live peers.
func (monitor *Monitor) GetRoundTrip() time.Duration { return monitor.stats.RoundTrip }

// IsDegraded reports whether node, which may be the own node, is much slower than its peers or on probation for that.
func (monitor *Monitor) IsDegraded(node identity.NodeID) bool {
	return monitor.GetRestrictions(node)&RestrictionsDegraded != 0
}

// IsStable reports whether node can lead, and has been live for Probation. A peer that came up
// soon after this node, as when a whole cluster starts, waits only as long as it was late.
func (monitor *Monitor) IsStable(node identity.NodeID) bool {
	state := monitor.peers[node]
	return monitor.CanLead(node) && (state == nil || monitor.getUptime()-state.upTime >= min(Probation, state.upTime))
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
		isObserved := roundTrip > max(monitor.stats.Timeout, toleranceFactor*monitor.health.medianRoundTrip) &&
			(state.delayedTime == 0 || now-state.delayedTime > Probation)
		// The other followers hear the declaration within Timeout.
		if state.isLive && (isObserved || isDeclared && now-state.slowTime < Timeout) {
			if state.delayedTime = now; !isDeclared { // A declared symptom has its own probation.
				state.upTime = now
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

func (monitor *Monitor) getUptime() time.Duration {
	return monitor.options.Loop.GetMonotonicTime() - monitor.startTime
}

// updateHealth takes one tick's samples, of which stall is the tick's own delay. It returns the node's symptoms.
func (monitor *Monitor) updateHealth(stall time.Duration) Restriction {
	health, report := &monitor.health, &monitor.health.report
	if monitor.options.GetSyncDelay != nil {
		health.disk.addSample(monitor.options.GetSyncDelay())
	}
	report.stall = min(max(stall, decayStall(report.stall)), maxStall)
	report.downCount = uint16(len(monitor.peers) - monitor.GetStats().LiveCount)
	health.loop.addSample(stall)
	network := monitor.estimateNetwork()
	monitor.stats.RoundTrip, health.medianRoundTrip = network.sustained, network.current

	// A node that does not stall keeps a short timeout, so that a majority of such nodes replaces a leader that does.
	commonStall := monitor.findCommonValue(report.stall, func(state *peer) (time.Duration, bool) { return state.report.stall, true })
	monitor.stats.Timeout = max(Timeout, 2*HeartbeatInterval+toleranceFactor*max(min(report.stall, commonStall), network.recent))

	var slow, stalled Restriction
	for index, own := range [...]estimate{health.loop.estimate, health.disk.estimate, network} {
		// The other latencies include the wait for this loop, and a round trip also that for a peer's.
		var ownWait, peerWait time.Duration
		if slowRestrictions[index] != RestrictionSlowLoop {
			ownWait, peerWait = report.stall, commonStall
		}
		report.current[index], report.recent[index] = own.current, max(0, own.recent-peerWait)
		commonRecent := monitor.findCommonLatency(func(report *healthReport) time.Duration { return report.recent[index] })
		commonCurrent := monitor.findCommonLatency(func(report *healthReport) time.Duration { return report.current[index] })
		if slow == 0 && own.sustained-ownWait-peerWait > toleranceFactor*commonRecent+latencyMargin {
			slow = slowRestrictions[index]
		}
		// What makes no progress counts as soon as a silent loop would.
		toleratedLatency := max(Timeout-HeartbeatInterval, toleranceFactor*max(commonCurrent, commonRecent, peerWait))
		if stalledRestrictions[index] == RestrictionDiskStalled {
			toleratedLatency = min(toleratedLatency, maxStall) // Several hung disks must not excuse each other.
		}
		if own.current-ownWait > toleratedLatency {
			stalled |= stalledRestrictions[index]
		}
	}
	// Under loss, long round trips alternate with short ones. The symptom lasts until a sustained one can follow.
	if stalled&RestrictionSlowNetwork != 0 {
		health.stalledTickCount = ticksPerPeriod * sustainedPeriodCount
	}
	if health.stalledTickCount > 0 {
		health.stalledTickCount--
		stalled |= RestrictionSlowNetwork
	}
	monitor.updateProbation(slow)
	return health.symptoms | stalled
}

func (monitor *Monitor) findCommonLatency(getValue func(*healthReport) time.Duration) time.Duration {
	return monitor.findCommonValue(getValue(&monitor.health.report), func(state *peer) (time.Duration, bool) {
		return getValue(&state.report), state.isLive
	})
}

func decayStall(stall time.Duration) time.Duration {
	return stall - stall/(Probation/HeartbeatInterval)
}

// estimateNetwork samples each peer's round trip, and returns the lower median of the live peers. A slow peer
// therefore raises only its own result.
func (monitor *Monitor) estimateNetwork() estimate {
	now := monitor.getActiveTime()
	for _, state := range monitor.sortedPeers {
		state.report.stall = decayStall(state.report.stall)
		if state.isLive {
			// Each side holds a confirmation for up to one interval. One that is older is lost or still under way.
			// The limit keeps a silence from raising the timeout that ends it without bound.
			state.roundTrip.addSample(max(state.roundTripSample, min(now-state.confirmedAt-2*HeartbeatInterval, Timeout)))
		}
		state.roundTripSample = 0
	}
	findMedian := func(getValue func(estimate) time.Duration) time.Duration {
		values := monitor.sortValues(0, func(state *peer) (time.Duration, bool) { return getValue(state.roundTrip.estimate), state.isLive })
		return values[len(values)/2]
	}
	return estimate{
		current:   findMedian(func(peer estimate) time.Duration { return peer.current }),
		sustained: findMedian(func(peer estimate) time.Duration { return peer.sustained }),
		recent:    findMedian(func(peer estimate) time.Duration { return peer.recent }),
	}
}

func (monitor *Monitor) updateProbation(observed Restriction) {
	health, now := &monitor.health, monitor.options.Loop.GetMonotonicTime()
	if observed != 0 {
		if health.symptoms == 0 {
			if now-health.recoveryTime > maxProbation {
				health.probation = 0
			}
			health.probation = min(max(2*health.probation, Probation), maxProbation)
			monitor.stats.DemotionCount++
		}
		health.symptoms, health.recoveryTime = observed, now+health.probation
		return
	}
	degradedCount := 1
	for _, state := range monitor.sortedPeers {
		if state.isLive && state.restrictions&RestrictionsDegraded != 0 {
			degradedCount++
		}
	}
	// Probation never excludes a majority of a shard's voters.
	if health.symptoms != 0 && (now >= health.recoveryTime || degradedCount >= quorumSize) {
		health.symptoms, health.recoveryTime = 0, now
	}
}

// findCommonValue returns the highest value that quorumSize nodes reach, or half of fewer nodes.
func (monitor *Monitor) findCommonValue(own time.Duration, getValue func(*peer) (value time.Duration, isValid bool)) time.Duration {
	values := monitor.sortValues(own, getValue)
	return values[len(values)-min(quorumSize, (len(values)+1)/2)]
}

// sortValues returns own and the peers' valid values. The result is valid until the next call.
func (monitor *Monitor) sortValues(own time.Duration, getValue func(*peer) (value time.Duration, isValid bool)) []time.Duration {
	values := append(monitor.durations[:0], own)
	for _, state := range monitor.sortedPeers {
		if value, isValid := getValue(state); isValid {
			values = append(values, value)
		}
	}
	monitor.durations = values
	slices.Sort(values)
	return values
}
