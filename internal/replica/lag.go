package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/transport"
)

// A follower that is slower than the load delays no write: the majority commits without it. It
// falls behind until the leader's log is truncated, and then skips ahead by a snapshot, so its lag
// and both logs are bounded. Meanwhile it is the last choice as a leader, and status names it.
// See journal/lagging-followers.md.

// LagThreshold is the lag from which a replica is lagging.
const LagThreshold = time.Second

// maxLeaderLag is the lag from which a leader hands over to a follower that is not lagging. The
// gap to LagThreshold keeps replicas that are equally slow from passing the leadership around.
const maxLeaderLag = 3 * LagThreshold

// lagMemory is how long a replica that has lagged is no successor of a lagging leader. Equally slow
// replicas lag at different times. A leader that has lagged for as long itself takes such a successor.
const lagMemory = 20 * time.Second

// lagMonitor measures how long a replica takes to apply an entry after it learns of its commit.
type lagMonitor struct {
	replica *Replica
	// leaderCommitIndex is the highest commit index that a leader has stated. It may be beyond the log.
	leaderCommitIndex uint64
	// sampleIndex was known to be committed at sampleTime, and is not yet applied. It is zero if there is none.
	sampleIndex uint64
	sampleTime  time.Duration
	// lastDelay is the duration of the previous sample, and lag the longer of that and the current one.
	lastDelay, lag time.Duration
	// recentLagExpiry is lagMemory after the replica was last lagging.
	recentLagExpiry time.Duration
	// copiedIndex is the last entry that CopySmallEntries has seen during the present lag.
	copiedIndex uint64
}

func (monitor *lagMonitor) hasRecentLag() bool {
	return monitor.recentLagExpiry != 0 && monitor.replica.host.Loop.GetMonotonicTime() < monitor.recentLagExpiry
}

func (monitor *lagMonitor) isLagging() bool { return monitor.lag >= LagThreshold }

func (monitor *lagMonitor) observeLeaderCommit(index uint64) {
	if index > monitor.leaderCommitIndex {
		monitor.leaderCommitIndex = index
		monitor.replica.requestDeferredWork()
	}
}

// refusesEntries holds while a replica that cannot keep up has a full log. Entries that wait to be applied cannot
// be truncated. A catch-up arrives faster than its lag can be measured, so more than one job's entries count too.
func (monitor *lagMonitor) refusesEntries() bool {
	replica := monitor.replica
	return (monitor.isLagging() || replica.apply.newBytes >= maxApplyingBytes) &&
		replica.raft.GetCommitIndex() > replica.state.AppliedIndex && replica.host.Log.GetBytes() >= replica.host.MaxLogBytes
}

func (monitor *lagMonitor) measureLag(now time.Duration) {
	replica := monitor.replica
	appliedIndex := replica.state.AppliedIndex
	commitIndex := max(monitor.leaderCommitIndex, replica.raft.GetCommitIndex())
	if appliedIndex >= commitIndex {
		*monitor = lagMonitor{replica: replica, leaderCommitIndex: monitor.leaderCommitIndex, recentLagExpiry: monitor.recentLagExpiry}
		return
	}
	if appliedIndex >= monitor.sampleIndex {
		if monitor.sampleIndex != 0 {
			monitor.lastDelay = now - monitor.sampleTime
		}
		monitor.sampleIndex, monitor.sampleTime = commitIndex, now
	}
	monitor.lag = max(monitor.lastDelay, now-monitor.sampleTime)
	if monitor.isLagging() {
		monitor.recentLagExpiry = now + lagMemory
		replica.group.CopySmallEntries(monitor.copiedIndex+1, transport.MaxGroupBytes/2)
		monitor.copiedIndex = replica.group.GetLastIndex()
	}
	if replica.leadership != nil && monitor.lag >= maxLeaderLag {
		replica.requestTick()
	}
	replica.requestDeferredWork()
}
