package replica

import "time"

// A follower that is slower than the load delays no write: the majority commits without it. It
// falls behind until the leader's log is truncated, and then skips ahead by a snapshot, so its lag
// and both logs are bounded. Meanwhile it is the last choice as a leader, and status names it.
// See journal/lagging-followers.md.

// LagThreshold is the lag from which a replica is lagging.
const LagThreshold = time.Second

// lagState measures how long a replica takes to apply an entry after it learns of its commit.
type lagState struct {
	// leaderCommitIndex is the highest commit index that a leader has stated. It may be beyond the log.
	leaderCommitIndex uint64
	// sampleIndex was known to be committed at sampleTime, and is not yet applied. It is zero if there is none.
	sampleIndex uint64
	sampleTime  time.Duration
	// lastDelay is the duration of the previous sample, and lag the longer of that and the current one.
	lastDelay, lag time.Duration
}

func (replica *Replica) isLagging() bool { return replica.lag.lag >= LagThreshold }

func (replica *Replica) observeLeaderCommit(index uint64) {
	if index > replica.lag.leaderCommitIndex {
		replica.lag.leaderCommitIndex = index
		replica.requestDeferredWork()
	}
}

// refusesEntries holds while a replica that cannot keep up has a full log. Entries that wait to be applied cannot
// be truncated. A catch-up arrives faster than its lag can be measured, so more than one job's entries count too.
func (replica *Replica) refusesEntries() bool {
	return (replica.isLagging() || replica.apply.newBytes >= maxApplyingBytes) &&
		replica.raft.GetCommitIndex() > replica.state.AppliedIndex && replica.host.Log.GetBytes() >= replica.host.MaxLogBytes
}

func (replica *Replica) measureLag(now time.Duration) {
	state, appliedIndex := &replica.lag, replica.state.AppliedIndex
	commitIndex := max(state.leaderCommitIndex, replica.raft.GetCommitIndex())
	if appliedIndex >= commitIndex {
		*state = lagState{leaderCommitIndex: state.leaderCommitIndex}
		return
	}
	if appliedIndex >= state.sampleIndex {
		if state.sampleIndex != 0 {
			state.lastDelay = now - state.sampleTime
		}
		state.sampleIndex, state.sampleTime = commitIndex, now
	}
	state.lag = max(state.lastDelay, now-state.sampleTime)
	replica.requestDeferredWork()
}
