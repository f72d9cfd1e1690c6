package liveness

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// A stall is a delay of a node's loop. One or two nodes that stall are faulty, and lose their
// leaderships. If more do, the cause is the load or the hosts: each new leader would stall too, and
// the elections would repeat for ever. Timeouts then grow with the stalls.
// See journal/starved-nodes.md.

const (
	// commonStallNodeCount is a majority of one shard's voters.
	commonStallNodeCount = 3
	// stallTimeoutFactor is the ratio of a timeout to the stall that it must tolerate.
	stallTimeoutFactor = 2
	// minDiskStall is the shortest log sync that costs a node its leaderships.
	minDiskStall = 300 * time.Millisecond
	maxStall     = 10 * time.Second
	// A stall is remembered for stallLifetimeFactor times its duration, within these limits.
	stallLifetimeFactor                = 10
	minStallLifetime, maxStallLifetime = 5 * time.Second, 30 * time.Second
)

// recentMaximum is the longest of the recent samples of a duration.
type recentMaximum struct {
	value, expiryTime time.Duration
}

// addSample keeps the maximum for as long as samples of half its size recur.
func (maximum *recentMaximum) addSample(sample, now time.Duration) {
	sample = min(sample, maxStall)
	if sample > maximum.value || now >= maximum.expiryTime {
		maximum.value = sample
	}
	if 2*sample >= maximum.value {
		maximum.expiryTime = now + min(max(stallLifetimeFactor*maximum.value, minStallLifetime), maxStallLifetime)
	}
}

// GetCommonStall returns the longest stall that a majority of one shard's nodes may have had recently.
func (monitor *Monitor) GetCommonStall() time.Duration { return monitor.stats.CommonStall }

// GetRoundTrip returns the recent round trip between this node's loop and those of its slower peers.
func (monitor *Monitor) GetRoundTrip() time.Duration { return monitor.stats.RoundTrip }

// IsStable reports whether node, which may be the own node, has had no recent stall that would cost
// it its leaderships.
func (monitor *Monitor) IsStable(node identity.NodeID) bool {
	stall := monitor.stall.value
	if node != monitor.options.NodeID {
		state := monitor.peers[node]
		if state == nil {
			return true
		}
		stall = state.stall
	}
	return stall+HeartbeatInterval < max(Timeout, stallTimeoutFactor*monitor.stats.CommonStall)
}

// updateTimeout follows the stalls that the peers last reported. A node that does not stall itself
// keeps the shortest timeout, so that a majority of such nodes still replaces a leader that does.
func (monitor *Monitor) updateTimeout() {
	monitor.stats.CommonStall = monitor.findCommonValue(monitor.stall.value, func(state *peer) time.Duration { return state.stall })
	monitor.stats.RoundTrip = monitor.findCommonValue(0, func(state *peer) time.Duration { return state.roundTrip })
	monitor.stats.Timeout = max(Timeout, stallTimeoutFactor*min(monitor.stall.value, monitor.stats.CommonStall))
}

// isDiskStalled holds for a sync beyond the timeout, and sooner for one far slower than most peers'.
// A sync ends on the loop, so the loop's stalls lengthen it.
func (monitor *Monitor) isDiskStalled() bool {
	commonDelay := monitor.findCommonValue(monitor.syncDelay, func(state *peer) time.Duration { return state.syncDelay })
	return monitor.syncDelay > min(monitor.stats.Timeout, max(minDiskStall, stallTimeoutFactor*max(commonDelay, monitor.stall.value)))
}

// HasFasterDisk reports whether the syncs of a watched node are much shorter than this node's.
func (monitor *Monitor) HasFasterDisk(node identity.NodeID) bool {
	state := monitor.peers[node]
	return state != nil && stallTimeoutFactor*state.syncDelay < monitor.syncDelay
}

// findCommonValue returns the highest value that commonStallNodeCount nodes reach, or a majority of fewer nodes.
func (monitor *Monitor) findCommonValue(own time.Duration, getValue func(*peer) time.Duration) time.Duration {
	values, now := append(monitor.durations[:0], own), monitor.getActiveTime()
	for _, state := range monitor.sortedPeers {
		if now-state.heardAt < maxStallLifetime {
			values = append(values, getValue(state))
		} else {
			values = append(values, 0)
		}
	}
	monitor.durations = values
	slices.Sort(values)
	return values[len(values)-min(commonStallNodeCount, len(values)/2+1)]
}
