package flow

import "time"

// Exchange is a type of request for which a leader needs the answers of a quorum.
type Exchange uint8

// The exchanges.
const (
	Confirmation Exchange = iota
	Append
	ExchangeCount
)

const (
	// A latency is unusual if it exceeds limitFactor times the mean of all peers by limitMargin.
	limitFactor = 1.5
	limitMargin = 2 * time.Millisecond
	// The weights are the numbers of recent samples that the means follow.
	peerLatencyWeight, overallLatencyWeight = 16, 256

	// hedgeBudget is the share of the exchanges that may be hedged. Each hedge raises the delay by hedgeStep, and each
	// exchange lowers it by hedgeBudget times as much, so the delay settles at that quantile of the latencies.
	hedgeBudget, hedgeStep = 0.05, 0.1
	maxHedgeDelay          = 200 * time.Millisecond
)

// PeerLatency describes one peer's answers in one type of exchange.
type PeerLatency struct {
	mean time.Duration
	// IsLate is set from a hedge until the peer's next answer.
	IsLate bool
}

// Latencies describes the answers of all peers in one type of exchange, and times its hedges.
type Latencies struct{ mean, budgetDelay time.Duration }

func (latencies *Latencies) getLimit() time.Duration {
	return time.Duration(limitFactor*float64(latencies.mean)) + limitMargin
}

// IsSlow reports whether peer answers too slowly for a quorum to rely on it. It is still asked, so its recovery is noticed.
func (latencies *Latencies) IsSlow(peer *PeerLatency) bool { return peer.mean > latencies.getLimit() }

// RecordLatency bounds each sample, so that a long pause is soon forgotten and one slow peer does
// not raise the overall mean to its own level.
func (latencies *Latencies) RecordLatency(peer *PeerLatency, latency time.Duration) {
	limit := latencies.getLimit()
	peer.mean += (min(latency, 4*limit) - peer.mean) / peerLatencyWeight
	latencies.mean += (min(latency, limit) - latencies.mean) / overallLatencyWeight
}

// GetHedgeDelay returns the time after which a peer that has not answered is late. Before the latency is
// unusual, another peer would rarely answer sooner.
func (latencies *Latencies) GetHedgeDelay() time.Duration {
	return max(latencies.getLimit(), latencies.budgetDelay)
}

// RecordExchange counts a cycle that has sent requests.
func (latencies *Latencies) RecordExchange() {
	latencies.budgetDelay = time.Duration(float64(latencies.budgetDelay) * (1 - hedgeBudget*hedgeStep))
}

// RecordHedge counts a cycle that has found late peers.
func (latencies *Latencies) RecordHedge() {
	latencies.budgetDelay = min(time.Duration(float64(latencies.GetHedgeDelay())*(1+hedgeStep)), maxHedgeDelay)
}

// CommitTimer times the oldest and the newest of a leader's uncommitted entries.
type CommitTimer struct{ oldest, newest TimedEntry }

// TimedEntry is a log index with the time of its proposal.
type TimedEntry struct {
	Index uint64
	Time  time.Duration
}

// RecordProposal times the last entry of the log.
func (timer *CommitTimer) RecordProposal(entry TimedEntry, commitIndex uint64) {
	if _, isFound := timer.FindUncommitted(commitIndex); !isFound {
		timer.oldest = entry
	}
	timer.newest = entry
}

// FindUncommitted returns the oldest timed entry above commitIndex.
func (timer *CommitTimer) FindUncommitted(commitIndex uint64) (_ TimedEntry, isFound bool) {
	if timer.oldest.Index <= commitIndex {
		timer.oldest = timer.newest
	}
	return timer.oldest, timer.oldest.Index > commitIndex
}
