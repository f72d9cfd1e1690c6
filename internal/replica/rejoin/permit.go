package rejoin

import (
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// MakePermit returns the permit for a shard whose replicas gave reports. It lists every replica that one of them
// knows, as missing unless it gave a report. A learner may have become a voter since their state.
func MakePermit(shardID identity.ShardID, reports map[identity.NodeID]*pb.ReplicaStatus) *pb.RecoveryPermit {
	replicas := map[uint64]*pb.RecoveryReplica{}
	for node, report := range reports {
		for _, member := range report.Route.GetShard().GetReplicas() {
			if member.GetNode() == node {
				replicas[member.Id] = &pb.RecoveryReplica{
					ReplicaId: member.Id, Incarnation: report.Incarnation, HasLostData: report.HasLostData,
				}
			} else if replicas[member.Id] == nil {
				replicas[member.Id] = &pb.RecoveryReplica{ReplicaId: member.Id}
			}
		}
	}
	permit := &pb.RecoveryPermit{ShardId: uint64(shardID)}
	for _, id := range slices.Sorted(maps.Keys(replicas)) {
		permit.Replicas = append(permit.Replicas, replicas[id])
	}
	return permit
}

// DecodeParticipants returns the replicas that permit lists.
func DecodeParticipants(permit *pb.RecoveryPermit) (participants []Participant) {
	for _, listed := range permit.Replicas {
		participants = append(participants,
			Participant{identity.ReplicaID(listed.ReplicaId), Incarnation(listed.Incarnation), listed.HasLostData})
	}
	return participants
}

// EncodeParticipants is the inverse of DecodeParticipants.
func EncodeParticipants(participants []Participant) *pb.RecoveryPermit {
	permit := &pb.RecoveryPermit{}
	for _, participant := range participants {
		permit.Replicas = append(permit.Replicas, &pb.RecoveryReplica{
			ReplicaId: uint64(participant.ID), Incarnation: uint64(participant.Incarnation), HasLostData: participant.IsLossAccepted,
		})
	}
	return permit
}
