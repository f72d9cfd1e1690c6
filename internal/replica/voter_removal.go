package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// RemoveVoter enters a joint configuration whose new half lacks voter. Any leader then leaves it, as at the end of a move.
func (replica *Replica) RemoveVoter(voter identity.ReplicaID, done func(*pb.Error)) {
	failure := replica.checkDescriptorChange()
	descriptor := replica.state.Descriptor
	joint := &pb.ShardDescriptor{Replicas: slices.Clone(descriptor.Replicas)}
	index := slices.IndexFunc(joint.Replicas, func(peer *pb.ReplicaDescriptor) bool { return peer.GetReplicaID() == voter })
	switch {
	case failure != nil:
	case replica.leadership.isMoving:
		failure = replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is finishing another move")
	case index < 0:
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "shard %d has no voter to remove on node %d", replica.shardID, voter.GetNode())
	default:
		joint.Replicas[index] = &pb.ReplicaDescriptor{Id: uint64(voter), Role: roleOutgoing}
		if replica.leadership.hasUsableQuorum(joint) {
			replica.leadership.proposer.proposeReplicas(joint.Replicas, done)
			return
		}
		failure = replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has too few verified voters to remove one")
	}
	done(failure)
}

// hasUsableQuorum reports whether the live, verified replicas are a quorum of descriptor.
func (leadership *leadership) hasUsableQuorum(descriptor *pb.ShardDescriptor) bool {
	replica := leadership.replica
	return descriptor.HasQuorum(func(id identity.ReplicaID) bool {
		return id == replica.id || (replica.isLive(id) && leadership.findFollower(id).isVerified)
	})
}
