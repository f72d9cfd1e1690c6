package replica

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// recoveryElectionTimeout is how long a recovery election has before another may start, and how
// long a forced one waits for the missing votes.
const recoveryElectionTimeout = 500 * time.Millisecond

// probeReply is a peer's status.
type probeReply struct {
	id                        identity.ReplicaID
	flags                     messageFlags
	term, lastIndex, lastTerm uint64
	rejoinTimestamp           hlc.Timestamp
	membership                *shardpb.Membership
}

// recoveryState is a replica's part in a recovery election, which it started or voted in.
type recoveryState struct {
	term      uint64
	candidate identity.ReplicaID
	// candidateBoot guards against a candidate that restarts from an old disk and reuses the term.
	candidateBoot identity.BootID
	hasWinner     bool
	// rejoinTimestamp is that of the winner's Rejoin.
	rejoinTimestamp hlc.Timestamp
	startTime       time.Duration
	// isForced lets the election end without some voters, and acceptsLoss with too few completeVoters.
	isForced, acceptsLoss bool
	// completeVoters have voted, and know of no loss of their own. If they are a quorum, one of them
	// took part in each commit.
	completeVoters []identity.ReplicaID
	// votes are withheld from Raft until there are enough.
	votes []*raftpb.Message
}

// makeProbeReply returns this replica's own status. It reports a storage error if isValid is false.
func (replica *Replica) makeProbeReply() (reply probeReply, isValid bool) {
	membership, err := replica.readMembership()
	if err != nil {
		replica.host.Listener.OnStorageError(replica, err)
		return probeReply{}, false
	}
	index, lastTerm := replica.getLastEntry()
	return probeReply{replica.id, replica.getStatusFlags(), replica.hardState.Term, index, lastTerm, replica.getRejoinTimestamp(), membership}, true
}

func (replica *Replica) findProbeReply(id identity.ReplicaID) *probeReply {
	for index, reply := range replica.verification.replies {
		if reply.id == id {
			return &replica.verification.replies[index]
		}
	}
	return nil
}

func (replica *Replica) handleProbeReply(message *Message) {
	verification := &replica.verification
	if verification.isVerified || message.Nonce != verification.nonce || replica.findProbeReply(message.From) != nil {
		return
	}
	reply := probeReply{message.From, message.flags, message.Term, message.Index, message.LogTerm, message.Timestamp, &shardpb.Membership{}}
	if err := reply.membership.UnmarshalVT(message.Payload); err != nil {
		replica.logger.Warn("ignoring a malformed probe reply", "node", message.From.GetNode(), "error", err)
		return
	}
	verification.replies = append(verification.replies, reply)
	if len(verification.replies) == len(replica.state.Descriptor.Replicas)-1 {
		replica.evaluateProbe()
	}
}

// handleErased ends the joint configuration early if its outgoing voter no longer exists. That
// proves the end to be committed, even if no other replica remembers the commit.
func (replica *Replica) handleErased(message *Message) {
	peer := replica.state.Descriptor.FindReplica(message.From.GetNode())
	if peer.GetReplicaID() == message.From && peer.Role == roleOutgoing && replica.earlyDescriptor == nil && replica.leadership == nil {
		replica.host.stats.EarlyConfigurations++
		replica.earlyDescriptor = &pb.ShardDescriptor{Replicas: listReplicasAfterJoint(replica.state.Descriptor)}
		replica.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
	if message.From == replica.leaderID {
		replica.forgetLeader()
	}
}

// getElectorate returns the descriptor whose voters decide an election.
func (replica *Replica) getElectorate() *pb.ShardDescriptor {
	return cmp.Or(replica.earlyDescriptor, replica.state.Descriptor)
}

// hasEveryVoter reports whether isMember holds for this replica's every fellow voter.
func (replica *Replica) hasEveryVoter(isMember func(identity.ReplicaID) bool) bool {
	for _, peer := range replica.getElectorate().Replicas {
		if peer.IsVoter() && !isMember(peer.GetReplicaID()) {
			return false
		}
	}
	return true
}

// evaluateProbe acts if the replies show that too few replicas are verified to admit the others.
func (replica *Replica) evaluateProbe() {
	verification, descriptor := &replica.verification, replica.getElectorate()
	own, isValid := replica.makeProbeReply()
	if !isValid {
		return
	}
	replies := append(slices.Clip(verification.replies), own)
	haveFlags := func(flags messageFlags) func(identity.ReplicaID) bool {
		return func(id identity.ReplicaID) bool {
			return slices.ContainsFunc(replies, func(reply probeReply) bool { return reply.id == id && reply.flags&flags == flags })
		}
	}
	if descriptor.HasQuorum(haveFlags(flagVerified)) || replica.verifyByWitness(replies) {
		return
	}
	now, host := replica.host.Loop.GetMonotonicTime(), replica.host
	acceptsLoss := now < host.recoveryDeadline
	isComplete := func(id identity.ReplicaID) bool { return haveFlags(0)(id) && !haveFlags(flagDataLoss)(id) }
	if !acceptsLoss && !descriptor.HasQuorum(isComplete) {
		return
	}
	isForced := acceptsLoss || (host.RecoveryTimeout > 0 && now-verification.startTime >= host.RecoveryTimeout)
	if !replica.hasEveryVoter(haveFlags(0)) && (!isForced || !descriptor.HasQuorum(haveFlags(0))) {
		return
	}
	var best *probeReply
	var highestTerm uint64
	for _, reply := range replies {
		if reply.flags&flagLeader != 0 {
			return
		}
		highestTerm = max(highestTerm, reply.term)
		if peer := descriptor.FindReplica(reply.id.GetNode()); peer.GetReplicaID() != reply.id || !peer.IsVoter() {
			continue
		}
		if best == nil {
			best = &reply
		} else if order := cmp.Or(cmp.Compare(reply.lastTerm, best.lastTerm), cmp.Compare(reply.lastIndex, best.lastIndex)); order > 0 ||
			(order == 0 && replica.isPreferred(reply.id, best.id)) {
			best = &reply
		}
	}
	request := Message{Kind: KindRecoveryRequest, Term: highestTerm}
	if isForced {
		request.flags = flagForced
	}
	if acceptsLoss {
		request.flags |= flagAcceptsLoss
	}
	replica.sendMessage(best.id, &request)
}

func (replica *Replica) isRecoveryTerm(term uint64) bool {
	recovery := &replica.verification.recovery
	return recovery.term == term && recovery.candidate == replica.id
}

// joinRecoveryElection makes the replica unverified until it applies the winner's Rejoin. That
// keeps it from completing an older election that holds a forgotten vote.
func (replica *Replica) joinRecoveryElection(candidate identity.ReplicaID, term uint64) {
	replica.restartRejoin()
	replica.election.recoveryCount++
	replica.verification.isIntact = false
	replica.verification.nextProbeTime = replica.host.Loop.GetMonotonicTime() + probeInterval
	replica.verification.recovery = recoveryState{term: term, candidate: candidate,
		candidateBoot: replica.host.Transport.GetBootID(candidate.GetNode()), startTime: replica.host.Loop.GetMonotonicTime()}
}

// startRecoveryElection campaigns for a term above the request's, the highest among the voters.
func (replica *Replica) startRecoveryElection(request *Message) {
	recovery, highestTerm := &replica.verification.recovery, request.Term
	isRecent := recovery.term != 0 &&
		replica.host.Loop.GetMonotonicTime()-recovery.startTime < replica.scaleElectionTimeout(2*recoveryElectionTimeout, replica.election.recoveryCount-1)
	if isRecent || replica.hardState.Term > highestTerm || replica.leadership != nil {
		return
	}
	// A higher term makes Raft a follower, which MsgTimeoutNow turns into a candidate without PreVote.
	self := new(uint64(replica.id))
	replica.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: self, Term: new(highestTerm + 1)})
	replica.runCampaignStep(func() { replica.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: self}) })
	if status := replica.raft.BasicStatus(); status.RaftState == raft.StateCandidate {
		replica.host.stats.RecoveryElections++
		replica.joinRecoveryElection(replica.id, status.GetTerm())
		recovery.isForced, recovery.acceptsLoss = request.hasFlag(flagForced), request.hasFlag(flagAcceptsLoss)
		if !replica.host.Listener.HasLostData(replica) {
			recovery.completeVoters = append(recovery.completeVoters, replica.id)
		}
	}
	replica.processReady()
}

func (replica *Replica) handleRecoveryVoteRequest(message *Message) {
	replica.processReady()
	// An old copy may have voted in its current term without remembering it.
	if replica.isClosed || message.Raft.GetTerm() <= replica.hardState.Term {
		return
	}
	replica.stepRaft(message.Raft)
	if replica.raft.BasicStatus().GetVote() == uint64(message.From) {
		replica.joinRecoveryElection(message.From, message.Raft.GetTerm())
	}
	replica.processReady()
}

func (replica *Replica) handleRecoveryVote(message *Message) {
	recovery := &replica.verification.recovery
	if message.Raft.GetReject() {
		// The voter's log is more recent. Even a forced recovery must not discard it.
		recovery.isForced = false
		return
	}
	if recovery.hasWinner {
		return // The voter may have followed this leader since, and forgotten it. It rejoins.
	}
	if !replica.hasRecoveryVote(message.From) {
		recovery.votes = append(recovery.votes, message.Raft)
		if !message.hasFlag(flagDataLoss) {
			recovery.completeVoters = append(recovery.completeVoters, message.From)
		}
	}
	if replica.hasEveryVoter(replica.hasRecoveryVote) && replica.hasRecoveryQuorum() {
		replica.releaseRecoveryVotes()
	}
}

// hasRecoveryQuorum reports whether the votes that count in this recovery election are a quorum.
func (replica *Replica) hasRecoveryQuorum() bool {
	recovery := &replica.verification.recovery
	return replica.getElectorate().HasQuorum(func(id identity.ReplicaID) bool {
		return slices.Contains(recovery.completeVoters, id) || recovery.acceptsLoss && replica.hasRecoveryVote(id)
	})
}

func (replica *Replica) hasRecoveryVote(id identity.ReplicaID) bool {
	return id == replica.id || slices.ContainsFunc(replica.verification.recovery.votes, func(vote *raftpb.Message) bool { return vote.GetFrom() == uint64(id) })
}

func (replica *Replica) tickRecoveryElection(now time.Duration) {
	recovery := &replica.verification.recovery
	if recovery.isForced && !recovery.hasWinner && now-recovery.startTime >= replica.scaleElectionTimeout(recoveryElectionTimeout, 0) &&
		replica.hasRecoveryQuorum() {
		replica.logger.Warn("recovering without all voters; writes that only the missing voters hold are lost", "term", recovery.term)
		recovery.isForced = false
		replica.releaseRecoveryVotes()
	}
}

func (replica *Replica) releaseRecoveryVotes() {
	for _, vote := range replica.verification.recovery.votes {
		replica.stepRaft(vote)
	}
}

// labelRecoveryVote adds the nonce of this attempt to a vote in a recovery election.
func (replica *Replica) labelRecoveryVote(vote *raftpb.Message) {
	if verification := &replica.verification; verification.recovery.term == vote.GetTerm() && uint64(verification.recovery.candidate) == vote.GetTo() {
		vote.Context = binary.LittleEndian.AppendUint64(nil, verification.nonce)
	}
}

// admitRecoveryVoters tells each voter of a won election, or only the one with id unless that is
// zero, that its vote was counted. Granting alone admits no one: a request can arrive long after its
// election, at an old disk that has forgotten its acknowledgements to the winner.
func (replica *Replica) admitRecoveryVoters(id identity.ReplicaID) {
	recovery := &replica.verification.recovery
	if replica.leadership == nil || !replica.isRecoveryTerm(replica.leadership.term) {
		return
	}
	if !recovery.hasWinner {
		recovery.hasWinner, recovery.rejoinTimestamp = true, replica.proposeRejoinOfAll()
	}
	for _, vote := range recovery.votes {
		if voter := identity.ReplicaID(vote.GetFrom()); len(vote.Context) == 8 && (id == 0 || id == voter) {
			replica.sendMessage(voter, &Message{Kind: KindAdmission, flags: flagRecovery, Nonce: binary.LittleEndian.Uint64(vote.Context),
				Term: recovery.term, Timestamp: recovery.rejoinTimestamp})
			replica.sendHeartbeat(voter)
		}
	}
}

// isRecoveryWinner reports whether leader, in term, has won with this replica's vote.
func (replica *Replica) isRecoveryWinner(leader identity.ReplicaID, term uint64) bool {
	recovery := &replica.verification.recovery
	return recovery.hasWinner && recovery.term == term && recovery.candidate == leader &&
		recovery.candidateBoot == replica.host.Transport.GetBootID(leader.GetNode())
}
