// Package rejoin decides when a replica may vote, acknowledge entries and answer.
//
// A replica that starts from disk may be an old copy that has lost votes and acknowledgements. Each
// opened replica therefore has a random incarnation, and a request or reply counts only for the
// incarnation that it names. It becomes Current in one of three ways:
//
//   - Rejoin (admission.go): a leader commits an entry without it, and it applies that entry.
//   - Recovery election (election.go): all voters elect a leader, and it applies that leader's Rejoin.
//   - Witness (witness.go): it is intact within a quorum of intact replicas.
//
// It stops being Current when it sees that another copy of its disk has rejoined (copies.go).
//
// The package is a pure state machine, without I/O, clocks, randomness or a Raft implementation.
// docs/internals/architecture.md has the state diagram, and journal/rejoin.md the reasons for each rule.
package rejoin

import (
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// Incarnation identifies a replica from its start, or from its vote in a recovery election, until the
// next such event. It is random and never zero.
type Incarnation uint64

// State says what a replica may do.
type State uint8

const (
	// Unproven may have lost votes and acknowledgements. It votes only in a recovery election.
	Unproven State = iota
	// Intact has lost nothing, unless a copy of its disk has run elsewhere. It may do no more than Unproven.
	Intact
	// Admitted acknowledges entries.
	Admitted
	// Current also votes and answers.
	Current
)

func (state State) String() string {
	return [...]string{"Unproven", "Intact", "Admitted", "Current"}[state]
}

// Record is the durable part of a Machine. The host stores it atomically with Raft's term and vote.
type Record struct {
	// IsIntact is true from when the replica is Current until it votes in a recovery election or finds
	// entries missing. The host clears it at a start at which the witness does not match the log.
	IsIntact bool
	// RejoinTimestamp is that of the replica's last Rejoin that this disk applied while it was Current.
	RejoinTimestamp hlc.Timestamp
}

// Rejoins has the Rejoin commands of a log. A Rejoin supersedes all earlier copies of a replica's disk.
type Rejoins interface {
	// GetTimestamp returns the timestamp of the latest Rejoin of the replica id, or zero.
	GetTimestamp(id identity.ReplicaID) hlc.Timestamp
	// GetIncarnation returns the incarnation that asked for that Rejoin, or zero.
	GetIncarnation(id identity.ReplicaID) uint64
}

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// View is the host's state at one Step. The machine does not change it.
type View struct {
	// Voters is the configuration that decides an election.
	Voters *pb.ShardDescriptor
	// Generation is that of the applied descriptor.
	Generation uint64
	// LoggedDescriptor has the generation and the replicas as of LastEntry.
	LoggedDescriptor *pb.ShardDescriptor

	Term                      uint64
	LastEntry                 Position
	CommitIndex, AppliedIndex uint64
	// HighestTimestamp is the highest timestamp in the log.
	HighestTimestamp hlc.Timestamp
	LoggedRejoins    Rejoins
	// AppliedRejoinTimestamp is that of this replica's last applied Rejoin.
	AppliedRejoinTimestamp hlc.Timestamp

	// Leader is the replica that leads in Term, or zero if that is unknown.
	Leader identity.ReplicaID
	// HasLostData is true if the node has recorded a loss that may affect this replica.
	HasLostData bool
	// Excluded has the voters whose nodes were left in a predecessor of the cluster. They have acknowledged nothing in this one.
	Excluded []identity.ReplicaID
	// IsBehindRecovery is true if the log lacks entries that the cluster has inherited from its predecessor.
	IsBehindRecovery bool
	// IsPreferred is a total order of the replicas that all of them agree on.
	IsPreferred func(left, right identity.ReplicaID) bool
}

// Machine is one replica's part of the protocol. A copy is independent of the original, because no
// Step changes the elements of a slice. The zero value is Unproven, and must not be stepped.
type Machine struct {
	id          identity.ReplicaID
	incarnation Incarnation
	record      Record
	isCurrent   bool
	// witnessGeneration is the highest generation that existed when the witness made the replica Current.
	// Another copy of the disk may have served the shards that were split off up to it.
	witnessGeneration uint64

	// These are zero while the replica is Current.
	admission admission
	statuses  []Status
	campaign  campaign
	// leaderRejoin is this replica's latest Rejoin as of the last reply of a leader.
	leaderRejoin hlc.Timestamp
	// hasLeaderReply is false before the first such reply.
	hasLeaderReply bool

	// applicants is empty unless the replica leads.
	applicants []applicant
}

// Open returns the machine of a replica that starts with record. A recorded loss overrides it.
func Open(id identity.ReplicaID, incarnation Incarnation, record Record, isCoveredByLoss bool) Machine {
	if isCoveredByLoss {
		record.IsIntact = false
	}
	return Machine{id: id, incarnation: incarnation, record: record}
}

// OpenChild returns the machine of a shard that this replica has split off. view includes the split.
// A Rejoin makes a replica Current only after every split that an earlier incarnation can have applied,
// so a later split's child is new.
func (machine *Machine) OpenChild(view *View, incarnation Incarnation, isCoveredByLoss bool) Machine {
	child := Open(machine.id, incarnation, machine.GetRecord(view.AppliedRejoinTimestamp), isCoveredByLoss)
	child.isCurrent = child.record.IsIntact && machine.IsCurrentAfterSplit(view.Generation)
	return child
}

// IsCurrentAfterSplit reports whether the replica is Current for the spans that it splits off at generation.
func (machine *Machine) IsCurrentAfterSplit(generation uint64) bool {
	return machine.isCurrent && generation > machine.witnessGeneration
}

// ExcludeSplitsThrough keeps the children up to generation from starting as Current, because they may have run on this node already.
func (machine *Machine) ExcludeSplitsThrough(generation uint64) {
	machine.witnessGeneration = max(machine.witnessGeneration, generation)
}

// Step handles event, and returns the actions that the host must perform in order.
func (machine *Machine) Step(view *View, event Event) []Action {
	switch event := event.(type) {
	case ProbeTimer:
		return machine.handleProbeTimer(view)
	case Probe:
		return machine.handleProbe(view, event)
	case ProbeReply:
		return machine.handleProbeReply(view, event)
	case Admission:
		return machine.handleAdmission(view, event)
	case LogAdvanced:
		return append(machine.admitApplicants(view), machine.finishAdmission(view)...)
	case Nomination:
		return machine.handleNomination(view, event)
	case VoteRequest:
		return machine.handleVoteRequest(view, event)
	case Vote:
		return machine.handleVote(view, event)
	case LeadershipStarted:
		return machine.handleLeadershipStart(view)
	case LeadershipEnded:
		machine.applicants = nil
		return nil
	}
	panic(fmt.Sprintf("replica %d: unknown rejoin event %T", machine.id, event))
}

// GetState returns the replica's state.
func (machine *Machine) GetState() State {
	switch {
	case machine.isCurrent:
		return Current
	case machine.admission.index != 0:
		return Admitted
	case machine.record.IsIntact:
		return Intact
	}
	return Unproven
}

// IsCurrent reports whether the replica may vote and answer.
func (machine *Machine) IsCurrent() bool { return machine.isCurrent }

// IsIntact reports whether the replica is Intact, Current, or was admitted while Intact.
func (machine *Machine) IsIntact() bool { return machine.record.IsIntact }

// GetIncarnation returns the replica's incarnation.
func (machine *Machine) GetIncarnation() Incarnation { return machine.incarnation }

// GetRecord returns the state to store. A Rejoin that is applied before the replica is Current may
// belong to another copy of the disk.
func (machine *Machine) GetRecord(appliedRejoinTimestamp hlc.Timestamp) Record {
	record := machine.record
	if machine.isCurrent {
		record.RejoinTimestamp = max(record.RejoinTimestamp, appliedRejoinTimestamp)
	}
	return record
}

func (machine *Machine) becomeCurrent(witnessGeneration uint64) {
	*machine = Machine{
		id: machine.id, incarnation: machine.incarnation, record: Record{IsIntact: true, RejoinTimestamp: machine.record.RejoinTimestamp},
		isCurrent: true, witnessGeneration: witnessGeneration, applicants: machine.applicants,
	}
}

func isVoter(descriptor *pb.ShardDescriptor, id identity.ReplicaID) bool {
	member := descriptor.FindReplica(id.GetNode())
	return member.GetReplicaID() == id && member.IsVoter()
}
