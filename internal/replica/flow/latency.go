package flow

import "time"

const (
	// A peer is slow while its mean latency exceeds slowLatencyFactor times the mean of all peers by slowLatencyMargin.
	slowLatencyFactor = 1.5
	slowLatencyMargin = 2 * time.Millisecond
	// The weights are the numbers of recent samples that the means follow.
	peerLatencyWeight, overallLatencyWeight = 16, 256
	// hedgeDuration is how long all followers stay eager after a late commit.
	hedgeDuration = 50 * time.Millisecond
)

// GetLatencyLimit returns the latency above which a peer is slow, or a commit is late.
func (peers *Peers) GetLatencyLimit() time.Duration {
	return time.Duration(slowLatencyFactor*float64(peers.meanLatency)) + slowLatencyMargin
}

// IsSlow reports whether peer acknowledges eager appends too slowly for a quorum to rely on it. It still gets them,
// so its recovery is noticed.
func (peers *Peers) IsSlow(peer *Peer) bool { return peer.meanLatency > peers.GetLatencyLimit() }

// RecordLatency bounds each sample, so that a long pause is soon forgotten and one slow peer does
// not raise the overall mean to its own level.
func (peers *Peers) RecordLatency(peer *Peer, latency time.Duration) {
	limit := peers.GetLatencyLimit()
	peer.meanLatency += (min(latency, 4*limit) - peer.meanLatency) / peerLatencyWeight
	peers.meanLatency += (min(latency, limit) - peers.meanLatency) / overallLatencyWeight
}

// RecordOverdue marks peer as slow at once if it has left a message unanswered for too long.
func (peers *Peers) RecordOverdue(peer *Peer, delay time.Duration) {
	if limit := peers.GetLatencyLimit(); delay > 4*limit {
		peer.meanLatency = 2 * limit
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
