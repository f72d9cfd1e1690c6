package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/replica/raft"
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
		(len(indexes) == 0 || indexes[0] > replica.raft.GetCommitIndex())
}

func (replica *Replica) startRecoveryCampaign(term uint64) {
	replica.host.stats.RecoveryElections++
	replica.raft.ForceElection(term)
	replica.observeRaft()
}

func getLastPosition(voteRequest *raft.Message) rejoin.Position {
	return rejoin.Position{Term: voteRequest.LogTerm, Index: voteRequest.Index}
}

// addressVoteRequest adds the incarnations to message, and reports whether it may be sent.
func (replica *Replica) addressVoteRequest(message *raft.Message) bool {
	request, isValid := replica.rejoin.MakeVoteRequest(message.To, message.Term, getLastPosition(message))
	message.Incarnations = raft.Incarnations{Candidate: uint64(request.Candidate), Voter: uint64(request.Voter)}
	return isValid
}

func (replica *Replica) handleVoteRequest(message *Message) {
	incarnations := &message.Raft.Incarnations
	replica.rejoin.answer = rejoin.Vote{}
	replica.stepRejoin(rejoin.VoteRequest{
		From: message.From, Candidate: rejoin.Incarnation(incarnations.Candidate), Voter: rejoin.Incarnation(incarnations.Voter),
		Term: message.Raft.Term, LastEntry: getLastPosition(&message.Raft), NextIncarnation: replica.host.drawIncarnation(),
	})
	if replica.rejoin.answer.Candidate == 0 {
		return
	}
	if replica.rejoin.IsCurrent() {
		replica.observeCandidate(&message.Raft)
	}
	incarnations.Voter = uint64(replica.rejoin.answer.Voter) // The vote names the incarnation that it begins.
	replica.stepRaft(&message.Raft)
}

func (replica *Replica) handleVote(message *Message) {
	incarnations := &message.Raft.Incarnations
	replica.stepRejoin(rejoin.Vote{
		From: message.From, Candidate: rejoin.Incarnation(incarnations.Candidate), Voter: rejoin.Incarnation(incarnations.Voter),
		Term: message.Raft.Term, HasLostData: message.hasFlag(flagDataLoss),
	})
}

func (replica *Replica) countVotes(votes rejoin.CountVotes) {
	for _, voter := range votes.Voters {
		replica.raft.CountVote(voter, votes.Term)
	}
	replica.observeRaft()
}
