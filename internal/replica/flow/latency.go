package flow

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// A peer is slow while its mean latency exceeds slowLatencyFactor times the mean of all peers by slowLatencyMargin.
	slowLatencyFactor = 1.5
	slowLatencyMargin = 2 * time.Millisecond
	// The weights are the numbers of recent samples that the means follow.
	peerLatencyWeight, overallLatencyWeight = 16, 256
	// hedgeDuration is how long all followers stay eager after a late commit.
	hedgeDuration = 50 * time.Millisecond
)

// Latencies tracks how fast a node's peers acknowledge eager appends. A slow peer still gets them, so its
// recovery is noticed.
type Latencies struct {
	overallMean time.Duration
	peerMeans   map[identity.NodeID]time.Duration
}

// NewLatencies returns a tracker without samples.
func NewLatencies() Latencies { return Latencies{peerMeans: make(map[identity.NodeID]time.Duration)} }

// GetLimit returns the latency above which a peer is slow, or a commit is late.
func (latencies *Latencies) GetLimit() time.Duration {
	return time.Duration(slowLatencyFactor*float64(latencies.overallMean)) + slowLatencyMargin
}

// IsSlow reports whether node is too slow to be the only eager follower on its side.
func (latencies *Latencies) IsSlow(node identity.NodeID) bool {
	return latencies.peerMeans[node] > latencies.GetLimit()
}

// RecordLatency bounds each sample, so that a long pause is soon forgotten and one slow peer does
// not raise the overall mean to its own level.
func (latencies *Latencies) RecordLatency(node identity.NodeID, latency time.Duration) {
	limit, peerMean := latencies.GetLimit(), latencies.peerMeans[node]
	latencies.peerMeans[node] = peerMean + (min(latency, 4*limit)-peerMean)/peerLatencyWeight
	latencies.overallMean += (min(latency, limit) - latencies.overallMean) / overallLatencyWeight
}

// RecordOverdue marks node as slow at once if it has left a message unanswered for too long.
func (latencies *Latencies) RecordOverdue(node identity.NodeID, delay time.Duration) {
	if limit := latencies.GetLimit(); delay > 4*limit {
		latencies.peerMeans[node] = 2 * limit
	}
}

// Hedge times the commit of one entry at a time. The zero value is inactive.
type Hedge struct {
	index              uint64
	startTime, endTime time.Duration
}

// MeasureDelay returns how long an entry is known to have waited for its commit. Call it periodically.
func (hedge *Hedge) MeasureDelay(commitIndex, lastIndex uint64, now time.Duration) time.Duration {
	if commitIndex >= hedge.index {
		hedge.index, hedge.startTime = lastIndex, now
	}
	return now - hedge.startTime
}

// Start makes the hedge active for a while.
func (hedge *Hedge) Start(now time.Duration) { *hedge = Hedge{endTime: now + hedgeDuration} }

// IsActive reports whether every follower must be eager.
func (hedge *Hedge) IsActive(now time.Duration) bool { return now < hedge.endTime }
