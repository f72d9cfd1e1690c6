package replica

import (
	"math"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/flow"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// maxEagerLagEntries excludes a neighbor that has returned and is catching up.
const maxEagerLagEntries = 128

// countVoters adds the voting followers to their peers' counts if isLeading, and otherwise removes them.
func (leadership *leadership) countVoters(isLeading bool) {
	peers := &leadership.replica.host.peers
	for _, follower := range leadership.followers {
		if follower.isCounted {
			peers.CountVoter(&follower.peer.Peer, -1)
		}
		follower.isCounted = isLeading && follower.Sets != raft.Learner
		if follower.isCounted {
			peers.CountVoter(&follower.peer.Peer, 1)
		}
	}
}

// chooseNeighbors follows a change of the followers, of their health, or of the node's leaderships.
func (leadership *leadership) chooseNeighbors() (isChanged bool) {
	replica, preferred := leadership.replica, leadership.preferredFollowers[:0]
	for _, follower := range leadership.followers {
		if follower.Sets != raft.Learner && replica.isLive(follower.ID) && !replica.host.Liveness.IsSlow(follower.ID.GetNode()) {
			preferred = append(preferred, follower)
		}
	}
	flow.SortByPreference(&replica.host.peers, preferred, func(follower *follower) *flow.Peer { return &follower.peer.Peer })
	leadership.preferredFollowers, leadership.peersVersion = preferred, replica.host.peers.GetVersion()
	for _, follower := range leadership.followers {
		if follower.preference = slices.Index(preferred, follower); follower.preference < 0 {
			follower.preference = math.MaxInt
		}
		isNeighbor := follower.preference < flow.NeighborCount
		isChanged, follower.isNeighbor = isChanged || isNeighbor != follower.isNeighbor, isNeighbor
	}
	return isChanged
}

// chooseEagerFollowers selects the followers that get the next entries at once.
func (leadership *leadership) chooseEagerFollowers() {
	replica := leadership.replica
	leadership.hasLazyFollowers = leadership.choosePromptFollowers(flow.Append) && leadership.isReady && !leadership.isUrgent &&
		replica.raft.GetAnnouncedIndex() < replica.state.AppliedIndex && replica.raft.GetTransferTarget() == 0
}

func (leadership *leadership) isEager(follower *follower) bool {
	return !leadership.hasLazyFollowers || follower.prompt[flow.Append].isSet || follower.isNeighbor || !follower.isVerified
}

// IsLazyFollower reports whether this replica leads, and has a responsive quorum without the replica id.
func (replica *Replica) IsLazyFollower(id identity.ReplicaID) bool {
	follower := replica.leadership.findFollower(id)
	return follower != nil && !replica.leadership.isEager(follower)
}

// isKeepingUp reports whether follower lacks only entries that it could get within a round trip.
func (leadership *leadership) isKeepingUp(follower *follower) bool {
	return follower.MatchIndex >= leadership.tickCommitIndex || follower.batch.IsKeepingUp(follower.MatchIndex)
}

// sendAppends sends what Raft has for each follower, unless it is held.
func (leadership *leadership) sendAppends() {
	replica := leadership.replica
	for _, follower := range leadership.followers {
		if !replica.raft.HasAppend(follower.Progress) {
			continue
		}
		isLazy := !leadership.isEager(follower) && follower.State == raft.Replicating
		decision := follower.batch.Decide(isLazy, follower.NextIndex-1, replica.raft.GetLastIndex(), replica.raft.GetCommitIndex())
		if decision == flow.Hold {
			replica.requestRelease(follower)
		} else {
			leadership.releaseAppends(follower, decision == flow.SendLazily)
		}
	}
}

// releaseAppends sends follower everything that Raft and the backlog's limit permit.
func (leadership *leadership) releaseAppends(follower *follower, isLazy bool) {
	replica := leadership.replica
	if follower.batch.IsHeld() && follower.MatchIndex+1 == follower.NextIndex {
		follower.progressTime = replica.host.Loop.GetCycleTime()
	}
	replica.requestTick()
	follower.batch.Release()
	replica.isLazy = isLazy
	for canSend := true; canSend && replica.raft.HasAppend(follower.Progress); {
		canSend = leadership.sendAppend(follower)
	}
	replica.isLazy = false
	sentIndex := follower.NextIndex - 1
	if !follower.batch.IsLazy() && follower.sampleIndex == 0 && follower.State == raft.Replicating && sentIndex > follower.MatchIndex {
		follower.sampleIndex, follower.sampleTime = sentIndex, replica.host.Loop.GetCycleTime()
	}
}

// sendAppend sends follower one append, and reports whether another may follow now.
func (leadership *leadership) sendAppend(follower *follower) bool {
	replica := leadership.replica
	host, firstIndex, maxEntryCount := replica.host, follower.NextIndex, math.MaxInt
	isUncached := replica.group.IsUncached(firstIndex)
	if isUncached {
		if maxEntryCount = flow.MaxBacklogEntryCount; !leadership.prefetchEntries(firstIndex) {
			return false
		}
	}
	if isUncached && firstIndex <= replica.state.AppliedIndex {
		// A catch-up that commits wait for is neither paced by their latency, nor charged to the other catch-ups.
		startTime, isPaced := host.Loop.GetMonotonicTime(), leadership.hasQuorumOf(leadership.canAcknowledgeNow)
		if delay := host.getBacklogDelay(startTime, isPaced); delay > 0 {
			if host.throttledLeaders.addReplica(replica) {
				host.stats.BacklogPauses++
				host.Loop.Schedule(delay, func() { host.throttledLeaders.drainReplicas((*Replica).markChanged) })
			}
			return false
		}
		defer func() {
			host.backlog.RecordRead(startTime, host.Loop.GetMonotonicTime(), follower.NextIndex-firstIndex, host.Liveness.GetUtilization())
			if isPaced {
				host.catchUp.RecordSend(startTime, replica.group.GetEntryBytes(firstIndex, follower.NextIndex))
			}
		}()
	}
	needsSnapshot, err := replica.raft.SendAppend(follower.Progress, maxEntryCount)
	if needsSnapshot {
		host.Listener.OnSnapshotNeeded(replica, follower.ID)
	}
	return err == nil // The log has reported an error.
}

// getBacklogDelay returns the time until a lagging follower may get more entries.
func (host *Host) getBacklogDelay(now time.Duration, isPaced bool) time.Duration {
	if isPaced {
		return max(host.backlog.GetDelay(now), host.catchUp.GetDelay(now))
	}
	return host.backlog.GetDelay(now)
}

// canAcknowledgeNow reports whether a commit can rely on follower without a catch-up. While follower is probed or
// gets a snapshot, its MatchIndex may precede the log, which IsUncached does not report.
func (leadership *leadership) canAcknowledgeNow(follower *follower) bool {
	replica := leadership.replica
	return follower.State == raft.Replicating && !replica.group.IsUncached(follower.MatchIndex+1) && follower.diskFlags == 0 &&
		replica.isLive(follower.ID) && !replica.host.Liveness.IsSlow(follower.ID.GetNode())
}

// prefetchEntries reports whether an append from firstIndex needs no disk read. Otherwise the leader continues after one.
func (leadership *leadership) prefetchEntries(firstIndex uint64) bool {
	if replica := leadership.replica; !leadership.isPrefetching {
		leadership.isPrefetching = !replica.group.PrefetchEntries(firstIndex, firstIndex+flow.MaxBacklogEntryCount, raft.MaxAppendBytes, func() {
			leadership.isPrefetching = false
			replica.markChanged()
		})
	}
	return !leadership.isPrefetching
}

// releaseHeldAppends sends the lazy followers of phase their entries. leadership may be nil.
func (leadership *leadership) releaseHeldAppends(phase int) {
	if leadership == nil {
		return
	}
	for _, follower := range leadership.followers {
		if follower.batch.IsHeld() && follower.getDeferralPhase() == phase {
			leadership.releaseAppends(follower, true)
		}
	}
}

// hedgeAppends sends the followers that stand in for late ones the entries that they lack.
func (leadership *leadership) hedgeAppends() {
	leadership.chooseEagerFollowers()
	now := leadership.replica.host.Loop.GetCycleTime()
	for _, follower := range leadership.followers {
		if prompt := follower.prompt[flow.Append]; prompt.isSet && prompt.startTime == now {
			leadership.expediteAppends(follower)
		}
	}
}

// makeAllFollowersEager sends the lazy followers the entries and the confirmation that they lack.
func (leadership *leadership) makeAllFollowersEager() {
	leadership.hasLazyFollowers = false
	for _, follower := range leadership.followers {
		leadership.expediteAppends(follower)
	}
	leadership.replica.repeatConfirmation()
}

func (leadership *leadership) expediteAppends(follower *follower) {
	if follower.batch.IsHeld() {
		leadership.releaseAppends(follower, false)
	} else if follower.batch.IsLazy() && follower.MatchIndex < leadership.replica.raft.GetLastIndex() {
		leadership.sendHeartbeat(follower.ID) // A lazy append or its response leaves with it.
	}
}
