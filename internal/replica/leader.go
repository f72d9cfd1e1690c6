package replica

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/replica/flow"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/replica/readindex"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

const (
	// heartbeatDelay is how long a follower may lag without progress before it gets a heartbeat,
	// which carries the commit index and makes Raft resend lost entries.
	heartbeatDelay = 200 * time.Millisecond
	// transferRetryInterval separates the leadership transfers that a leader starts by itself.
	transferRetryInterval = time.Second
	// busyQuorumTickInterval separates the quorum ticks while a live and verified majority is silent. Its
	// responses wait behind large entries, which a new leader would only send again.
	busyQuorumTickInterval = 1500 * time.Millisecond
	// quorumCheckTicks is how many quorum ticks pass before a leader that hears no majority steps
	// down, or abandons a leadership transfer.
	quorumCheckTicks = 10
)

// leadership is the state of one term as leader.
type leadership struct {
	replica   *Replica
	term      uint64
	followers []*follower
	// followerStorage holds the followers, because adjacent ones take fewer cache misses.
	followerStorage []follower
	// isMoving is set while a replica is not a plain voter.
	isMoving bool
	// isReady is true once an entry of this term, and a timestamp from a clock, are applied.
	isReady bool
	// hadUnfinishedWork is whether the last state given to OnLeaderState had any.
	hadUnfinishedWork bool

	proposer proposer
	// suspensions are in the order of their arrival, and so of their indexes.
	suspensions []*commitSuspension
	// isUrgent asks to announce the commit of the entries up to the end of this cycle.
	isUrgent bool
	// isPrefetching is set while a task reads entries for a follower.
	isPrefetching bool
	// preferredFollowers are the healthy voters, in the order of flow.SortByPreference at peersVersion.
	preferredFollowers []*follower
	peersVersion       uint64
	// hasLazyFollowers is set while the prompt followers are enough for a majority.
	hasLazyFollowers bool
	commitTimer      flow.CommitTimer
	// The leadership is hedger.committingLeaders[committingIndex] if isCommitting is set.
	isCommitting    bool
	committingIndex int

	confirmation     confirmationState
	nextTransferTime time.Duration
	// nextSpaceQueryTime is when the followers' diskFlags become too old for a transfer.
	nextSpaceQueryTime time.Duration
	// The leadership is firstSuccessor.succeededLeaders[successorIndex], unless firstSuccessor is nil.
	firstSuccessor *peer
	successorIndex int
	// tickCommitIndex is the commit index at the previous tick, which it reached at commitTime.
	tickCommitIndex uint64
	commitTime      time.Duration
	quorumTickTime  time.Duration
	quorumTickCount int
}

// follower is what a leader knows about another replica.
type follower struct {
	// ID repeats Progress.ID, so that a search does not follow the pointer.
	ID identity.ReplicaID
	*raft.Progress
	// rank is its index in the order of succession.
	rank         int
	commitIndex  uint64
	isVerified   bool
	diskFlags    messageFlags
	isLagging    bool
	hasRecentLag bool
	// isMissing is set from a KindMissing until the next response.
	isMissing bool
	// needsHeartbeat is true until it responds after a change of its liveness or rank.
	needsHeartbeat bool
	// progressTime is when it last advanced, was up to date, or was sent a heartbeat.
	progressTime time.Duration
	// liveTime is the last tick at which its node was live.
	liveTime     time.Duration
	confirmation readindex.Follower
	peer         *peer
	// preference is its index in preferredFollowers, or math.MaxInt. The first ones are the neighbors.
	preference int
	isNeighbor bool
	prompt     [flow.ExchangeCount]promptState
	// isCounted is set while the follower is a part of its peer's count of voters.
	isCounted bool
	// The eager append that ended at sampleIndex, unless that is zero, was sent at sampleTime.
	sampleIndex uint64
	sampleTime  time.Duration
	batch       flow.Batch
}

func (leadership *leadership) findFollower(id identity.ReplicaID) *follower {
	if leadership != nil {
		for _, follower := range leadership.followers {
			if follower.ID == id {
				return follower
			}
		}
	}
	return nil
}

func (replica *Replica) startLeading() {
	replica.host.stats.ElectionsWon++
	replica.logger.Debug("became leader", "term", replica.raft.GetTerm())
	now := replica.host.Loop.GetMonotonicTime()
	replica.leadership = &leadership{
		replica: replica, proposer: proposer{replica: replica}, term: replica.raft.GetTerm(), isUrgent: true, commitTime: now,
	}
	replica.leadership.updateFollowers()
	replica.markChanged()
	replica.rejoin.stepRejoin(rejoin.LeadershipStarted{})
}

// stopLeading fails the requests that depend on the leadership, if there is one.
func (replica *Replica) stopLeading() {
	leadership := replica.leadership
	if leadership == nil {
		return
	}
	replica.leadership, replica.election.rank = nil, unrankedRank
	leadership.countVoters(false)
	replica.host.hedger.removeLeader(leadership)
	leadership.releaseSuccessor()
	leadership.balanceSuccessors()
	replica.rejoin.Step(&rejoin.View{}, rejoin.LeadershipEnded{})
	if replica.raft.GetTerm() == leadership.term {
		replica.broadcastMessage(Message{Kind: KindNotLeader, Term: leadership.term})
	}
	if leadership.isReady {
		replica.host.Listener.OnLeadershipLost(replica)
	}
	leadership.proposer.failProposals()
	replica.failUnconfirmedReads(leadership)
}

// updateFollowers makes the leader's followers match the descriptor.
func (leadership *leadership) updateFollowers() {
	replica := leadership.replica
	peers, now := replica.state.Descriptor.Replicas, replica.host.Loop.GetMonotonicTime()
	leadership.countVoters(false)
	var followers []*follower
	storage := make([]follower, len(peers))
	for _, peer := range peers {
		id, updated := peer.GetReplicaID(), &storage[len(followers)]
		if id == replica.id {
			continue
		}
		*updated = *cmp.Or(leadership.findFollower(id), &follower{ID: id, progressTime: now, liveTime: now})
		updated.peer = replica.host.getPeer(id.GetNode())
		// Raft has no erased voter, which gets no appends.
		updated.Progress = cmp.Or(replica.raft.FindProgress(id), &raft.Progress{Member: raft.Member{ID: id}, State: raft.AwaitingSnapshot})
		followers = append(followers, updated)
	}
	leadership.followers, leadership.followerStorage = followers, storage[:len(followers)]
	leadership.isMoving = slices.ContainsFunc(peers, func(peer *pb.ReplicaDescriptor) bool { return peer.Role != roleVoter })
	leadership.countVoters(true)
	leadership.chooseNeighbors()
	leadership.rankSuccessors()
}

func (leadership *leadership) recordFollowerResponse(message *Message) {
	follower, response := leadership.findFollower(message.From), &message.Raft
	if follower == nil || response.Term != leadership.term {
		return
	}
	follower.isVerified, follower.needsHeartbeat, follower.isMissing = message.hasFlag(flagVerified), false, false
	follower.diskFlags, follower.isLagging = message.flags&diskFlags, message.hasFlag(flagLagging)
	follower.hasRecentLag = message.hasFlag(flagRecentLag)
	follower.commitIndex = max(follower.commitIndex, response.CommitIndex)
	if response.Type == raft.AppendResponse && !response.IsRejected && response.Index > follower.MatchIndex {
		follower.progressTime = leadership.replica.host.Loop.GetCycleTime()
		latency := &follower.peer.Latencies[flow.Append]
		follower.peer.Latencies[flow.Confirmation].IsLate = false // A lost reply is not repeated without further reads.
		if latency.IsLate = false; follower.sampleIndex != 0 && response.Index >= follower.sampleIndex {
			leadership.replica.host.hedger.latencies[flow.Append].RecordLatency(latency, follower.progressTime-follower.sampleTime)
			if follower.sampleIndex >= leadership.replica.raft.GetCommitIndex() {
				leadership.replica.host.catchUp.RecordCommit(follower.progressTime, follower.progressTime-follower.sampleTime)
			}
			follower.sampleIndex = 0
		}
	}
}

// advanceLeader proposes, confirms and sends the work of a cycle. Each step's listeners may end the leadership.
func (leadership *leadership) advanceLeader() {
	replica := leadership.replica
	if replica.needsMinVersion() {
		leadership.proposer.proposeMinVersion()
	} else if leadership.proposer.isBatchDue || leadership.proposer.needsTimestamp() {
		leadership.chooseEagerFollowers()
		leadership.proposer.proposeBatch()
	}
	if replica.raft.GetCommitIndex() == replica.raft.GetLastIndex() {
		replica.host.hedger.removeLeader(leadership)
	}
	if replica.rejoin.advanceRejoin(); replica.leadership != nil {
		replica.requestTick()
		leadership.advanceMembership()
	}
	if replica.leadership != nil && leadership.isUrgent {
		leadership.isUrgent = false
		replica.raft.AnnounceCommit()
	}
	if leadership.sendAppends(); replica.leadership != nil {
		replica.startConfirmation()
	}
}

// sendHeartbeat sends a follower its held entries, and a heartbeat.
func (leadership *leadership) sendHeartbeat(to identity.ReplicaID) {
	if follower := leadership.findFollower(to); follower != nil {
		if follower.batch.IsHeld() {
			leadership.releaseAppends(follower, false)
		}
		leadership.replica.raft.SendHeartbeat(follower.Progress)
	}
}

func (leadership *leadership) handleFollowerEvent(id identity.ReplicaID, event liveness.Event) {
	replica := leadership.replica
	replica.requestTick()
	follower := leadership.findFollower(id)
	if follower == nil {
		leadership.transferIfIneligible()
		return
	}
	leadership.chooseNeighbors()
	leadership.rankSuccessors()
	switch event {
	case liveness.EventDown:
		replica.raft.ReportUnreachable(follower.Progress)
		leadership.makeAllFollowersEager()
	case liveness.EventUp, liveness.EventRestarted:
		replica.raft.ReportUnreachable(follower.Progress)
		follower.isVerified, follower.needsHeartbeat, follower.commitIndex = false, true, 0
		leadership.sendHeartbeat(id)
	}
}

// tickLeader sends heartbeats to followers that lag, and keeps ticking until none does.
func (leadership *leadership) tickLeader(now time.Duration) {
	replica := leadership.replica
	if leadership.proposer.isDueAtTick {
		replica.scheduleBatch(DueWithBatch)
	}
	lastIndex, commitIndex := replica.raft.GetLastIndex(), replica.raft.GetCommitIndex()
	for _, follower := range leadership.followers {
		isHealthy := follower.isVerified && follower.diskFlags == 0 && !follower.isLagging && !follower.needsHeartbeat
		hasSentEntries := isHealthy && follower.MatchIndex+1 == follower.NextIndex
		isCurrent := hasSentEntries && (follower.batch.IsHeld() || follower.commitIndex >= commitIndex && follower.MatchIndex == lastIndex)
		isLive := replica.isLive(follower.ID)
		if isLive {
			follower.liveTime = now
		}
		if isCurrent || !isLive {
			follower.progressTime = now
			continue
		}
		replica.requestTick()
		if now-follower.progressTime >= heartbeatDelay {
			// A heartbeat that only carries the commit index is not worth a packet.
			follower.progressTime, replica.isLazy = now, isHealthy && follower.MatchIndex == lastIndex
			leadership.sendHeartbeat(follower.ID)
			replica.isLazy = false
		}
	}
	if commitIndex == lastIndex || commitIndex > leadership.tickCommitIndex {
		leadership.commitTime = now
	}
	// A target drops the request while it may not lead.
	replica.raft.TransferLeadership(replica.raft.GetTransferTarget())
	if leadership.tickQuorum(now); replica.leadership == nil {
		return
	}
	if commitIndex < lastIndex {
		replica.requestTick()
	}
	replica.tickConfirmation(now)
	leadership.advanceMembership()
	leadership.transferIfIneligible()
	leadership.tickCommitIndex = commitIndex
}

// tickQuorum advances the timeout that ends a transfer or the term, while the shard makes no progress.
func (leadership *leadership) tickQuorum(now time.Duration) {
	replica := leadership.replica
	interval := max(replica.election.getStallAllowance(), replica.rejoin.getSlowVoterAllowance()) / quorumCheckTicks
	switch {
	case replica.raft.GetTransferTarget() != 0 || !leadership.hasQuorumOf(func(follower *follower) bool { return follower.liveTime == now }):
	case now-leadership.commitTime < heartbeatDelay && !leadership.confirmation.isOverdue(now, heartbeatDelay):
		return
	case leadership.hasQuorumOf(leadership.canVote):
		interval = max(interval, busyQuorumTickInterval)
		// A response may show that a later term has begun.
		for _, follower := range leadership.followers {
			follower.needsHeartbeat = true
		}
	}
	if now-leadership.quorumTickTime >= interval {
		leadership.quorumTickTime = now
		if leadership.quorumTickCount++; leadership.quorumTickCount%quorumCheckTicks == 0 {
			replica.raft.TransferLeadership(0)
			replica.election.successorTerm = 0
			replica.raft.CheckQuorum()
		}
		for _, follower := range leadership.followers {
			replica.raft.SendHeartbeat(follower.Progress)
		}
	}
	replica.observeRaft()
}

func (leadership *leadership) canVote(follower *follower) bool {
	return follower.isVerified && leadership.replica.isLive(follower.ID)
}

func (replica *Replica) isLive(id identity.ReplicaID) bool {
	return id == replica.id || replica.host.Liveness.IsLive(id.GetNode())
}

// ReportSnapshot tells a leader that the snapshot for the follower id has ended.
func (replica *Replica) ReportSnapshot(id identity.ReplicaID, isInstalled bool) {
	if follower := replica.leadership.findFollower(id); follower != nil {
		replica.raft.ReportSnapshot(follower.Progress, isInstalled)
		replica.markChanged()
	}
}

// GetReplicatedIndex returns the highest applied index that no live follower still needs.
func (replica *Replica) GetReplicatedIndex() uint64 {
	index := replica.state.AppliedIndex
	if replica.leadership != nil {
		for _, follower := range replica.leadership.followers {
			if follower.MatchIndex < index && replica.isLive(follower.ID) {
				index = follower.MatchIndex
			}
		}
	}
	return index
}

// reportApply answers the proposals that job has applied. Each listener may end the leadership.
func (replica *Replica) reportApply(job *applyJob) {
	if replica.leadership != nil {
		replica.leadership.reportLeaderState(job.hasRejoin)
	}
	for index := 0; index < len(job.outcome.Results) && replica.leadership != nil; index++ {
		replica.leadership.proposer.deliverResults(job.entries[index], job.outcome.Results[index])
	}
	if replica.leadership != nil {
		replica.leadership.proposer.resumeProposals()
	}
}

// reportLeaderState tells the listener about a new leadership and about unfinished work.
func (leadership *leadership) reportLeaderState(hasAppliedRejoin bool) {
	replica := leadership.replica
	state := replica.state
	if replica.needsMinVersion() {
		replica.markChanged()
		return
	}
	if state.AppliedTerm != leadership.term || (!leadership.isReady || hasAppliedRejoin) && replica.requestFirstTimestamp() {
		return
	}
	hasUnfinishedWork := len(state.Pending)+len(state.Prepared)+len(state.Receipts) > 0
	isReportable := !leadership.isReady || hasUnfinishedWork || leadership.hadUnfinishedWork
	leadership.isReady, leadership.hadUnfinishedWork = true, hasUnfinishedWork
	if isReportable {
		replica.host.Listener.OnLeaderState(replica)
	}
}
