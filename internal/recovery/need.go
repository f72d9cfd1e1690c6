package recovery

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// ShardView is what the nodes that answer say about one shard.
type ShardView struct {
	Descriptor *pb.ShardDescriptor
	// Replicas has an element for each node that answers. It is nil if the node has no running replica of the shard.
	Replicas map[identity.NodeID]*pb.ReplicaStatus
	// DataLossNodeIDs have recorded a loss that affects the shard.
	DataLossNodeIDs []uint32
	// Plan has founded the cluster, unless it is nil.
	Plan *Plan
}

// NeedsRecovery reports whether a shard without a leader cannot elect one among the nodes that answer, although they are a quorum.
func (view ShardView) NeedsRecovery() bool {
	descriptor := view.Descriptor
	isReachable := func(id identity.ReplicaID) bool { _, isFound := view.Replicas[id.GetNode()]; return isFound }
	isRunning := func(id identity.ReplicaID) bool { return view.Replicas[id.GetNode()] != nil }
	isVerified := func(id identity.ReplicaID) bool { return view.Replicas[id.GetNode()].GetIsVerified() }
	hasVoter := func(predicate func(identity.ReplicaID, *pb.ReplicaStatus) bool) bool {
		return slices.ContainsFunc(descriptor.GetReplicas(), func(member *pb.ReplicaDescriptor) bool {
			return member.IsVoter() && !view.Plan.IsExcluded(member.GetNode()) && predicate(member.GetReplicaID(), view.Replicas[member.GetNode()])
		})
	}
	hasReplica := func(predicate func(*pb.ReplicaStatus) bool) bool {
		return hasVoter(func(_ identity.ReplicaID, replica *pb.ReplicaStatus) bool {
			return replica != nil && predicate(replica)
		})
	}
	hasNoLoss := func(id identity.ReplicaID) bool {
		return isReachable(id) && !slices.Contains(view.DataLossNodeIDs, uint32(id.GetNode()))
	}
	switch {
	case !descriptor.HasQuorum(isReachable), descriptor.HasQuorum(isVerified), !hasReplica(func(*pb.ReplicaStatus) bool { return true }):
		return false
	case hasVoter(func(id identity.ReplicaID, _ *pb.ReplicaStatus) bool { return !isReachable(id) }), !descriptor.HasQuorum(hasNoLoss),
		!hasReplica(func(replica *pb.ReplicaStatus) bool { return !replica.IsBehindRecovery }):
		return true
	case len(view.DataLossNodeIDs) == 0 && (hasReplica((*pb.ReplicaStatus).GetIsAtRecovery) || !descriptor.HasQuorum(isRunning)):
		return false // The other voters are about to get their copies, after a recovery or a split.
	}
	return hasVoter(func(_ identity.ReplicaID, replica *pb.ReplicaStatus) bool { return replica == nil })
}
