package rejoin

import (
	"iter"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// findStatus returns the status of the replica id, or nil.
func findStatus(statuses []Status, id identity.ReplicaID) *Status {
	for index := range statuses {
		if statuses[index].ID == id {
			return &statuses[index]
		}
	}
	return nil
}

func (machine *Machine) makeStatus(view *View) Status {
	return Status{
		ID: machine.id, Incarnation: machine.incarnation, Record: machine.GetRecord(view.AppliedRejoinTimestamp),
		IsCurrent: machine.isCurrent, IsLeader: view.Leader == machine.id, HasLostData: view.HasLostData,
		Term: view.Term, LastEntry: view.LastEntry, LoggedDescriptor: view.LoggedDescriptor, LoggedRejoins: view.LoggedRejoins,
		Generation: view.Generation,
	}
}

// ListAwaitedVoters yields the voters that have not replied since the last ProbeTimer. It yields none if a leader or a quorum
// of intact voters has, because only a recovery election needs them all.
func (machine *Machine) ListAwaitedVoters(voters *pb.ShardDescriptor) iter.Seq[identity.ReplicaID] {
	return func(yield func(identity.ReplicaID) bool) {
		if slices.ContainsFunc(machine.statuses, func(status Status) bool { return status.IsLeader }) ||
			voters.HasQuorum(func(id identity.ReplicaID) bool {
				status := findStatus(machine.statuses, id)
				return id == machine.id && machine.record.IsIntact || status != nil && status.Record.IsIntact
			}) {
			return
		}
		for _, member := range voters.Replicas {
			if id := member.GetReplicaID(); member.IsVoter() && id != machine.id && findStatus(machine.statuses, id) == nil && !yield(id) {
				return
			}
		}
	}
}

func (machine *Machine) handleProbeTimer(view *View) (actions []Action) {
	if machine.isCurrent {
		return nil
	}
	// The replica does not campaign, so nothing else would end its belief in a leader that has gone.
	leader := findStatus(machine.statuses, view.Leader)
	if view.Leader != 0 && view.Leader != machine.id && (leader == nil || !leader.IsLeader) {
		actions = append(actions, ForgetLeader{})
	}
	if actions = append(actions, machine.evaluateStatuses(view)...); machine.isCurrent {
		return actions
	}
	machine.statuses = nil
	knownRejoin := machine.leaderRejoin
	if !machine.hasLeaderReply {
		knownRejoin = view.LoggedRejoins.GetTimestamp(machine.id)
	}
	actions = append(actions, Send{Message: Probe{
		From: machine.id, Incarnation: machine.incarnation, Record: machine.record,
		AdmissionIndex: machine.admission.index, IsLeader: view.Leader == machine.id, KnownRejoin: knownRejoin,
	}})
	// The own term may come from a failed election, so only a leader shows that a later term has begun.
	if admission := machine.admission; admission.hasLostEntries && (view.Term <= admission.term || view.Leader == 0) {
		actions = append(actions, RequestNewTerm{admission.term})
	}
	return actions
}

func (machine *Machine) handleProbe(view *View, probe Probe) []Action {
	actions := []Action{Send{probe.From, ProbeReply{probe.Incarnation, machine.makeStatus(view)}}}
	switch {
	case view.Leader == machine.id:
		return append(actions, machine.addApplicant(view, probe)...)
	case view.Leader == probe.From && !probe.IsLeader:
		// A failure detector misses a restart if it never heard from the previous process.
		return append(actions, ForgetLeader{})
	}
	return actions
}

func (machine *Machine) handleProbeReply(view *View, reply ProbeReply) []Action {
	if machine.isCurrent || reply.Receiver != machine.incarnation || findStatus(machine.statuses, reply.Status.ID) != nil {
		return nil
	}
	machine.statuses = append(slices.Clip(machine.statuses), reply.Status)
	if reply.Status.IsLeader {
		machine.leaderRejoin, machine.hasLeaderReply = reply.Status.LoggedRejoins.GetTimestamp(machine.id), true
	}
	if len(machine.statuses) == len(view.Voters.Replicas)-1 {
		return machine.evaluateStatuses(view)
	}
	return nil
}

// evaluateStatuses acts if too few voters are Current to elect a leader that could admit this replica.
func (machine *Machine) evaluateStatuses(view *View) (actions []Action) {
	statuses := append(slices.Clip(machine.statuses), machine.makeStatus(view))
	if view.Voters.HasQuorum(func(id identity.ReplicaID) bool {
		status := findStatus(statuses, id)
		return status != nil && status.IsCurrent
	}) {
		return nil
	}
	isSelfIntact := isIntactAmong(statuses, machine.id)
	if machine.record.IsIntact && !isSelfIntact {
		actions = append(actions, ReportSuperseded{})
	}
	switch generation, hasQuorum := findIntactQuorum(view, statuses); {
	case !hasQuorum && isSelfIntact &&
		!view.LoggedDescriptor.HasQuorum(func(id identity.ReplicaID) bool { return findStatus(statuses, id) != nil }):
		// The replica replays a growth. An election would end its intact state, and leave a leader without a quorum.
	case !hasQuorum:
		return append(actions, machine.nominateCandidate(view, statuses)...)
	case isSelfIntact:
		machine.becomeCurrent(generation)
		return []Action{BecomeCurrent{IsByWitness: true}}
	}
	return actions
}
