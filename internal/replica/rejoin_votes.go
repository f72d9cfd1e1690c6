package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// recoveryElectionTimeout is how long a recovery election has before one of its voters starts another.
const recoveryElectionTimeout = time.Second

// startRecoveryTimers follows this replica's vote in a recovery election.
func (replica *Replica) startRecoveryTimers(wasCurrent bool) {
	now := replica.host.Loop.GetMonotonicTime()
	if wasCurrent {
		replica.rejoin.waitStartTime = now
	}
	replica.rejoin.nextProbeTime = now + probeInterval
	replica.election.recoveryCount++
	replica.postponeRecovery()
	replica.cancelCampaign()
	replica.requestTick()
}

func (replica *Replica) postponeRecovery() {
	timeout := replica.scaleElectionTimeout(recoveryElectionTimeout, replica.election.recoveryCount-1)
	replica.rejoin.nextRecoveryTime = replica.host.Loop.GetMonotonicTime() + timeout
}

// canStartRecovery is false while an election has time left, or Raft would refuse to campaign.
func (replica *Replica) canStartRecovery() bool {
	indexes := replica.descriptorChangeIndexes
	return replica.host.Loop.GetMonotonicTime() >= replica.rejoin.nextRecoveryTime &&
		(len(indexes) == 0 || indexes[0] > replica.hardState.Commit)
}

func (replica *Replica) startRecoveryCampaign(term uint64) {
	replica.host.stats.RecoveryElections++
	// A heartbeat from no one makes Raft a follower, which MsgTimeoutNow turns into a candidate without PreVote.
	replica.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(term - 1)})
	replica.runCampaignStep(func() {
		replica.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(replica.id))})
	})
	replica.processReady()
}

func getLastPosition(voteRequest *raftpb.Message) rejoin.Position {
	return rejoin.Position{Term: voteRequest.GetLogTerm(), Index: voteRequest.GetIndex()}
}

// addressVoteRequest adds the incarnations to message, and reports whether it may be sent.
func (replica *Replica) addressVoteRequest(message *Message) bool {
	voter := identity.ReplicaID(message.Raft.GetTo())
	request, isValid := replica.rejoin.MakeVoteRequest(voter, message.Raft.GetTerm(), getLastPosition(message.Raft))
	message.senderIncarnation, message.receiverIncarnation = request.Candidate, request.Voter
	return isValid
}

func (replica *Replica) handleVoteRequest(message *Message) {
	replica.processReady()
	replica.rejoin.answer = rejoin.Vote{}
	replica.stepRejoin(rejoin.VoteRequest{
		From: message.From, Candidate: message.senderIncarnation, Voter: message.receiverIncarnation,
		Term: message.Raft.GetTerm(), LastEntry: getLastPosition(message.Raft), NextIncarnation: replica.host.drawIncarnation(),
	})
	if replica.rejoin.answer.Candidate == 0 {
		return
	}
	if replica.rejoin.IsCurrent() {
		replica.observeCandidate(message)
	}
	replica.stepRaft(message.Raft)
	replica.processReady() // It labels the response before another request replaces the answer.
}

// labelVotes stores the answer's incarnations in Raft's vote, if responses has one, until the log is synced.
func (replica *Replica) labelVotes(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetType() == raftpb.MsgVoteResp {
			label := binary.LittleEndian.AppendUint64(nil, uint64(replica.rejoin.answer.Candidate))
			response.Context = binary.LittleEndian.AppendUint64(label, uint64(replica.rejoin.answer.Voter))
		}
	}
}

// addressVote moves the label of labelVotes to message.
func addressVote(message *Message) {
	label := message.Raft.Context
	message.Raft.Context = nil
	message.receiverIncarnation = rejoin.Incarnation(binary.LittleEndian.Uint64(label))
	message.senderIncarnation = rejoin.Incarnation(binary.LittleEndian.Uint64(label[8:]))
}

func (replica *Replica) handleVote(message *Message) {
	replica.processReady()
	replica.stepRejoin(rejoin.Vote{
		From: message.From, Candidate: message.receiverIncarnation, Voter: message.senderIncarnation,
		Term: message.Raft.GetTerm(), HasLostData: message.hasFlag(flagDataLoss),
	})
}

func (replica *Replica) countVotes(votes rejoin.CountVotes) {
	for _, voter := range votes.Voters {
		replica.stepRaft(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: new(uint64(voter)), Term: new(votes.Term)})
	}
}
