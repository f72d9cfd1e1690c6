package rejoin

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// Action is an output of Step.
type Action interface{ isAction() }

// Send delivers Message to the replica To, which may be the sender, or to all peers if To is zero.
type Send struct {
	To      identity.ReplicaID
	Message Event
}

// ProposeRejoin makes the leader log an entry above View.HighestTimestamp. If Supersedes is set, the first
// such entry holds a Rejoin of Peer for Incarnation.
type ProposeRejoin struct {
	Peer        identity.ReplicaID
	Supersedes  bool
	Incarnation Incarnation
}

// ProposeRejoinOfAll makes the leader log a Rejoin of all replicas directly after View.LastEntry.
type ProposeRejoinOfAll struct {
	// Timestamp is not from the clock, which may not have been compared with its peers' yet.
	Timestamp hlc.Timestamp
}

// StartCampaign makes Raft a candidate in Term, without a PreVote.
type StartCampaign struct{ Term uint64 }

// AnswerVoteRequest lets Raft handle the request. Vote accompanies the response, once the Record is durable.
type AnswerVoteRequest struct{ Vote Vote }

// CountVotes gives Raft the votes of Voters in Term.
type CountVotes struct {
	Term   uint64
	Voters []identity.ReplicaID
}

// RequestNewTerm asks the leader of Term to hand over, which resets its record of acknowledgements.
type RequestNewTerm struct{ Term uint64 }

// ForgetLeader makes Raft forget View.Leader.
type ForgetLeader struct{}

// RecordLoss stores the Record, and durably notes that the replica has lost acknowledged entries.
type RecordLoss struct{}

// ClearLoss notes that the replica holds everything that it ever acknowledged.
type ClearLoss struct{}

// BecomeCurrent stores the Record, and starts the replica's part in elections.
type BecomeCurrent struct{ IsByWitness bool }

// ReportSuperseded reports that a peer has shown this intact disk to be an old copy.
type ReportSuperseded struct{}

func (Send) isAction()               {}
func (ProposeRejoin) isAction()      {}
func (ProposeRejoinOfAll) isAction() {}
func (StartCampaign) isAction()      {}
func (AnswerVoteRequest) isAction()  {}
func (CountVotes) isAction()         {}
func (RequestNewTerm) isAction()     {}
func (ForgetLeader) isAction()       {}
func (RecordLoss) isAction()         {}
func (ClearLoss) isAction()          {}
func (BecomeCurrent) isAction()      {}
func (ReportSuperseded) isAction()   {}
