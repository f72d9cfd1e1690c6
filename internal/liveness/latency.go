package liveness

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// GetLatency returns the sum of the loop delay, the sync delay and the round trip of node, which may be the own node: its last
// sample, and a high quantile of the last seconds. Both are zero for an unwatched node.
func (monitor *Monitor) GetLatency(node identity.NodeID) (current, recent time.Duration) {
	report := monitor.getReport(node)
	for _, signal := range []int{signalLoop, signalDisk, signalRoundTrip} {
		current, recent = current+report.current[signal], recent+report.recent[signal]
	}
	return current, recent
}

// GetNodeID returns the ID of the own node.
func (monitor *Monitor) GetNodeID() identity.NodeID { return monitor.options.NodeID }

// HasLateSync reports whether the own node's disk is far slower than its peers' right now. A restriction follows only if that lasts.
func (monitor *Monitor) HasLateSync() bool {
	getSyncDelay := monitor.options.GetSyncDelay
	return getSyncDelay != nil && faultLimit.isExceeded(getSyncDelay(), monitor.findReferenceLatency(signalDisk))
}
