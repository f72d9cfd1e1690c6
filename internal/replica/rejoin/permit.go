package rejoin

import (
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// MakePermit returns the permit for a shard whose replicas gave reports. It lists each of them, and as
// missing every other voter that one of them knows.
func MakePermit(shardID identity.ShardID, reports map[identity.NodeID]*pb.ReplicaStatus) *pb.RecoveryPermit {
	replicas := map[uint64]*pb.RecoveryReplica{}
	for node, report := range reports {
		for _, member := range report.Route.GetShard().GetReplicas() {
			if member.GetNode() == node {
				replicas[member.Id] = &pb.RecoveryReplica{ReplicaId: member.Id, Incarnation: report.Incarnation, HasLostData: report.HasLostData}
			} else if member.IsVoter() && replicas[member.Id] == nil {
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
