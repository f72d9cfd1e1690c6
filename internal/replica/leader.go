package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// heartbeatDelay is how long a follower may lag without progress before it gets a heartbeat,
	// which carries the commit index and makes Raft resend lost entries.
	heartbeatDelay = 200 * time.Millisecond
	// transferRetryInterval separates the leadership transfers that a leader starts by itself.
	transferRetryInterval = time.Second
	// busyQuorumTickInterval separates Raft's ticks while a live and verified majority is silent. Its
	// responses wait behind large entries, which a new leader would only send again.
	busyQuorumTickInterval = 1500 * time.Millisecond
	// maxProbeBytes is the most data in an append to a follower that may refuse it.
	maxProbeBytes = maxAppendBytes
)

// leadership is the state of one term as leader.
type leadership struct {
	term      uint64
	followers []*follower
	// isReady is true once an entry of this term, and a timestamp from a clock, are applied.
	isReady bool
	// hadUnfinishedWork is whether the last state given to OnLeaderState had any.
	hadUnfinishedWork bool

	batch     shard.EntryBuilder
	batched   []proposal
	proposed  []proposedEntry
	admission admissionState
	// crossShardCount counts the batched and proposed commands that add a prepared write.
	crossShardCount int
	// requestedTimestamp is a timestamp that the log must reach, with an empty entry if necessary.
	requestedTimestamp hlc.Timestamp
	// Followers learn at once that the entries up to urgentIndex are committed. For later entries
	// they learn it from the next append.
	urgentIndex uint64
	// isUrgent asks to raise urgentIndex to the end of the log in this cycle.
	isUrgent bool
	// hasLazyFollowers is set while the leader's neighbors are enough for a prompt majority.
	hasLazyFollowers bool
	hedge            hedgeState

	confirmation     confirmationState
	transferTarget   identity.ReplicaID
	nextTransferTime time.Duration
	// tickCommitIndex is the commit index at the previous tick, which it reached at commitTime.
	tickCommitIndex uint64
	commitTime      time.Duration
	raftTickTime    time.Duration
}

// follower is what a leader knows about another replica, beyond Raft's progress.
type follower struct {
	id                                       identity.ReplicaID
	matchIndex, commitIndex, sentCommitIndex uint64
	// isReplicating is true if its last response accepted an append.
	isReplicating bool
	isVerified    bool
	isDiskFull    bool
	isLagging     bool
	// needsHeartbeat is true until it responds after a change of its liveness.
	needsHeartbeat bool
	// progressTime is when it last advanced, was up to date, or was sent a heartbeat.
	progressTime time.Duration
	// liveTime is the last tick at which its node was live.
	liveTime       time.Duration
	confirmedRound uint64
	isNeighbor     bool
	sample         latencySample
	held           heldAppend
}

func (leadership *leadership) findFollower(id identity.ReplicaID) *follower {
	if leadership != nil {
		for _, follower := range leadership.followers {
			if follower.id == id {
				return follower
			}
		}
	}
	return nil
}

func (replica *Replica) startLeading() {
	replica.host.stats.ElectionsWon++
	replica.logger.Debug("became leader", "term", replica.hardState.Term)
	replica.leadership = &leadership{term: replica.hardState.Term, isUrgent: true, commitTime: replica.host.Loop.GetMonotonicTime()}
	replica.updateFollowers()
	replica.markChanged()
	replica.stepRejoin(rejoin.LeadershipStarted{})
}

// stopLeading fails the requests that depend on the leadership, if there is one.
func (replica *Replica) stopLeading() {
	leadership := replica.leadership
	if leadership == nil {
		return
	}
	replica.leadership = nil
	replica.rejoin.Step(&rejoin.View{}, rejoin.LeadershipEnded{})
	if leadership.transferTarget != 0 {
		replica.election.successor, replica.election.successorTerm = leadership.transferTarget, leadership.term+1
	}
	if replica.hardState.Term == leadership.term {
		replica.broadcastMessage(Message{Kind: KindNotLeader, Term: leadership.term})
	}
	if leadership.isReady {
		replica.host.Listener.OnLeadershipLost(replica)
	}
	replica.failProposals(leadership)
	replica.failUnconfirmedReads(leadership)
}

// updateFollowers makes the leader's followers match the descriptor.
func (replica *Replica) updateFollowers() {
	var followers []*follower
	now := replica.host.Loop.GetMonotonicTime()
	for _, peer := range replica.state.Descriptor.Replicas {
		if existing := replica.leadership.findFollower(peer.GetReplicaID()); existing != nil {
			followers = append(followers, existing)
		} else if peer.GetReplicaID() != replica.id {
			followers = append(followers, &follower{id: peer.GetReplicaID(), progressTime: now, liveTime: now})
		}
	}
	replica.leadership.followers = followers
	neighbors := replica.findNeighbors(replica.host.Node)
	for _, follower := range followers {
		follower.isNeighbor = slices.Contains(neighbors[:], follower.id.GetNode())
	}
}

func (replica *Replica) recordFollowerResponse(message *Message) {
	follower, response := replica.leadership.findFollower(message.From), message.Raft
	if follower == nil || response.GetTerm() != replica.leadership.term {
		return
	}
	follower.isVerified, follower.needsHeartbeat = message.hasFlag(flagVerified), false
	follower.isDiskFull, follower.isLagging = message.hasFlag(flagDiskFull), message.hasFlag(flagLagging)
	follower.commitIndex = max(follower.commitIndex, message.Index)
	follower.isReplicating = response.GetType() == raftpb.MsgAppResp && !response.GetReject()
	if follower.isReplicating && response.GetIndex() > follower.matchIndex {
		follower.matchIndex, follower.progressTime = response.GetIndex(), replica.host.Loop.GetMonotonicTime()
		replica.finishSample(follower, follower.progressTime)
	}
}

// sendAppend drops the appends that only carry a commit index, which are half of Raft's messages.
func (replica *Replica) sendAppend(raftMessage *raftpb.Message) {
	isLargeProbe := replica.isLargeProbe(raftMessage)
	if isLargeProbe {
		raftMessage.Entries = nil
	}
	to, lastIndex := identity.ReplicaID(raftMessage.GetTo()), raftMessage.GetIndex()+uint64(len(raftMessage.Entries))
	message := Message{Kind: KindRaft, Index: replica.hardState.Commit, Raft: raftMessage}
	if follower := replica.leadership.findFollower(to); follower != nil {
		if len(raftMessage.Entries) == 0 && !isLargeProbe && follower.isReplicating && follower.sentCommitIndex >= replica.leadership.urgentIndex {
			return
		}
		if replica.holdAppend(follower, raftMessage) {
			return
		}
		follower.sentCommitIndex = min(raftMessage.GetCommit(), lastIndex)
		if replica.leadership.isPrompt(follower) && follower.sample.index == 0 && lastIndex > follower.matchIndex {
			follower.sample = latencySample{lastIndex, replica.host.Loop.GetMonotonicTime()}
		}
	}
	replica.sendMessage(to, &message)
}

// isLargeProbe reports whether an append holds a large entry for a follower whose log Raft has yet to
// match. Raft repeats such an append after every heartbeat, and an empty one matches as well.
func (replica *Replica) isLargeProbe(message *raftpb.Message) (isProbe bool) {
	if len(message.Entries) == 1 && len(message.Entries[0].Data) > maxProbeBytes {
		replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			isProbe = isProbe || id == message.GetTo() && progress.State == tracker.StateProbe
		})
	}
	return isProbe
}

// raiseUrgentIndex serves a request for urgency. The cycle's proposals must be in the log.
func (replica *Replica) raiseUrgentIndex() {
	if leadership := replica.leadership; leadership.isUrgent {
		leadership.isUrgent, leadership.urgentIndex = false, replica.getLastIndex()
	}
}

// sendHeartbeat sends one follower the message that a Raft tick would send to all.
func (replica *Replica) sendHeartbeat(to identity.ReplicaID) {
	if follower := replica.leadership.findFollower(to); follower != nil {
		replica.releaseAppend(follower, 0)
		replica.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(uint64(to)),
			Term: new(replica.leadership.term), Commit: new(min(follower.matchIndex, replica.hardState.Commit))})
	}
}

func (replica *Replica) handleFollowerEvent(id identity.ReplicaID, event liveness.Event) {
	replica.requestTick()
	follower := replica.leadership.findFollower(id)
	if follower == nil {
		replica.transferIfIneligible()
		return
	}
	switch event {
	case liveness.EventDown:
		replica.raft.ReportUnreachable(uint64(id))
		replica.promptAllFollowers()
	case liveness.EventUp, liveness.EventRestarted:
		replica.raft.ReportUnreachable(uint64(id))
		follower.isVerified, follower.needsHeartbeat, follower.commitIndex = false, true, 0
		replica.sendHeartbeat(id)
	}
}

// tickLeader sends heartbeats to followers that lag, and keeps ticking until none does.
func (replica *Replica) tickLeader(now time.Duration) {
	replica.processReady()
	leadership := replica.leadership
	if leadership == nil {
		return
	}
	lastIndex, commitIndex := replica.getLastIndex(), replica.hardState.Commit
	for _, follower := range leadership.followers {
		isCurrent := follower.matchIndex == lastIndex && follower.commitIndex >= commitIndex &&
			follower.isVerified && !follower.isDiskFull && !follower.isLagging && !follower.needsHeartbeat
		isLive := replica.isLive(follower.id)
		if isLive {
			follower.liveTime = now
			replica.checkSample(follower, now)
		}
		if isCurrent || !isLive {
			follower.progressTime = now
			continue
		}
		replica.requestTick()
		if now-follower.progressTime >= heartbeatDelay {
			follower.progressTime = now
			replica.sendHeartbeat(follower.id)
		}
	}
	if commitIndex == lastIndex || commitIndex > leadership.tickCommitIndex {
		leadership.commitTime = now
	}
	if leadership.transferTarget != 0 && replica.raft.BasicStatus().LeadTransferee == raft.None {
		leadership.transferTarget = 0
		replica.markChanged()
	}
	if target := leadership.findFollower(leadership.transferTarget); target != nil && target.matchIndex == lastIndex {
		// A target drops the request while it may not lead, and Raft sends it only once.
		replica.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(target.id)), Term: new(leadership.term)})
	}
	replica.tickRaft(now)
	if commitIndex < lastIndex {
		replica.requestTick()
	}
	replica.tickConfirmation(now)
	replica.advanceMembership(now)
	replica.transferIfIneligible()
	leadership.tickCommitIndex = commitIndex
}

// tickRaft advances Raft's timeouts, which end a transfer or the term, while the shard makes no progress.
func (replica *Replica) tickRaft(now time.Duration) {
	leadership := replica.leadership
	interval := replica.getStallAllowance() / quorumCheckTicks
	switch {
	case leadership.transferTarget != 0 || !replica.state.Descriptor.HasQuorum(replica.isLive):
	case now-leadership.commitTime < heartbeatDelay && !leadership.confirmation.isOverdue(now, heartbeatDelay):
		return
	case replica.hasQuorumOf(func(follower *follower) bool { return follower.isVerified && replica.isLive(follower.id) }):
		interval = max(interval, busyQuorumTickInterval)
		// A response may show that a later term has begun.
		for _, follower := range leadership.followers {
			follower.needsHeartbeat = true
		}
	}
	if now-leadership.raftTickTime >= interval {
		leadership.raftTickTime = now
		replica.raft.Tick()
	}
	replica.markChanged()
}

func (replica *Replica) isLive(id identity.ReplicaID) bool {
	return id == replica.id || replica.host.Liveness.IsLive(id.GetNode())
}

// ReportSnapshot tells Raft that the snapshot for follower has ended.
func (replica *Replica) ReportSnapshot(follower identity.ReplicaID, isInstalled bool) {
	if replica.isClosed {
		return
	}
	status := raft.SnapshotFailure
	if isInstalled {
		status = raft.SnapshotFinish
	}
	replica.raft.ReportSnapshot(uint64(follower), status)
	replica.markChanged()
}

// GetReplicatedIndex returns the highest applied index that no live follower still needs.
func (replica *Replica) GetReplicatedIndex() uint64 {
	index := replica.state.AppliedIndex
	if replica.leadership != nil {
		for _, follower := range replica.leadership.followers {
			if follower.matchIndex < index && replica.isLive(follower.id) {
				index = follower.matchIndex
			}
		}
	}
	return index
}
