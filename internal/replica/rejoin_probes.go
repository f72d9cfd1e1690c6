package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

const (
	// probeInterval is the shortest period at which a replica that is not Current asks its peers for their status.
	probeInterval = 150 * time.Millisecond
	// maxProbeTimeout bounds the wait for a voter whose node sends heartbeats, and maxSilentProbeTimeout that for any other.
	maxProbeTimeout, maxSilentProbeTimeout = 10 * time.Second, 4 * probeInterval
)

// probePacer holds a round of probes open for the replies that a recovery election needs. At a fixed period, the probes of
// thousands of replicas can exceed a starved node's capacity, and its votes then wait in an ever longer queue.
type probePacer struct {
	startTime time.Duration
	// extraTimeout is how much longer than probeInterval the round waits. It follows the slowest voter.
	extraTimeout time.Duration
	// hasNominated is set once the round has sent a nomination, which its timer would repeat.
	hasNominated bool
	// hasHeardLeader is set once a leader has sent a message during the round. Its reply is then more likely lost than queued.
	hasHeardLeader bool
}

// isRoundOver reports whether the next round is due. maxTimeout is zero if the round has the replies that it needs.
func (pacer *probePacer) isRoundOver(now, maxTimeout time.Duration) bool {
	return now-pacer.startTime >= max(probeInterval, min(probeInterval+pacer.extraTimeout, maxTimeout))
}

// getLateness returns how much longer the round has lasted than one with prompt replies would.
func (pacer *probePacer) getLateness(now time.Duration) time.Duration {
	return now - pacer.startTime - probeInterval - tickInterval
}

// finishRound doubles the timeout after a round without a needed reply. Otherwise it follows the round's duration.
func (pacer *probePacer) finishRound(now, maxTimeout time.Duration) {
	if maxTimeout > 0 {
		pacer.extraTimeout = min(2*pacer.extraTimeout+probeInterval, maxTimeout-probeInterval)
	} else {
		pacer.extraTimeout = min(max(pacer.extraTimeout/2, 2*pacer.getLateness(now)), maxProbeTimeout)
	}
	pacer.startTime = now
}

// getMaxProbeTimeout returns the longest wait for the replies that the round lacks, or zero if it needs no further one.
func (driver *rejoinDriver) getMaxProbeTimeout() (timeout time.Duration) {
	replica, needsLeaderOnly := driver.replica, driver.probes.hasHeardLeader && driver.GetState() != rejoin.Admitted
	for id := range driver.ListAwaitedVoters(replica.getVoterConfiguration()) {
		if node := id.GetNode(); replica.host.Liveness.IsHeard(node) && !needsLeaderOnly {
			return maxProbeTimeout
		} else if !replica.host.Plan.IsExcluded(node) {
			timeout = maxSilentProbeTimeout
		}
	}
	return timeout
}

// getSlowVoterAllowance returns what a recovery election adds to its timeouts, up to the winner's first commit. It needs the slowest
// voter, which may be the winner itself.
func (driver *rejoinDriver) getSlowVoterAllowance() time.Duration {
	if driver.IsCurrent() {
		return 0
	}
	return 2 * max(driver.probes.extraTimeout, driver.probes.getLateness(driver.replica.host.Loop.GetMonotonicTime()))
}
