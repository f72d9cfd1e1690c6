package rejoin

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// admission is the Admission that this incarnation has accepted, or zero.
type admission struct {
	term, index uint64
	// hasLostEntries excludes term itself, whose leader counts entries that this replica no longer holds.
	hasLostEntries bool
	timestamp      hlc.Timestamp
}

// applicant is a leader's record of a follower's incarnation that has asked for an Admission.
type applicant struct {
	id          identity.ReplicaID
	incarnation Incarnation
	// timestamp is above every entry that existed when the incarnation's first probe arrived.
	timestamp hlc.Timestamp
	// index is that of the Admission. It is zero until the log reaches timestamp.
	index uint64
	// hasVoted is true if the incarnation began with a counted vote for this leadership, so it needs no commit.
	hasVoted  bool
	isWaiting bool
}

// AcceptsAppend reports whether Raft may handle an append or a heartbeat of term, or a response to one.
func (machine *Machine) AcceptsAppend(term uint64) bool {
	admission := &machine.admission
	return machine.isCurrent || admission.index != 0 && (term > admission.term || term == admission.term && !admission.hasLostEntries)
}

// AcceptsHeartbeatCommit reports whether a heartbeat may commit index without a comparison of the logs.
// Below the admission, the leader may rely on an acknowledgement that this replica has lost.
func (machine *Machine) AcceptsHeartbeatCommit(index uint64) bool {
	return index >= machine.admission.index
}

// HasWaitingApplicants reports whether the leader owes a follower an Admission.
func (machine *Machine) HasWaitingApplicants() bool {
	return slices.ContainsFunc(machine.applicants, func(peer applicant) bool { return peer.isWaiting })
}

func (machine *Machine) addApplicant(view *View, probe Probe) (actions []Action) {
	// An admission beyond this log came from the winner of a recovery election whose Rejoin was overwritten.
	if probe.AdmissionIndex != 0 && probe.AdmissionIndex <= view.LastEntry.Index ||
		view.Voters.FindReplica(probe.From.GetNode()).GetReplicaID() != probe.From {
		return nil
	}
	applicants := slices.Clone(machine.applicants)
	index := slices.IndexFunc(applicants, func(peer applicant) bool { return peer.id == probe.From })
	if index < 0 {
		index, applicants = len(applicants), append(applicants, applicant{})
	}
	if applicants[index].incarnation != probe.Incarnation {
		// An intact disk is not superseded: if the entry cannot commit, the shard depends on its witness.
		logged := FindRejoin(view.LoggedRejoins, probe.From)
		supersedes := (!probe.Record.IsIntact || probe.Record.RejoinTimestamp < logged.Timestamp) && logged.Incarnation != probe.Incarnation
		if supersedes && probe.KnownRejoin != logged.Timestamp {
			return nil // A delayed probe must not supersede a later incarnation.
		}
		applicants[index] = applicant{id: probe.From, incarnation: probe.Incarnation, timestamp: view.HighestTimestamp + 1}
		actions = append(actions, ProposeRejoin{probe.From, supersedes, probe.Incarnation})
	}
	applicants[index].isWaiting, machine.applicants = true, applicants
	return append(actions, machine.admitApplicants(view)...)
}

// admitApplicants admits the followers whose entries this leadership has committed.
func (machine *Machine) admitApplicants(view *View) (actions []Action) {
	machine.applicants = slices.Clone(machine.applicants)
	for index := range machine.applicants {
		peer := &machine.applicants[index]
		if peer.index == 0 && view.HighestTimestamp >= peer.timestamp {
			peer.index = view.LastEntry.Index
		}
		if peer.isWaiting && peer.index != 0 && (peer.hasVoted || view.CommitIndex >= peer.index) {
			peer.isWaiting = false
			message := Admission{From: machine.id, Receiver: peer.incarnation, Term: view.Term, Index: peer.index, Timestamp: peer.timestamp}
			actions = append(actions, Send{peer.id, message})
		}
	}
	return actions
}

func (machine *Machine) handleAdmission(view *View, message Admission) (actions []Action) {
	isOutdated := machine.admission.index != 0 && (message.Term <= machine.admission.term || message.Term < view.Term)
	// A snapshot can bring another copy's Rejoin before the admission arrives.
	isSuperseded := view.AppliedRejoinTimestamp > message.Timestamp && FindRejoin(view.LoggedRejoins, machine.id).Incarnation != machine.incarnation
	if machine.isCurrent || message.Receiver != machine.incarnation || isOutdated || isSuperseded {
		return nil
	}
	machine.admission = admission{message.Term, message.Index, message.HasLostEntries, message.Timestamp}
	if message.HasLostEntries {
		machine.record.IsIntact = false
		actions = []Action{RecordLoss{}, RequestNewTerm{message.Term}}
	}
	return append(actions, machine.finishAdmission(view)...)
}

// finishAdmission makes the replica Current if it has applied the index of its admission.
func (machine *Machine) finishAdmission(view *View) []Action {
	if admission := machine.admission; admission.index == 0 || view.AppliedIndex < admission.index {
		return nil
	}
	// A Current learner becomes a voter, which a power loss must not leave counted as having lost data.
	if view.HasLostData && !isVoter(view.Voters, machine.id) {
		return []Action{ClearLoss{}}
	}
	machine.becomeCurrent(0)
	return []Action{ClearLoss{}, BecomeCurrent{}}
}
