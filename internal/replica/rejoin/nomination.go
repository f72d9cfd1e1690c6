package rejoin

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// findParticipant returns the participant with id, or nil.
func findParticipant(participants []Participant, id identity.ReplicaID) *Participant {
	for index := range participants {
		if participants[index].ID == id {
			return &participants[index]
		}
	}
	return nil
}

// canRecover reports whether the replicas in present may decide a recovery election. They must be a quorum,
// and include every voter that participants does not exclude. Those that know of no loss must be a quorum
// too, so that one of them took part in each commit, unless an operator has accepted every loss.
func canRecover(voters *pb.ShardDescriptor, participants []Participant, present []Status) bool {
	isEveryLossAccepted := true
	for _, member := range voters.Replicas {
		participant, status := findParticipant(participants, member.GetReplicaID()), findStatus(present, member.GetReplicaID())
		switch {
		case !member.IsVoter():
		case participant == nil, status == nil && participant.Incarnation != 0:
			return false
		case status != nil && status.HasLostData && !participant.IsLossAccepted:
			isEveryLossAccepted = false
		}
	}
	return voters.HasQuorum(func(id identity.ReplicaID) bool {
		status := findStatus(present, id)
		return status != nil && (isEveryLossAccepted || !status.HasLostData)
	})
}

func (machine *Machine) handlePermit(permit Permit) {
	self := findParticipant(permit.Participants, machine.id)
	if !machine.isCurrent && self != nil && self.Incarnation == machine.incarnation {
		machine.permit = permit.Participants
	}
}

// isPermitted reports whether every voter is excluded by the permit, or has replied with the listed incarnation.
// The latter must be a quorum by themselves: the operator has not checked the disk of a voter that returns.
func (machine *Machine) isPermitted(view *View, statuses []Status) bool {
	voters := view.Voters
	isAsListed := func(id identity.ReplicaID) bool {
		listed, status := findParticipant(machine.permit, id), findStatus(statuses, id)
		return listed != nil && status != nil && status.Incarnation == listed.Incarnation
	}
	// A replica that joined after all of these voters may be a voter with commits that they lack. It must reply, and they
	// first catch up with a later configuration that it has applied, or whose successor it has logged.
	isAhead := func(status Status) bool {
		return status.Generation > view.Generation || !isVoter(voters, status.ID) && isVoter(status.LoggedDescriptor, status.ID) &&
			status.LoggedDescriptor.Generation > view.Generation+1
	}
	if slices.ContainsFunc(statuses, isAhead) || slices.ContainsFunc(machine.permit, func(listed Participant) bool {
		hasLeft := listed.ID.GetSequence() < voters.NextReplicaSequence && voters.FindReplica(listed.ID.GetNode()).GetReplicaID() != listed.ID
		return listed.Incarnation != 0 && !hasLeft && !isAsListed(listed.ID) &&
			!slices.ContainsFunc(voters.Replicas, func(member *pb.ReplicaDescriptor) bool { return member.IsVoter() && member.GetReplicaID() >= listed.ID })
	}) {
		return false
	}
	return voters.HasQuorum(isAsListed) && !slices.ContainsFunc(voters.Replicas, func(member *pb.ReplicaDescriptor) bool {
		listed := findParticipant(machine.permit, member.GetReplicaID())
		return member.IsVoter() && (listed == nil || listed.Incarnation != 0 && !isAsListed(listed.ID))
	})
}

// nominateCandidate asks the voter with the most recent log to start a recovery election among statuses.
// A voter that the permit excludes takes part if it has returned.
func (machine *Machine) nominateCandidate(view *View, statuses []Status) []Action {
	var nomination Nomination
	for _, status := range statuses {
		if status.IsLeader {
			return nil
		}
		nomination.HighestTerm = max(nomination.HighestTerm, status.Term)
	}
	var best *Status
	isPermitted := machine.isPermitted(view, statuses)
	for _, member := range view.Voters.Replicas {
		participant, status := Participant{ID: member.GetReplicaID()}, findStatus(statuses, member.GetReplicaID())
		if !member.IsVoter() || status == nil && !isPermitted && !slices.Contains(view.Excluded, participant.ID) {
			continue
		}
		if status != nil {
			participant.Incarnation = status.Incarnation
			participant.IsLossAccepted = isPermitted && findParticipant(machine.permit, status.ID).IsLossAccepted
			if best == nil || isBetterCandidate(view, status, best) {
				best = status
			}
		}
		nomination.Participants = append(nomination.Participants, participant)
	}
	if !canRecover(view.Voters, nomination.Participants, statuses) {
		return nil
	}
	return []Action{Send{best.ID, nomination}}
}

func isBetterCandidate(view *View, left, right *Status) bool {
	order := comparePositions(left.LastEntry, right.LastEntry)
	return order > 0 || order == 0 && view.IsPreferred(left.ID, right.ID)
}
