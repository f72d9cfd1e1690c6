package raft

import "github.com/wilvane/tidemark/internal/identity"

// ballot is a member's answer in the current campaign.
type ballot uint8

const (
	ballotPending ballot = iota
	ballotGranted
	ballotRejected
)

// ForgetLeader lets a follower vote. While it has a leader, it ignores the requests of later terms unless they are forced.
// A PreCandidate abandons its campaign.
func (node *Node) ForgetLeader() {
	if node.role == Follower || node.role == PreCandidate {
		node.becomeFollower(node.state.Term, 0)
	}
}

// CanCampaign reports whether the node is a voter that does not lead, and has applied every committed configuration.
func (node *Node) CanCampaign() bool {
	return node.role != Leader && node.isVoter() && !node.host.HasUnappliedConfiguration(node.state.CommitIndex)
}

// Campaign asks the voters whether they would elect this node, and starts an election once a quorum would.
// It does nothing unless CanCampaign.
func (node *Node) Campaign() {
	if !node.CanCampaign() {
		return
	}
	node.changeRole(PreCandidate, node.state.Term)
	node.recordBallot(node.FindProgress(node.id), ballotGranted)
	node.RepeatRequests()
}

// RepeatRequests asks the voters that have not answered the campaign, unless its term is not yet durable.
func (node *Node) RepeatRequests() {
	if self := node.FindProgress(node.id); self == nil || self.ballot != ballotGranted {
		return
	}
	request := Message{Type: Vote, Term: node.state.Term, Index: node.lastIndex, LogTerm: node.lastTerm}
	if node.role == PreCandidate {
		request.Type, request.Term = PreVote, node.state.Term+1
	}
	for index := range node.members {
		if member := &node.members[index]; member.Sets != Learner && member.ballot == ballotPending {
			request.To = member.ID
			node.send(request)
		}
	}
}

// ForceElection starts an election in term without a PreVote. Voters answer even if they have a leader.
// It does nothing unless CanCampaign, and term is above the node's.
func (node *Node) ForceElection(term uint64) {
	if term > node.state.Term && node.CanCampaign() {
		node.startElection(term, true)
	}
}

// startElection sends no request before the term is durable. A candidate could otherwise win it again after a crash.
func (node *Node) startElection(term uint64, isForced bool) {
	node.changeRole(Candidate, term)
	node.state.Vote = node.id
	node.storeState()
	for index := range node.members {
		// FinishSync counts the request to this node as its vote.
		if member := &node.members[index]; member.Sets != Learner {
			node.sendAfterSync(Message{Type: Vote, To: member.ID, Term: term, Index: node.lastIndex, LogTerm: node.lastTerm,
				IsForced: isForced})
		}
	}
}

// IsLogUpToDate reports whether a log that ends at index with term is at least as recent as this node's.
func (node *Node) IsLogUpToDate(index, term uint64) bool {
	return term > node.lastTerm || term == node.lastTerm && index >= node.lastIndex
}

// handleVoteRequest also runs on a learner, which may be a voter in a configuration that it has not applied yet.
func (node *Node) handleVoteRequest(request *Message) {
	isFree := request.Term > node.state.Term || node.state.Vote == request.From || node.state.Vote == 0 && node.leader == 0
	response := Message{Type: VoteResponse, To: request.From, Term: request.Term, Incarnations: request.Incarnations}
	if !isFree || !node.IsLogUpToDate(request.Index, request.LogTerm) {
		response.Term, response.IsRejected = node.state.Term, true
	}
	if request.Type == PreVote {
		response.Type = PreVoteResponse
		node.send(response)
		return
	}
	if !response.IsRejected && node.state.Vote == 0 {
		node.state.Vote, node.isStateChanged = request.From, true
	}
	node.sendAfterSync(response)
}

func (node *Node) handleVoteResponse(voter *Progress, response *Message) {
	switch {
	case response.Type == PreVoteResponse && node.role != PreCandidate, response.Type == VoteResponse && node.role != Candidate:
	case response.IsRejected:
		node.recordBallot(voter, ballotRejected)
	case node.role == Candidate || response.Term == node.state.Term+1:
		node.recordBallot(voter, ballotGranted)
	}
}

// CountVote counts a vote that voter has granted in term. A host that checks incarnations calls it in place of Step.
func (node *Node) CountVote(voter identity.ReplicaID, term uint64) {
	if member := node.FindProgress(voter); member != nil && node.role == Candidate && term == node.state.Term {
		node.recordBallot(member, ballotGranted)
	}
}

// recordBallot keeps a voter's first answer, and ends the campaign's phase if that decides it.
func (node *Node) recordBallot(voter *Progress, answer ballot) {
	if voter.ballot == ballotPending {
		voter.ballot = answer
	}
	isWon := node.hasQuorum(func(member *Progress) bool { return member.ballot == ballotGranted })
	switch {
	case !node.isVoter() || !node.hasQuorum(func(member *Progress) bool { return member.ballot != ballotRejected }):
		node.becomeFollower(node.state.Term, 0)
	case isWon && node.role == PreCandidate:
		node.startElection(node.state.Term+1, false)
	case isWon:
		node.becomeLeader()
	}
}
