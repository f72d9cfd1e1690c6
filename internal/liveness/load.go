package liveness

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// estimatorWindow is the time that an estimator remembers.
	estimatorWindow = ticksPerPeriod * periodCount * HeartbeatInterval
	// From busyCores of CPU usage, a node's own work can delay its loop.
	busyCores = 0.5
	// excessUsageFactor, times the mean CPU usage, is above the imbalance that the balancer leaves.
	excessUsageFactor = 1.05
	// A request rate that comparablePeerCount peers reach to within comparableRateFactor is ordinary: their latency shows what it costs.
	comparablePeerCount, comparableRateFactor = 5, 0.8
)

// Load is the work of a node as a leader.
type Load struct {
	LeaderCount, RequestRate float64
	// Capacity has the same unit on all nodes. Zero asks for no leaderships.
	Capacity float64
}

// SetLoadSource sets the function that returns the own node's load and its full capacity.
func (monitor *Monitor) SetLoadSource(getLoad func() Load) { monitor.getOwnLoad = getLoad }

// GetLoad returns the own node's load, or a peer's at its last heartbeat. The capacity is scaled by GetLeaderShare.
func (monitor *Monitor) GetLoad(node identity.NodeID) Load {
	load := monitor.getReport(node).load
	if node == monitor.options.NodeID {
		load = monitor.getOwnLoad()
	}
	load.Capacity *= monitor.GetLeaderShare(node)
	return load
}

// ListPeers returns the watched nodes in ID order.
func (monitor *Monitor) ListPeers() []identity.NodeID {
	nodes := make([]identity.NodeID, len(monitor.sortedPeers))
	for index, state := range monitor.sortedPeers {
		nodes[index] = state.node
	}
	return nodes
}

// sampleLoad follows a tick of length elapsed.
func (monitor *Monitor) sampleLoad(elapsed time.Duration) {
	health, report := &monitor.health, &monitor.health.report
	report.load = monitor.getOwnLoad()
	if getCPUTime := monitor.options.GetCPUTime; getCPUTime != nil {
		previousTime := health.cpuTime
		health.cpuTime = getCPUTime()
		report.usedCores += (float64(health.cpuTime-previousTime)/float64(elapsed) - report.usedCores) * min(1, elapsed.Seconds())
	}
	isCatchingUp := report.load.LeaderCount == 0 && report.shedShare == 0
	if report.usedCores >= busyCores && (isCatchingUp || monitor.hasExcessLoad()) {
		health.busyEndTime = monitor.getUptime() + estimatorWindow
	}
}

// hasExcessLoad reports whether the node has more than its part of both the requests and the CPU usage. Peers that are
// down or lead nothing have a part too, so this holds for a node that has inherited leaderships, unless many peers have as well.
func (monitor *Monitor) hasExcessLoad() bool {
	own := &monitor.health.report
	total, totalCores, comparableCount := own.load, own.usedCores, 0
	for _, state := range monitor.sortedPeers {
		total.Capacity += state.report.load.Capacity
		if state.isLive {
			total.RequestRate += state.report.load.RequestRate
			totalCores += state.report.usedCores
			if load := state.report.load; load.RequestRate*own.load.Capacity > comparableRateFactor*own.load.RequestRate*load.Capacity {
				comparableCount++
			}
		}
	}
	return comparableCount < comparablePeerCount && own.load.RequestRate*total.Capacity > total.RequestRate*own.load.Capacity &&
		own.usedCores*total.Capacity > excessUsageFactor*totalCores*own.load.Capacity
}
