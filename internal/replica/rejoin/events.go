package rejoin

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// Event is an input of Step. Those with a sender are messages, which may be lost, repeated, or delayed
// across restarts of either replica.
type Event interface{ isEvent() }

// ProbeTimer ends a round of probes and starts the next. The host repeats it until the replica is Current.
type ProbeTimer struct{}

// Probe asks for a ProbeReply, and asks a leader for an Admission.
type Probe struct {
	From        identity.ReplicaID
	Incarnation Incarnation
	Record      Record
	// AdmissionIndex is the index of the sender's admission, or zero.
	AdmissionIndex uint64
	IsLeader       bool
	// KnownRejoin is the timestamp that the sender expects its latest Rejoin in the leader's log to have.
	KnownRejoin hlc.Timestamp
}

// Status describes a replica to its peers.
type Status struct {
	ID                               identity.ReplicaID
	Incarnation                      Incarnation
	Record                           Record
	IsCurrent, IsLeader, HasLostData bool
	Term                             uint64
	LastEntry                        Position
	LoggedDescriptor                 *pb.ShardDescriptor
	LoggedRejoins                    Rejoins
	// Generation is that of the applied descriptor.
	Generation uint64
}

// ProbeReply answers a Probe of the incarnation Receiver.
type ProbeReply struct {
	Receiver Incarnation
	Status   Status
}

// Admission lets the incarnation Receiver accept entries from Term on. It is Current once it applies Index.
type Admission struct {
	From        identity.ReplicaID
	Receiver    Incarnation
	Term, Index uint64
	// HasLostEntries is set by the receiver's host if its log lacks an entry that the leader counts as acknowledged.
	HasLostEntries bool
	// Timestamp is at or above those of the receiver's Rejoins that the admission accounts for.
	Timestamp hlc.Timestamp
}

// LogAdvanced reports new entries, commits or applies. The host may omit it while the replica is Current
// and HasWaitingApplicants is false.
type LogAdvanced struct{}

// Participant is a voter's part in a recovery election.
type Participant struct {
	ID identity.ReplicaID
	// Incarnation is zero if a recovery has excluded the voter.
	Incarnation Incarnation
}

// Nomination asks the receiver to start a recovery election.
type Nomination struct {
	// HighestTerm is the highest term among Participants.
	HighestTerm  uint64
	Participants []Participant
	// NextIncarnation is drawn by the receiver's host.
	NextIncarnation Incarnation
}

// VoteRequest accompanies Raft's vote request.
type VoteRequest struct {
	From      identity.ReplicaID
	Candidate Incarnation
	// Voter is the only incarnation that may answer in a recovery election. It is zero in an ordinary one.
	Voter     Incarnation
	Term      uint64
	LastEntry Position
	// NextIncarnation is drawn by the receiver's host.
	NextIncarnation Incarnation
}

// Vote accompanies a vote that Raft has granted.
type Vote struct {
	From identity.ReplicaID
	// Candidate repeats the request's.
	Candidate Incarnation
	// Voter is the incarnation that began with this vote in a recovery election. It is zero in an ordinary one.
	Voter       Incarnation
	Term        uint64
	HasLostData bool
}

// LeadershipStarted reports that Raft has made the replica the leader, before any proposal.
type LeadershipStarted struct{}

// LeadershipEnded reports the end of the term as leader.
type LeadershipEnded struct{}

func (ProbeTimer) isEvent()        {}
func (Probe) isEvent()             {}
func (ProbeReply) isEvent()        {}
func (Admission) isEvent()         {}
func (LogAdvanced) isEvent()       {}
func (Nomination) isEvent()        {}
func (VoteRequest) isEvent()       {}
func (Vote) isEvent()              {}
func (LeadershipStarted) isEvent() {}
func (LeadershipEnded) isEvent()   {}
