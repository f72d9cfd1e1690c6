package rejoin

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// campaign is the recovery election that began this incarnation, if the replica is its candidate.
type campaign struct {
	term         uint64
	participants []Participant
	// votes excludes the candidate's. They are withheld from Raft until isWon.
	votes []Vote
	isWon bool
}

func comparePositions(left, right Position) int {
	return cmp.Or(cmp.Compare(left.Term, right.Term), cmp.Compare(left.Index, right.Index))
}

// MakeVoteRequest returns what accompanies Raft's request to voter. The host drops the request unless isValid.
func (machine *Machine) MakeVoteRequest(voter identity.ReplicaID, term uint64, lastEntry Position) (request VoteRequest, isValid bool) {
	request = VoteRequest{From: machine.id, Candidate: machine.incarnation, Term: term, LastEntry: lastEntry}
	if participant := findParticipant(machine.campaign.participants, voter); participant != nil && machine.campaign.term == term {
		request.Voter = participant.Incarnation
	}
	return request, machine.isCurrent || request.Voter != 0
}

// joinRecoveryElection makes the replica Unproven until it applies the winner's Rejoin. That keeps it from
// completing an older election that holds a lost vote. The new incarnation ends every other request.
func (machine *Machine) joinRecoveryElection(view *View, incarnation Incarnation) {
	machine.Restart(incarnation, view.AppliedRejoinTimestamp)
}

func (machine *Machine) handleNomination(view *View, nomination Nomination) []Action {
	self := findParticipant(nomination.Participants, machine.id)
	if self == nil || self.Incarnation != machine.incarnation || view.IsBehindRecovery ||
		view.Term > nomination.HighestTerm || view.Leader == machine.id || !isVoter(view.Voters, machine.id) {
		return nil
	}
	machine.joinRecoveryElection(view, nomination.NextIncarnation)
	machine.campaign = campaign{term: nomination.HighestTerm + 1, participants: nomination.Participants}
	return []Action{StartCampaign{machine.campaign.term}}
}

func (machine *Machine) handleVoteRequest(view *View, request VoteRequest) []Action {
	vote := Vote{From: machine.id, Candidate: request.Candidate, Term: request.Term}
	if request.Voter == 0 && machine.isCurrent {
		return []Action{AnswerVoteRequest{vote}}
	}
	// An old copy may have voted in its present term, and lost that vote.
	if request.Voter != machine.incarnation || request.Term <= view.Term || comparePositions(request.LastEntry, view.LastEntry) < 0 {
		return nil
	}
	machine.joinRecoveryElection(view, request.NextIncarnation)
	vote.Voter, vote.HasLostData = machine.incarnation, view.HasLostData
	return []Action{AnswerVoteRequest{vote}}
}

func (machine *Machine) handleVote(view *View, vote Vote) []Action {
	campaign := &machine.campaign
	switch {
	case vote.Candidate != machine.incarnation:
		return nil
	case vote.Voter == 0 && machine.isCurrent:
		return []Action{CountVotes{vote.Term, []identity.ReplicaID{vote.From}}}
	case vote.Voter == 0 || vote.Term != campaign.term || campaign.isWon,
		slices.ContainsFunc(campaign.votes, func(counted Vote) bool { return counted.From == vote.From }):
		return nil
	}
	campaign.votes = append(slices.Clip(campaign.votes), vote)
	// A voter can find a loss between its probe reply and its vote, and the configuration can change.
	voters, count := []Status{{ID: machine.id, HasLostData: view.HasLostData}}, CountVotes{Term: vote.Term}
	for _, counted := range campaign.votes {
		voters = append(voters, Status{ID: counted.From, HasLostData: counted.HasLostData})
		count.Voters = append(count.Voters, counted.From)
	}
	if campaign.isWon = canRecover(view.Voters, campaign.participants, voters); !campaign.isWon {
		return nil
	}
	return []Action{count}
}

// handleLeadershipStart admits the winner of a recovery election and the voters that it counted. A vote that
// arrives later admits no one: its voter may have followed this leader since, and lost those entries.
func (machine *Machine) handleLeadershipStart(view *View) []Action {
	machine.applicants = nil
	if machine.campaign.term != view.Term {
		return nil
	}
	index, timestamp := view.LastEntry.Index+1, max(view.HighestTimestamp+1, hlc.MinValidTimestamp)
	for _, vote := range machine.campaign.votes {
		machine.applicants = append(machine.applicants,
			applicant{id: vote.From, incarnation: vote.Voter, timestamp: timestamp, index: index, hasVoted: true, isWaiting: true})
	}
	proposal := ProposeRejoinOfAll{Timestamp: timestamp}
	machine.campaign, machine.admission = campaign{}, admission{term: view.Term, index: index, timestamp: timestamp}
	return append([]Action{proposal}, machine.admitApplicants(view)...)
}
