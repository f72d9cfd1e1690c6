package replica

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

const (
	// campaignStagger separates the first campaigns of a shard's voters after its leader fails.
	campaignStagger = 25 * time.Millisecond
	// campaignBackoff is the least time that a campaign gets to finish. It doubles with each attempt.
	campaignBackoff = 80 * time.Millisecond
	// maxElectionTimeout bounds that doubling, and the sync duration that a timeout allows for.
	maxElectionTimeout = 5 * time.Second
	// ineligibleAttemptCount is how many attempts a node that should not lead leaves to the others.
	ineligibleAttemptCount = 4
	// leaderQueryInterval bounds how often a follower asks whether its leader still leads.
	leaderQueryInterval = 200 * time.Millisecond
)

// electionState is a replica's state while it looks for a leader.
type electionState struct {
	timer env.Timer
	// attemptCount and recoveryCount count campaigns and recovery elections since the last leader.
	attemptCount, recoveryCount int
	// successor is the target of this replica's last leadership transfer, for successorTerm.
	successor     identity.ReplicaID
	successorTerm uint64
	nextQueryTime time.Duration
	// leaderChangeTime is when the replica started, or last had a leader.
	leaderChangeTime time.Duration
	// termStartTime is when the replica entered its term.
	termStartTime time.Duration
	// watchedLeader is the node that watchLeader watches, or zero.
	watchedLeader identity.NodeID
	// heldTransfer is a TimeoutNow that waits for a membership change to be applied.
	heldTransfer *Message
	// earlyPreVote is the best candidate's request that came while this replica followed a leader.
	earlyPreVote     *raft.Message
	earlyPreVoteTime time.Duration
	// hasYielded is set once a better candidate has appeared during this replica's first campaign.
	hasYielded bool
}

// handleLeaderChange brings the replica's role in line with Raft's.
func (replica *Replica) handleLeaderChange() {
	if replica.HasLeader() {
		replica.election.leaderChangeTime = replica.host.Loop.GetMonotonicTime()
	}
	replica.leaderID = replica.raft.GetLeader()
	replica.watchLeader(replica.leaderID.GetNode())
	isLeader := replica.raft.GetRole() == raft.Leader
	if replica.leadership != nil && (!isLeader || replica.leadership.term != replica.raft.GetTerm()) {
		replica.stopLeading()
	}
	if isLeader && replica.leadership == nil {
		replica.startLeading()
	}
	if replica.leaderID != 0 {
		replica.cancelCampaign()
		replica.election.attemptCount, replica.election.recoveryCount = 0, 0
		replica.repeatTimestampRequest()
		// A delayed message from a failed leader must not suppress the election.
		if !isLeader && !replica.host.Liveness.IsLive(replica.leaderID.GetNode()) {
			replica.scheduleCampaign(replica.getCampaignBackoff())
		}
	} else if replica.election.timer == nil {
		replica.scheduleCampaign(replica.getCampaignBackoff())
	}
	replica.host.Listener.OnRouteChanged(replica)
}

// watchLeader watches node in place of the previous one, unless it is zero. The descriptor may lack the
// leader, and the failure detector may not have seen its boot yet; either would hide its failure.
func (replica *Replica) watchLeader(node identity.NodeID) {
	if node != 0 {
		replica.host.Liveness.Watch(node)
	}
	if previous := replica.election.watchedLeader; previous != 0 {
		replica.host.Liveness.Unwatch(previous)
	}
	replica.election.watchedLeader = node
}

// scaleElectionTimeout lets an election finish on slow disks and starved nodes. It waits for up to
// four syncs and round trips in sequence, and the voters may be slower than this node.
func (replica *Replica) scaleElectionTimeout(timeout time.Duration, attemptCount int) time.Duration {
	stepDuration := max(replica.host.Log.EstimateSyncDuration(), replica.host.Liveness.GetRoundTrip(), replica.getStallAllowance())
	return min(timeout<<min(max(attemptCount, 0), 16), maxElectionTimeout) + 4*min(stepDuration, maxElectionTimeout)
}

// getStallAllowance returns what a timeout adds for one round trip. It is zero unless most nodes
// stall for so long that the failure detector's timeout grows.
func (replica *Replica) getStallAllowance() time.Duration {
	return replica.host.Liveness.GetTimeout() - liveness.Timeout
}

func (replica *Replica) getCampaignBackoff() time.Duration {
	backoff := replica.scaleElectionTimeout(campaignBackoff, replica.election.attemptCount)
	return backoff + time.Duration(replica.host.Random.Int64N(int64(backoff)))
}

// getCampaignStagger orders the voters that may lead, differently for each shard, so that they do
// not split the vote and a failed node's leaderships spread over its peers. A voter that lags or
// has just stalled comes last. The neighbors of oldLeader come first: the others may lack entries.
func (replica *Replica) getCampaignStagger(oldLeader identity.NodeID) (delay time.Duration) {
	neighbors := replica.findNeighbors(oldLeader)
	turn := replica.takeFailoverTurn(oldLeader, neighbors)
	getRank := func(node identity.NodeID) int {
		if index := slices.Index(neighbors[:], node); oldLeader != 0 && index >= 0 {
			return (index + turn) % len(neighbors)
		}
		return len(neighbors)
	}
	monitor := replica.host.Liveness
	isLast := replica.isLagging() || !monitor.IsStable(replica.host.Node)
	for _, peer := range replica.state.Descriptor.Replicas {
		if !peer.IsVoter() || peer.GetReplicaID() == replica.id || !monitor.CanLead(peer.GetNode()) {
			continue
		}
		isStable := monitor.IsStable(peer.GetNode())
		if isStable && isLast {
			delay += campaignStagger
		}
		order := getRank(peer.GetNode()) - getRank(replica.host.Node)
		isEarlier := order < 0 || order == 0 && replica.isPreferred(peer.GetReplicaID(), replica.id)
		if (isStable || isLast) && isEarlier {
			delay += campaignStagger
		}
	}
	return delay
}

// takeFailoverTurn counts the data shards that have lost oldLeader in this cycle and have the same
// neighbors. Both neighbors visit those shards in key order, so they agree on whose turn it is.
func (replica *Replica) takeFailoverTurn(oldLeader identity.NodeID, neighbors [2]identity.NodeID) int {
	host, key := replica.host, [3]identity.NodeID{oldLeader, neighbors[0], neighbors[1]}
	if oldLeader == 0 || replica.shardID == identity.DirectoryShardID {
		return 0
	}
	if host.failoverCounts == nil {
		host.failoverCounts = map[[3]identity.NodeID]int{}
		host.Loop.Defer(env.PhaseSend, func() { host.failoverCounts = nil })
	}
	host.failoverCounts[key]++
	return host.failoverCounts[key]
}

// isPreferred is a pseudo-random order of the shard's replicas that all of them agree on.
func (replica *Replica) isPreferred(left, right identity.ReplicaID) bool {
	computeRank := func(id identity.ReplicaID) uint64 {
		hash := (uint64(id) ^ uint64(replica.shardID)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
		return (hash ^ hash>>31) * 0x94d049bb133111eb
	}
	return computeRank(left) < computeRank(right)
}

func (replica *Replica) cancelCampaign() {
	if replica.election.timer != nil {
		replica.election.timer.Cancel()
		replica.election.timer = nil
	}
}

func (replica *Replica) scheduleCampaign(delay time.Duration) {
	replica.cancelCampaign()
	if replica.rejoin.IsCurrent() {
		replica.election.timer = replica.host.Loop.Schedule(delay, replica.startCampaign)
	}
}

func (replica *Replica) startCampaign() {
	replica.election.timer = nil
	hasLiveLeader := replica.leadership != nil || (replica.leaderID != 0 && replica.host.Liveness.IsLive(replica.leaderID.GetNode()))
	if replica.isClosed || hasLiveLeader || !replica.rejoin.IsCurrent() {
		return
	}
	isEligible := replica.host.Liveness.CanLead(replica.host.Node) || replica.election.attemptCount >= ineligibleAttemptCount ||
		!slices.ContainsFunc(replica.state.Descriptor.Replicas, func(peer *pb.ReplicaDescriptor) bool {
			return peer.IsVoter() && replica.host.Liveness.CanLead(peer.GetNode())
		})
	if isEligible && replica.state.Descriptor.FindReplica(replica.host.Node).IsVoter() {
		replica.host.stats.Campaigns++
		replica.raft.Campaign()
	} else {
		replica.raft.ForgetLeader()
	}
	replica.scheduleCampaign(replica.getCampaignBackoff())
	replica.election.attemptCount++
	replica.election.hasYielded = false
	replica.observeRaft()
}

// forgetLeader lets the replica vote, and schedules its own campaign.
func (replica *Replica) forgetLeader() {
	oldLeader := replica.leaderID.GetNode()
	replica.raft.ForgetLeader()
	replica.observeRaft()
	replica.scheduleCampaign(replica.getCampaignStagger(oldLeader))
	// Failure detectors differ by up to a heartbeat interval. An earlier candidate's request is
	// answered now, as if the network had delayed it. Answering two would split the vote.
	request := replica.getEarlyPreVote()
	replica.election.earlyPreVote = nil
	if request != nil && !replica.isClosed && replica.rejoin.IsCurrent() {
		replica.stepRaft(request)
	}
}

// getEarlyPreVote returns nil unless the request is recent.
func (replica *Replica) getEarlyPreVote() *raft.Message {
	if replica.host.Loop.GetMonotonicTime()-replica.election.earlyPreVoteTime >= 2*liveness.HeartbeatInterval {
		return nil
	}
	return replica.election.earlyPreVote
}

// isBetterCandidate compares the sender of request with the replica id, whose last entry is at index in term.
func (replica *Replica) isBetterCandidate(request *raft.Message, id identity.ReplicaID, index, term uint64) bool {
	order := cmp.Or(cmp.Compare(request.LogTerm, term), cmp.Compare(request.Index, index))
	return order > 0 || order == 0 && replica.isPreferred(request.From, id)
}

// HandlePeerEvent reacts to the failure detector's event about node, which may be this node.
func (replica *Replica) HandlePeerEvent(node identity.NodeID, event liveness.Event) {
	peer := replica.state.Descriptor.FindReplica(node)
	if peer == nil && node != replica.leaderID.GetNode() {
		return
	}
	hasFailed := event == liveness.EventDown || event == liveness.EventRestarted
	switch {
	case replica.isClosed:
	case replica.leadership != nil:
		replica.handleFollowerEvent(peer.GetReplicaID(), event)
	case hasFailed && node == replica.leaderID.GetNode():
		replica.forgetLeader()
	case event == liveness.EventUp && replica.leaderID == 0 && replica.election.attemptCount > 1:
		replica.election.attemptCount = 0
		replica.scheduleCampaign(replica.getCampaignStagger(0))
	}
}

// observeLeaderMessage reports whether Raft may step an append or a heartbeat.
func (replica *Replica) observeLeaderMessage(message *Message) (isAccepted bool) {
	replica.observeLeaderCommit(message.Raft.CommitIndex)
	replica.fence.recordLeaderFloor(message.Raft.Term, message.Floor)
	// A leader that can send but not receive would interrupt each election of its successor.
	if message.Raft.Term <= replica.raft.GetTerm() && replica.host.Liveness.IsOneWay(message.From.GetNode()) {
		return false
	}
	return message.Raft.Type != raft.Append || !replica.refusesEntries()
}

// observeCandidate runs before Raft steps a vote request.
func (replica *Replica) observeCandidate(message *Message) {
	isUpToDate := replica.raft.IsLogUpToDate(message.Raft.Index, message.Raft.LogTerm)
	switch {
	case replica.isClosed:
	case replica.leadership != nil:
		replica.sendHeartbeat(message.From)
	case replica.leaderID == message.From && message.Raft.Term > replica.raft.GetTerm():
		replica.raft.ForgetLeader()
	case replica.leaderID != 0:
		kept := replica.getEarlyPreVote()
		if message.Raft.Type == raft.PreVote && isUpToDate &&
			(kept == nil || !replica.isBetterCandidate(kept, message.From, message.Raft.Index, message.Raft.LogTerm)) {
			replica.election.earlyPreVote, replica.election.earlyPreVoteTime = new(message.Raft), replica.host.Loop.GetMonotonicTime()
		}
		replica.QueryLeader()
	case isUpToDate && message.Raft.Term > replica.raft.GetTerm():
		// Leave the candidate time to finish. Of two whose requests cross, one goes on, so that they do
		// not split the vote. Later campaigns do not yield, in case the other cannot win.
		replica.scheduleCampaign(replica.getCampaignBackoff())
		index, term := replica.raft.GetLastIndex(), replica.raft.GetLastTerm()
		if replica.election.attemptCount == 1 && replica.isBetterCandidate(&message.Raft, replica.id, index, term) {
			replica.election.hasYielded = true
		}
	case message.Raft.Type == raft.PreVote && replica.raft.GetRole() == raft.PreCandidate:
		// A candidate that this replica refuses may have been down or unverified during its campaign.
		// The request is repeated, as if the network had delayed it, because the next campaign may be far off.
		if !isUpToDate {
			replica.raft.RequestPreVote(message.From)
		}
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

func (replica *Replica) handleLeaderQuery(message *Message) {
	if replica.leadership != nil {
		replica.sendHeartbeat(message.From)
	} else {
		replica.sendMessage(message.From, &Message{Kind: KindNotLeader, Term: message.Term})
	}
}

func (replica *Replica) handleNotLeader(message *Message) {
	if message.From == replica.leaderID && message.Term == replica.raft.GetTerm() {
		replica.forgetLeader()
	}
}

func (replica *Replica) handleMissing(message *Message) {
	if message.From == replica.leaderID {
		replica.forgetLeader()
	} else if replica.leadership != nil || replica.isLongWithoutLeader() {
		replica.host.Listener.OnSnapshotNeeded(replica, message.From)
	}
}
