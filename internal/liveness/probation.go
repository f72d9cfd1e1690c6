package liveness

import "time"

const (
	// Probation is how long a node must be healthy before it gets leaderships back. It doubles with each
	// relapse up to maxProbation, because a node may be slow only while it leads.
	Probation    = 10 * time.Second
	maxProbation = 16 * Probation
)

// probation is an exponential backoff. Its times are uptimes.
type probation struct{ duration, endTime time.Duration }

func (probation *probation) begin(now time.Duration) {
	if now-probation.endTime > maxProbation {
		probation.duration = 0
	}
	probation.duration = min(max(2*probation.duration, Probation), maxProbation)
	probation.extend(now)
}

func (probation *probation) extend(now time.Duration) { probation.endTime = now + probation.duration }

// failureHistory decides whether a peer's unplanned failures are likely to recur. Its times are uptimes.
type failureHistory struct {
	recoveryTime time.Duration
	// probationEndTime follows a stall, and recurrenceEndTime a second crash or outage.
	probationEndTime, recurrenceEndTime time.Duration
}

// isOnProbation waives the probation of a recurrence for a busy observer, whose backlog costs more than another failover would.
func (history *failureHistory) isOnProbation(now time.Duration, isObserverBusy bool) bool {
	return now < history.probationEndTime || now < history.recurrenceEndTime && !isObserverBusy
}

// recordRecovery starts no probation after a single crash or outage, because the other nodes need the peer's capacity at once.
// isStall is true if the process has kept running, and was unreachable only briefly.
func (history *failureHistory) recordRecovery(now time.Duration, isStall bool) {
	const recurrenceInterval = 3 * Probation
	history.probationEndTime, history.recurrenceEndTime = now, now
	if isStall {
		history.probationEndTime = now + Probation
	} else if history.recoveryTime != 0 && now-history.recoveryTime < recurrenceInterval {
		history.recurrenceEndTime = now + Probation
	}
	history.recoveryTime = now
}

// recordFailure forgets a recovery that has not lasted. A one-way partition can begin with one.
func (history *failureHistory) recordFailure(now time.Duration) {
	if now-history.recoveryTime < Timeout {
		history.recoveryTime = 0
	}
}
