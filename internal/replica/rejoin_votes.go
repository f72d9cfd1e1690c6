package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// recoveryElectionTimeout is how long a recovery election has before one of its voters starts another.
const recoveryElectionTimeout = time.Second

// startRecoveryTimers follows this replica's vote in a recovery election.
func (driver *rejoinDriver) startRecoveryTimers() {
	replica := driver.replica
	now := replica.host.Loop.GetMonotonicTime()
	driver.probes.startTime = now
	replica.election.recoveryCount++
	driver.postponeRecovery()
	replica.election.cancelCampaign()
	replica.requestTick()
}

func (driver *rejoinDriver) postponeRecovery() {
	driver.recoveryStartTime, driver.nextRecoveryTime = driver.replica.host.Loop.GetMonotonicTime(), 0
	driver.extendRecovery()
}

func (driver *rejoinDriver) extendRecovery() {
	elector := &driver.replica.election
	timeout := elector.scaleElectionTimeout(recoveryElectionTimeout, elector.recoveryCount-1)
	driver.nextRecoveryTime = max(driver.nextRecoveryTime, driver.recoveryStartTime+timeout)
}

// canStartRecovery is false while an election has time left, or Raft would refuse to campaign.
func (driver *rejoinDriver) canStartRecovery() bool {
	replica := driver.replica
	indexes := replica.descriptorChangeIndexes
	isTimedOut := driver.nextRecoveryTime == 0 || replica.host.Loop.GetMonotonicTime() >= driver.nextRecoveryTime+driver.getSlowVoterAllowance()
	return isTimedOut && (len(indexes) == 0 || indexes[0] > replica.raft.GetCommitIndex())
}

func (driver *rejoinDriver) startRecoveryCampaign(term uint64) {
	replica := driver.replica
	replica.host.stats.RecoveryElections++
	replica.raft.ForceElection(term)
	replica.observeRaft()
}

func getLastPosition(voteRequest *raft.Message) rejoin.Position {
	return rejoin.Position{Term: voteRequest.LogTerm, Index: voteRequest.Index}
}

// addressVoteRequest adds the incarnations to message, and reports whether it may be sent.
func (driver *rejoinDriver) addressVoteRequest(message *raft.Message) bool {
	request, isValid := driver.MakeVoteRequest(message.To, message.Term, getLastPosition(message))
	message.Incarnations = raft.Incarnations{Candidate: uint64(request.Candidate), Voter: uint64(request.Voter)}
	return isValid
}

func (driver *rejoinDriver) handleVoteRequest(message *Message) {
	replica := driver.replica
	incarnations := &message.Raft.Incarnations
	driver.answer = rejoin.Vote{}
	driver.stepRejoin(rejoin.VoteRequest{
		From: message.From, Candidate: rejoin.Incarnation(incarnations.Candidate), Voter: rejoin.Incarnation(incarnations.Voter),
		Term: message.Raft.Term, LastEntry: getLastPosition(&message.Raft), NextIncarnation: replica.host.drawIncarnation(),
	})
	if driver.answer.Candidate == 0 {
		return
	}
	if driver.IsCurrent() {
		replica.election.observeCandidate(&message.Raft)
	}
	incarnations.Voter = uint64(driver.answer.Voter) // The vote names the incarnation that it begins.
	replica.stepRaft(&message.Raft)
}

func (driver *rejoinDriver) handleVote(message *Message) {
	incarnations := &message.Raft.Incarnations
	driver.stepRejoin(rejoin.Vote{
		From: message.From, Candidate: rejoin.Incarnation(incarnations.Candidate), Voter: rejoin.Incarnation(incarnations.Voter),
		Term: message.Raft.Term, HasLostData: message.hasFlag(flagDataLoss),
	})
}

func (driver *rejoinDriver) countVotes(votes rejoin.CountVotes) {
	for _, voter := range votes.Voters {
		driver.replica.raft.CountVote(voter, votes.Term)
	}
	driver.replica.observeRaft()
}
