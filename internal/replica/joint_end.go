package replica

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// ObserveMembership ends the joint configuration early if committed, a descriptor of this shard, is from after its end. That proves
// the same as an erased outgoing voter does. A descriptor of another history proves nothing: a recovery can give up the end.
func (replica *Replica) ObserveMembership(committed *pb.ShardDescriptor) {
	own := replica.state.Descriptor
	outgoing := findRole(own, roleOutgoing)
	if outgoing == nil || replica.HasLeader() || committed.GetGeneration() <= own.Generation || committed.GetEpoch() != own.GetEpoch() ||
		replica.epochs.getLatest() != own.GetEpoch() || !own.HasHistoryOf(committed) || !committed.HasHistoryOf(own) {
		return
	}
	if committed.FindReplica(outgoing.GetNode()).GetId() != outgoing.Id {
		replica.handleErased(&Message{From: outgoing.GetReplicaID()})
	}
}
