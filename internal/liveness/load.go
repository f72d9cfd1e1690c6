package liveness

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// estimatorWindow is the time that an estimator remembers.
	estimatorWindow = ticksPerPeriod * periodCount * HeartbeatInterval
	// From busyUtilization, a node's own work lengthens its syncs and round trips.
	busyUtilization = 0.6
)

// Load is the work of a node as a leader.
type Load struct {
	LeaderCount, RequestRate float64
	// Capacity has the same unit on all nodes. Zero asks for no leaderships.
	Capacity float64
	LeaderReport
}

// LeaderReport is the state of a node's leadership controller.
type LeaderReport struct {
	// Utilization is the recent share of the time that the node's loop or its workers were busy. It is negative if the node's release does not report it.
	Utilization float64
	// Slowness is about the share of the time that the node loses to its host.
	Slowness float64
	// StolenShare is a moving average of that field of Sample.
	StolenShare float64
	// Claim is positive on a node that asks for all leaderships of its cell. A later claim is higher.
	Claim        uint32
	IsCatchingUp bool
	// IsStarved is set on a node whose Slowness has long been far above a cell mate's.
	IsStarved bool
}

// Sample holds the own node's measurements of one tick.
type Sample struct {
	Duration time.Duration
	// Utilization is the share of Duration that the loop was busy, and StolenShare the recent result of Options.GetStolenShare.
	Utilization, StolenShare float64
	// PeerStolenShare is the highest of the live peers' LeaderReport.StolenShare.
	PeerStolenShare float64
	// WorkerUtilization is the process's share of its capacity in cores, or the result of Options.GetReadUtilization if that is higher.
	WorkerUtilization float64
	// LoopDelay is the part of the tick's delay that the node's own work does not explain.
	LoopDelay time.Duration
}

// SetLoadSource sets the function that returns the own node's load.
func (monitor *Monitor) SetLoadSource(getLoad func() Load) { monitor.getOwnLoad = getLoad }

// SetSampleCallback sets a callback that runs in each tick, before the node's load is sent to its peers.
func (monitor *Monitor) SetSampleCallback(callback func(Sample)) { monitor.onSample = callback }

// GetLoad returns the own node's load, or a peer's at its last heartbeat. A node that cannot lead or keeps failing has no capacity.
func (monitor *Monitor) GetLoad(node identity.NodeID) Load {
	load := monitor.getReport(node).load
	if node == monitor.options.NodeID {
		load = monitor.getOwnLoad()
	}
	if !monitor.isReliable(node) {
		load.Capacity = 0
	}
	return load
}

// GetUtilization returns that field of the own node's LeaderReport.
func (monitor *Monitor) GetUtilization() float64 { return monitor.health.report.load.Utilization }

// ListPeers returns the watched nodes in ID order.
func (monitor *Monitor) ListPeers() []identity.NodeID {
	nodes := make([]identity.NodeID, len(monitor.sortedPeers))
	for index, state := range monitor.sortedPeers {
		nodes[index] = state.node
	}
	return nodes
}

// takeSample measures the time since the last tick. stall is the present tick's delay.
func (monitor *Monitor) takeSample(stall time.Duration) Sample {
	health, options, now := &monitor.health, &monitor.options, monitor.options.Loop.GetMonotonicTime()
	sample := Sample{Duration: max(now-health.sampleTime, time.Millisecond), LoopDelay: stall}
	health.sampleTime = now
	measureShare := func(total *time.Duration, getTotal func() time.Duration) float64 {
		previous := *total
		if getTotal != nil {
			*total = getTotal()
		}
		return float64(*total-previous) / float64(sample.Duration)
	}
	usedCores := measureShare(&health.cpuTime, options.GetCPUTime)
	health.report.usedCores += (usedCores - health.report.usedCores) * min(1, sample.Duration.Seconds())
	sample.Utilization = min(1, measureShare(&health.busyTime, options.GetBusyTime))
	// A queue's delay grows with 1 / (1 - utilization). A loop also counts as busy while its process is stopped, but uses no CPU then.
	workShare := min(sample.Utilization, usedCores)
	sample.LoopDelay = time.Duration(float64(stall) * (1 - workShare))
	if min(monitor.GetUtilization(), health.report.usedCores) >= busyUtilization {
		health.busyEndTime = monitor.getUptime() + estimatorWindow
	}
	if capacity := health.report.load.Capacity; capacity > 0 {
		sample.WorkerUtilization = min(1, usedCores/capacity)
	}
	if options.GetReadUtilization != nil {
		sample.WorkerUtilization = max(sample.WorkerUtilization, options.GetReadUtilization())
	}
	if options.GetStolenShare != nil {
		sample.StolenShare = options.GetStolenShare()
	}
	for _, state := range monitor.sortedPeers {
		if state.isLive {
			sample.PeerStolenShare = max(sample.PeerStolenShare, state.report.load.StolenShare)
		}
	}
	return sample
}

// estimateComparableDelay returns the sustained delay that the loop would have if it were no busier than the median peer's.
func (monitor *Monitor) estimateComparableDelay() time.Duration {
	const maxWorkShare = 0.8 // Above it, small differences in load make large ones in delay.
	idleTime := monitor.findMedian(time.Second, func(state *peer) (time.Duration, bool) {
		workShare := min(max(state.report.load.Utilization, 0), state.report.usedCores, maxWorkShare)
		return time.Duration((1 - workShare) * float64(time.Second)), state.isLive
	})
	return min(monitor.health.loop.sustained, time.Duration(float64(monitor.health.unexplainedLoop.sustained)/idleTime.Seconds()))
}
