package replica

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// ObserveMembership ends the joint configuration early if committed, a descriptor of this shard, is from after its end. That proves
// the same as an erased outgoing voter does.
func (replica *Replica) ObserveMembership(committed *pb.ShardDescriptor) {
	own := replica.state.Descriptor
	outgoing := findRole(own, roleOutgoing)
	if outgoing == nil || replica.HasLeader() || committed.GetGeneration() <= own.Generation {
		return
	}
	if committed.FindReplica(outgoing.GetNode()).GetId() != outgoing.Id {
		replica.handleErased(&Message{From: outgoing.GetReplicaID()})
	}
}
