package replica

import (
	"cmp"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/replica/election"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

const (
	// unrankedRank follows the ranks that a leader assigns. ineligibleRank is added on a node that should not lead.
	unrankedRank, ineligibleRank = 4, 5
	// leaderQueryInterval bounds how often a follower asks whether its leader still leads.
	leaderQueryInterval = 200 * time.Millisecond
)

// elector watches a replica's leader, and campaigns when it has none.
type elector struct {
	replica  *Replica
	timer    env.Timer
	schedule election.Schedule
	// rank is the replica's in the order of succession of its last leader.
	rank int
	// recoveryCount counts the recovery elections since the last leader.
	recoveryCount int
	// successor is the target of this replica's last leadership transfer, for successorTerm.
	successor     identity.ReplicaID
	successorTerm uint64
	nextQueryTime time.Duration
	// leaderChangeTime is when the replica started, or last had a leader.
	leaderChangeTime time.Duration
	// watchedLeader is the node that watchLeader watches, or zero.
	watchedLeader identity.NodeID
}

// handleLeaderChange brings the replica's role in line with Raft's.
func (replica *Replica) handleLeaderChange() {
	if replica.HasLeader() {
		replica.election.leaderChangeTime = replica.host.Loop.GetMonotonicTime()
	}
	replica.leaderID, replica.isLazy = replica.raft.GetLeader(), false
	replica.election.watchLeader(replica.leaderID.GetNode())
	isLeader := replica.raft.GetRole() == raft.Leader
	if replica.leadership != nil && (!isLeader || replica.leadership.term != replica.raft.GetTerm()) {
		replica.stopLeading()
	}
	if isLeader && replica.leadership == nil {
		replica.startLeading()
	}
	if replica.leaderID != 0 {
		replica.election.cancelCampaign()
		replica.election.schedule.Stop()
		replica.election.recoveryCount = 0
		replica.reads.repeatTimestampRequest()
	} else if replica.raft.GetRole() == raft.Candidate {
		replica.election.schedule.Yield(0, replica.raft.GetTerm(), true, replica.host.Loop.GetMonotonicTime())
	}
	// A delayed message from a failed leader must not suppress the election.
	if !replica.election.hasLiveLeader() && replica.election.timer == nil {
		replica.election.scheduleCampaign(replica.election.getCampaignDelay())
	}
	replica.host.Listener.OnRouteChanged(replica)
}

// watchLeader watches node in place of the previous one, unless it is zero. The descriptor may lack the
// leader, and the failure detector may not have seen its boot yet; either would hide its failure.
func (elector *elector) watchLeader(node identity.NodeID) {
	if node != 0 {
		elector.replica.host.Liveness.Watch(node)
	}
	if previous := elector.watchedLeader; previous != 0 {
		elector.replica.host.Liveness.Unwatch(previous)
	}
	elector.watchedLeader = node
}

// scaleElectionTimeout is for the elections without a PreVote, which interrupt a leader or another election.
// It also allows for the recent stalls of most nodes.
func (elector *elector) scaleElectionTimeout(timeout time.Duration, failureCount int) time.Duration {
	latency := max(elector.replica.host.Log.EstimateSyncDuration(), elector.replica.host.Liveness.GetRoundTrip(),
		elector.getStallAllowance())
	return election.ScaleTimeout(timeout, failureCount, latency)
}

// getStallAllowance returns what a timeout adds for one round trip. It is zero unless most nodes
// stall for so long that the failure detector's timeout grows.
func (elector *elector) getStallAllowance() time.Duration {
	return elector.replica.host.Liveness.GetTimeout() - liveness.Timeout
}

// getCampaignDelay puts a replica that should not lead last. It still campaigns: it may have the only complete log.
func (elector *elector) getCampaignDelay() time.Duration {
	replica := elector.replica
	rank := elector.rank
	if replica.lag.isLagging() || !replica.host.Liveness.ShouldLead(replica.host.Node) {
		rank += ineligibleRank
	}
	return election.ComputeDelay(rank, replica.host.Liveness.GetRoundTrip())
}

func (elector *elector) hasLiveLeader() bool {
	replica := elector.replica
	return replica.leaderID != 0 && replica.isLive(replica.leaderID) && !replica.host.Liveness.IsDelayed(replica.leaderID.GetNode())
}

func (replica *Replica) isPreferred(left, right identity.ReplicaID) bool {
	return election.IsPreferred(replica.shardID, left, right)
}

func (elector *elector) cancelCampaign() {
	if elector.timer != nil {
		elector.timer.Cancel()
		elector.timer = nil
	}
}

func (elector *elector) scheduleCampaign(delay time.Duration) {
	replica := elector.replica
	elector.cancelCampaign()
	if replica.rejoin.IsCurrent() {
		elector.schedule.Start(replica.host.Loop.GetMonotonicTime())
		elector.timer = replica.host.Loop.Schedule(delay, elector.handleCampaignTimer)
	}
}

func (elector *elector) handleCampaignTimer() {
	replica := elector.replica
	if elector.timer = nil; replica.isClosed || elector.hasLiveLeader() || !replica.rejoin.IsCurrent() {
		return
	}
	host, schedule := replica.host, &elector.schedule
	action, delay := schedule.HandleTimer(election.View{
		Now: host.Loop.GetMonotonicTime(), RoundTrip: host.Liveness.GetRoundTrip(), SyncDuration: host.Log.EstimateSyncDuration(),
		FailedTermCount: int(replica.raft.GetTerm()-replica.getCommitTerm()) - 1, IsCampaigning: replica.raft.GetRole() != raft.Follower,
		IsCandidateLive: replica.isLive(schedule.GetCandidate()), Jitter: host.Random.Float64(),
	})
	elector.timer = host.Loop.Schedule(delay, elector.handleCampaignTimer)
	switch action {
	case election.Wait:
	case election.RepeatRequests:
		replica.raft.RepeatRequests()
	case election.Campaign:
		// On the smaller side of a partition, every replica would otherwise campaign at each timer.
		if replica.raft.ForgetLeader(); replica.raft.CanCampaign() && replica.getVoterConfiguration().HasQuorum(replica.isLive) {
			host.stats.Campaigns++
			replica.raft.Campaign()
		}
		replica.observeRaft()
	}
}

// forgetLeader lets the replica vote, and schedules its own campaign.
func (elector *elector) forgetLeader() {
	elector.scheduleCampaign(elector.getCampaignDelay())
	elector.replica.raft.ForgetLeader()
	elector.replica.observeRaft()
}

// isBetterCandidate compares the sender of request with this replica.
func (elector *elector) isBetterCandidate(request *raft.Message) bool {
	replica := elector.replica
	order := cmp.Or(cmp.Compare(request.LogTerm, replica.raft.GetLastTerm()), cmp.Compare(request.Index, replica.raft.GetLastIndex()))
	return order > 0 || order == 0 && replica.isPreferred(request.From, replica.id)
}

// HandlePeerEvent reacts to the failure detector's event about node, which may be this node.
func (replica *Replica) HandlePeerEvent(node identity.NodeID, event liveness.Event) {
	peer := replica.state.Descriptor.FindReplica(node)
	if peer == nil && node != replica.leaderID.GetNode() {
		return
	}
	hasFailed := event == liveness.EventDown || event == liveness.EventRestarted || event == liveness.EventDelayed
	switch {
	case replica.isClosed:
	case replica.leadership != nil:
		replica.leadership.handleFollowerEvent(peer.GetReplicaID(), event)
	case hasFailed && node == replica.leaderID.GetNode():
		replica.election.forgetLeader()
	}
}

// observeLeaderMessage reports whether Raft may step an append or a heartbeat.
func (replica *Replica) observeLeaderMessage(message *Message) (isAccepted bool) {
	if err := replica.findRollback(&message.Raft); err != nil {
		replica.host.Listener.OnStorageError(replica, err)
		return false
	}
	replica.election.rank = message.rank
	replica.reads.contact = leaderContact{hasMessage: true, messageTime: replica.host.Loop.GetCycleTime()}
	replica.lag.observeLeaderCommit(message.Raft.CommitIndex)
	replica.fence.recordLeaderFloor(message.Raft.Term, message.Floor)
	// A leader that can send but not receive, or whose messages are queued, would interrupt each election of its successor.
	monitor, node := replica.host.Liveness, message.From.GetNode()
	if message.Raft.Term <= replica.raft.GetTerm() && (monitor.IsOneWay(node) || monitor.IsDelayed(node)) {
		return false
	}
	return message.Raft.Type != raft.Append || !replica.lag.refusesEntries()
}

// observeCandidate runs before Raft steps a PreVote or a vote request.
func (elector *elector) observeCandidate(request *raft.Message) {
	replica := elector.replica
	term, isVote := replica.raft.GetTerm(), request.Type == raft.Vote
	switch {
	case replica.leadership != nil:
		replica.leadership.sendHeartbeat(request.From)
	case replica.leaderID == request.From && request.Term > term:
		replica.raft.ForgetLeader()
	case replica.leaderID != 0:
		replica.QueryLeader()
	}
	if replica.raft.GetLeader() != 0 && !request.IsForced {
		return
	}
	// Of two candidates whose PreVotes cross, the worse yields, so that they do not split the vote.
	isUpToDate := replica.raft.IsLogUpToDate(request.Index, request.LogTerm)
	canWin := request.Term > term && isUpToDate && (replica.raft.GetRole() != raft.PreCandidate || elector.isBetterCandidate(request))
	now := replica.host.Loop.GetMonotonicTime()
	// A candidate with an older log gets no time: it can win every PreVote through a voter whose disk is too slow to vote.
	yieldsToVote := isVote && request.Term >= term && isUpToDate
	if (canWin || yieldsToVote) && elector.schedule.Yield(request.From, request.Term, isVote, now) {
		replica.raft.ForgetLeader()
	}
}

// QueryLeader checks that the replica's leader still leads, and that the shard still has this
// replica. An idle follower would notice neither.
func (replica *Replica) QueryLeader() {
	now := replica.host.Loop.GetMonotonicTime()
	if replica.leadership != nil || now < replica.election.nextQueryTime {
		return
	}
	replica.election.nextQueryTime = now + leaderQueryInterval
	message := Message{Kind: KindLeaderQuery, Term: replica.raft.GetTerm()}
	if replica.leaderID == 0 {
		replica.broadcastMessage(message)
	} else {
		replica.sendMessage(replica.leaderID, &message)
	}
}

func (elector *elector) handleLeaderQuery(message *Message) {
	replica := elector.replica
	if replica.leadership != nil {
		replica.leadership.sendHeartbeat(message.From)
	} else {
		replica.sendMessage(message.From, &Message{Kind: KindNotLeader, Term: message.Term})
	}
}

func (elector *elector) handleNotLeader(message *Message) {
	if message.From == elector.replica.leaderID && message.Term == elector.replica.raft.GetTerm() {
		elector.forgetLeader()
	}
}

func (replica *Replica) handleMissing(message *Message) {
	if follower := replica.leadership.findFollower(message.From); follower != nil {
		follower.isMissing = true
	}
	if message.From == replica.leaderID {
		replica.election.forgetLeader()
	} else if replica.leadership != nil || replica.election.isLongWithoutLeader() {
		replica.host.Listener.OnSnapshotNeeded(replica, message.From)
	}
}
