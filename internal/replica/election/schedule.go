// Package election decides when a replica without a leader campaigns. No safety property depends on it.
//
// A leader tells each follower its rank in the order of succession. When the leader fails, a follower's first timer
// is its rank times four intervals. At that and each later timer, a candidate repeats its requests, and any other
// voter campaigns unless it is giving a candidate time to finish. A PreVote changes no state, so the timers
// are frequent and need no reaction to lost messages or returning nodes. See journal/elections.md.
//
// The package is pure: it has no I/O, clocks or randomness.
package election

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// The interval between two timers is at least minInterval and one round trip. It grows with the time without a
	// leader, up to maxInterval.
	minInterval = 5 * time.Millisecond
	maxInterval = 400 * time.Millisecond
	// baseTimeout is the least time that each phase of a campaign gets.
	baseTimeout = 100 * time.Millisecond
	// maxTimeout bounds the doubling of a timeout, and the latency that it allows for.
	maxTimeout = 5 * time.Second
)

// ScaleTimeout doubles timeout for each failed attempt, and adds four steps of the measured latency, because
// the other voters may be slower than this one.
func ScaleTimeout(timeout time.Duration, failureCount int, latency time.Duration) time.Duration {
	return min(timeout<<min(max(failureCount, 0), 16), maxTimeout) + 4*min(latency, maxTimeout)
}

// IsPreferred is a pseudo-random order of a shard's replicas that all of them agree on.
func IsPreferred(shard identity.ShardID, left, right identity.ReplicaID) bool {
	computeHash := func(id identity.ReplicaID) uint64 {
		hash := (uint64(id) ^ uint64(shard)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
		return (hash ^ hash>>31) * 0x94d049bb133111eb
	}
	return computeHash(left) < computeHash(right)
}

// ComputeDelay returns the first timer of the successor with rank. The previous one has time to repeat its
// request, which the voters ignore until they have noticed the failure too.
func ComputeDelay(rank int, roundTrip time.Duration) time.Duration {
	return time.Duration(rank) * min(4*max(minInterval, roundTrip), maxInterval)
}

// Action is what a replica does at a timer.
type Action uint8

// The actions.
const (
	Wait Action = iota
	Campaign
	RepeatRequests
)

// View is the replica's state at a timer.
type View struct {
	Now time.Duration
	// RoundTrip and SyncDuration are current, so a timeout shrinks as soon as a stall has ended.
	RoundTrip, SyncDuration time.Duration
	// FailedTermCount counts the ended terms since the last one that committed an entry.
	FailedTermCount int
	IsCampaigning   bool
	// IsCandidateLive is the failure detector's verdict on GetCandidate.
	IsCandidateLive bool
	// Jitter is random in [0, 1).
	Jitter float64
}

// Schedule is one replica's state. The zero value is valid.
type Schedule struct {
	// candidate has had time since phaseTime. It is zero if that is this replica, or no one.
	candidate identity.ReplicaID
	phaseTime time.Duration
	// phase is that of the last Yield: twice the term for a PreVote, and one more for a vote.
	phase     uint64
	startTime time.Duration
}

// Start records that the replica has begun to look for a leader.
func (schedule *Schedule) Start(now time.Duration) { schedule.startTime = now }

// Stop records that the replica has a leader.
func (schedule *Schedule) Stop() { *schedule = Schedule{} }

// GetCandidate returns the other replica that was given time last, or zero.
func (schedule *Schedule) GetCandidate() identity.ReplicaID { return schedule.candidate }

// Yield gives candidate, or this replica if it is zero, one timeout for its PreVote or vote in term. It reports
// false if that phase or a later one has had its timeout, so a candidate that cannot win delays the others once.
func (schedule *Schedule) Yield(candidate identity.ReplicaID, term uint64, isVote bool, now time.Duration) bool {
	phase := 2 * term
	if isVote {
		phase++
	}
	if phase <= schedule.phase {
		return false
	}
	schedule.candidate, schedule.phase, schedule.phaseTime = candidate, phase, now
	return true
}

// HandleTimer returns what to do now, and the delay of the next timer.
func (schedule *Schedule) HandleTimer(view View) (Action, time.Duration) {
	interval := min(max(minInterval, view.RoundTrip, (view.Now-schedule.startTime)/8), maxInterval)
	delay := interval + time.Duration(view.Jitter*float64(interval))
	hasTime := view.Now-schedule.phaseTime < ScaleTimeout(baseTimeout, view.FailedTermCount, max(view.RoundTrip, view.SyncDuration))
	switch {
	case hasTime && view.IsCampaigning:
		return RepeatRequests, delay
	case hasTime && schedule.candidate != 0 && view.IsCandidateLive:
		return Wait, delay
	}
	schedule.candidate, schedule.phaseTime = 0, view.Now
	return Campaign, delay
}
