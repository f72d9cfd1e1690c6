package rejoin

import (
	"encoding/binary"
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
// too, so that one of them took part in each commit.
func canRecover(voters *pb.ShardDescriptor, participants []Participant, present []Status) bool {
	for _, member := range voters.Replicas {
		participant, status := findParticipant(participants, member.GetReplicaID()), findStatus(present, member.GetReplicaID())
		if member.IsVoter() && (participant == nil || status == nil && participant.Incarnation != 0) {
			return false
		}
	}
	return voters.HasQuorum(func(id identity.ReplicaID) bool {
		status := findStatus(present, id)
		return status != nil && !status.HasLostData
	})
}

// EncodeParticipants returns the payload of a nomination.
func EncodeParticipants(participants []Participant) []byte {
	payload, _ := binary.Append(nil, binary.LittleEndian, participants) // Their size is fixed.
	return payload
}

// DecodeParticipants is the inverse of EncodeParticipants.
func DecodeParticipants(payload []byte) ([]Participant, error) {
	participantBytes := binary.Size(Participant{})
	participants := make([]Participant, (len(payload)+participantBytes-1)/participantBytes)
	_, err := binary.Decode(payload, binary.LittleEndian, participants)
	return participants, err
}

// nominateCandidate asks the voter with the most recent log to start a recovery election among statuses.
func (machine *Machine) nominateCandidate(view *View, statuses []Status) []Action {
	var nomination Nomination
	for _, status := range statuses {
		if status.IsLeader {
			return nil
		}
		nomination.HighestTerm = max(nomination.HighestTerm, status.Term)
	}
	var best *Status
	for _, member := range view.Voters.Replicas {
		participant, status := Participant{ID: member.GetReplicaID()}, findStatus(statuses, member.GetReplicaID())
		if !member.IsVoter() || status == nil && !slices.Contains(view.Excluded, participant.ID) {
			continue
		}
		if status != nil {
			participant.Incarnation = status.Incarnation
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
