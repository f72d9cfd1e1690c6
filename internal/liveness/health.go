package liveness

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// Each node measures its latencies, sends them with its heartbeats, and compares each with its median peer's.
//
//	latency                        the node
//	above slowLimit for maxExcessTime   is slow, and leads only what its peers have no room for
//	above faultLimit               is degraded, and restricts itself
//
// Both states last for a probation. See journal/leadership-controller.md.

// The signals index latencies.
const (
	signalLoop = iota
	signalDisk
	signalRoundTrip
	signalLoss
	signalCount
)

type latencies [signalCount]time.Duration

// signalSymptoms names the restriction of a node that each signal degrades.
var signalSymptoms = [signalCount]Restriction{RestrictionSlowLoop, RestrictionSlowDisk, RestrictionSlowNetwork, RestrictionSlowNetwork}

// latencyLimit is a multiple of a reference latency, plus a margin.
type latencyLimit struct {
	factor float64
	margin time.Duration
}

func (limit latencyLimit) isExceeded(latency, reference time.Duration) bool {
	return latency > time.Duration(limit.factor*float64(reference))+limit.margin
}

var (
	slowLimit  = latencyLimit{2, 3 * time.Millisecond}
	faultLimit = latencyLimit{3, 20 * time.Millisecond}
	// recoveryLimit replaces slowLimit for a slow node, because leaderships would raise its latency again.
	recoveryLimit = latencyLimit{1.25, 2 * time.Millisecond}
)

// maxExcessTime is long enough for a node that only has too many leaderships to shed some.
const maxExcessTime = 4 * time.Second

// maxIdleSymptomTime outlasts the probation of a first and a second episode.
const maxIdleSymptomTime = 3 * Probation

// diskDelayLifetime is for how many times its own length a disk delay remains a reference for the peers. Long delays recur
// at long intervals, so among equally slow nodes the last ones to have had one would otherwise appear to be the only ones.
const diskDelayLifetime = 8

// healthReport is what a node tells its peers about itself.
type healthReport struct {
	// stall is the longest delay of the loop that stallHistory remembers.
	stall           time.Duration
	current, recent latencies
	// downCount is the number of its peers that are down.
	downCount uint16
	isSlow    bool
	// usedCores is the recent CPU usage of its process.
	usedCores float64
	load      Load
}

// health is the own node's state.
type health struct {
	report     healthReport
	loop, disk estimator
	stalls     stallHistory
	// unexplainedLoop follows Sample.LoopDelay.
	unexplainedLoop estimator
	// recentRoundTrip is that of the median link.
	recentRoundTrip time.Duration
	// idleSymptomTime is for how long a symptom has been withheld.
	idleSymptomTime time.Duration
	// excessTime grows while a latency is above slowLimit, and otherwise falls.
	excessTime time.Duration
	// stalledTickCount is the number of ticks for which a stalled round trip still restricts the node.
	stalledTickCount int
	// These are the monotonic time of the last sample, and the totals at that time.
	sampleTime, cpuTime, busyTime time.Duration
	// busyEndTime is the uptime until which the estimates include a time above busyUtilization.
	busyEndTime time.Duration
	probation   probation
	// symptoms stay set until the uptime symptomsEndTime.
	symptoms        Restriction
	symptomsEndTime time.Duration
}

// IsDegraded reports whether node, which may be the own node, is much slower than its peers or on probation for that.
func (monitor *Monitor) IsDegraded(node identity.NodeID) bool {
	return monitor.GetRestrictions(node)&RestrictionsDegraded != 0
}

// IsSlow reports whether node is degraded, or has been slower than its peers for seconds. No commit should wait for it.
func (monitor *Monitor) IsSlow(node identity.NodeID) bool {
	return monitor.IsDegraded(node) || monitor.getReport(node).isSlow
}

// ShouldLead is false for a node that cannot lead, is slow or keeps failing. Such a node still leads a shard that no other can.
func (monitor *Monitor) ShouldLead(node identity.NodeID) bool {
	return monitor.isReliable(node) && !monitor.IsSlow(node)
}

// isReliable reports whether node can lead, and is not on probation for its failures.
func (monitor *Monitor) isReliable(node identity.NodeID) bool {
	state, now := monitor.peers[node], monitor.getUptime()
	return monitor.CanLead(node) && (state == nil || !state.failures.isOnProbation(now, now < monitor.health.busyEndTime))
}

// getReport returns an empty report for an unwatched node.
func (monitor *Monitor) getReport(node identity.NodeID) *healthReport {
	if node == monitor.options.NodeID {
		return &monitor.health.report
	}
	if state := monitor.peers[node]; state != nil {
		return &state.report
	}
	return &healthReport{}
}

func (monitor *Monitor) getUptime() time.Duration {
	return monitor.options.Loop.GetMonotonicTime() - monitor.startTime
}

// updateHealth takes one tick's samples, of which stall is the tick's own delay. It returns the node's symptoms.
func (monitor *Monitor) updateHealth(stall time.Duration, sample Sample) Restriction {
	health, report := &monitor.health, &monitor.health.report
	if monitor.options.GetSyncDelay != nil {
		health.disk.addSample(monitor.options.GetSyncDelay())
	}
	health.loop.addSample(stall)
	health.unexplainedLoop.addSample(sample.LoopDelay)
	report.stall = health.stalls.addSample(min(stall, maxStall), slices.ContainsFunc(monitor.sortedPeers, monitor.mayBePaused))
	report.downCount = uint16(len(monitor.peers) - monitor.GetStats().LiveCount)
	own := [signalCount]estimate{health.loop.estimate, health.disk.estimate, monitor.estimateRoundTrip(), monitor.estimateLossDelay()}
	commonStall := monitor.updateTimeout(own[signalRoundTrip])

	// A sync includes the wait for this loop, and a round trip also that for a peer's.
	ownWait := report.stall
	if monitor.getUptime() < health.busyEndTime { // Any other node would be as slow with this load.
		ownWait *= 2
	}
	own[signalLoop].sustained = monitor.estimateComparableDelay()
	own[signalDisk].sustained -= ownWait
	own[signalRoundTrip].sustained -= ownWait + commonStall
	own[signalRoundTrip].recent = max(0, own[signalRoundTrip].recent-commonStall)
	own[signalDisk].recent = max(own[signalDisk].recent, min(report.recent[signalDisk], maxStall)-HeartbeatInterval/diskDelayLifetime)
	var symptom Restriction
	isAboveLimit, limit := false, slowLimit
	if report.isSlow {
		limit = recoveryLimit
	}
	for signal, latency := range own {
		report.current[signal], report.recent[signal] = latency.current, latency.recent
		reference := monitor.findReferenceLatency(signal)
		if symptom == 0 && faultLimit.isExceeded(latency.sustained, reference) {
			symptom = signalSymptoms[signal]
		}
		// Without requests, the node's syncs are background work, and the idle disks of its peers are no reference for them.
		hasReference := signal != signalDisk || reference > 0 || report.load.RequestRate >= 1 || health.excessTime > 0
		isAboveLimit = isAboveLimit || symptom != 0 || hasReference && limit.isExceeded(latency.sustained, reference)
	}
	monitor.updateSlowness(isAboveLimit, symptom)
	return monitor.filterIdleSymptoms() | monitor.detectStalls(commonStall)
}

// filterIdleSymptoms withholds the slow loop or disk of a leader without requests, for up to maxIdleSymptomTime.
// The restriction would move all of its leaderships, and no client would gain.
func (monitor *Monitor) filterIdleSymptoms() Restriction {
	health, load := &monitor.health, &monitor.health.report.load
	if health.symptoms&(RestrictionSlowLoop|RestrictionSlowDisk) == 0 {
		health.idleSymptomTime = 0
	} else if load.LeaderCount > 0 && load.RequestRate < 1 && health.idleSymptomTime < maxIdleSymptomTime {
		health.idleSymptomTime += HeartbeatInterval
		return 0
	} else {
		health.idleSymptomTime = maxIdleSymptomTime
	}
	return health.symptoms
}

// findReferenceLatency returns the upper median of the recent latencies of this node and its live peers.
func (monitor *Monitor) findReferenceLatency(signal int) time.Duration {
	getLatency := func(state *peer) (time.Duration, bool) { return state.report.recent[signal], state.isLive }
	if signal == signalDisk { // An idle disk has no latency, and the median disk may be idle.
		return monitor.findCommonValue(monitor.health.report.recent[signal], getLatency)
	}
	return monitor.findMedian(monitor.health.report.recent[signal], getLatency)
}

// updateSlowness takes whether a latency exceeds its limit in this tick.
func (monitor *Monitor) updateSlowness(isAboveLimit bool, symptom Restriction) {
	health, report, now := &monitor.health, &monitor.health.report, monitor.getUptime()
	wasSlow := report.isSlow
	switch {
	case symptom != 0:
		health.excessTime = maxExcessTime
	case isAboveLimit:
		health.excessTime = min(maxExcessTime, health.excessTime+HeartbeatInterval)
	case now >= health.probation.endTime:
		health.excessTime = max(0, health.excessTime-HeartbeatInterval/2)
	case monitor.areMostNodesSlow():
		health.probation.endTime, health.symptomsEndTime = now, now
	}
	report.isSlow = health.excessTime == maxExcessTime
	if isAboveLimit && wasSlow {
		health.probation.extend(now)
	} else if isAboveLimit && report.isSlow {
		health.probation.begin(now)
	}
	if symptom != 0 {
		if health.symptoms == 0 {
			monitor.stats.DemotionCount++
		}
		health.symptoms, health.symptomsEndTime = symptom, health.probation.endTime
	} else if now >= health.symptomsEndTime {
		health.symptoms = 0
	}
	if wasSlow != report.isSlow {
		monitor.options.Logger.Info("slowness changed", "is_slow", report.isSlow, "loop_delay", health.loop.sustained,
			"sync_delay", health.disk.sustained, "round_trip", monitor.stats.RoundTrip, "loss_delay", report.recent[signalLoss])
	}
}

// areMostNodesSlow reports whether at least half of the live peers are slow.
func (monitor *Monitor) areMostNodesSlow() bool {
	slowCount := 0
	for _, state := range monitor.sortedPeers {
		if state.isLive && monitor.IsSlow(state.node) {
			slowCount++
		}
	}
	return slowCount > 0 && 2*slowCount >= monitor.GetStats().LiveCount
}

// findMedian returns the upper median of own and the peers' valid values.
func (monitor *Monitor) findMedian(own time.Duration, getValue func(*peer) (value time.Duration, isValid bool)) time.Duration {
	values := monitor.sortValues(own, getValue)
	return values[len(values)/2]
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
