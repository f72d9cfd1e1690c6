package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Two recoveries can know nothing of each other. A higher epoch then proves nothing, since it comes from a clock.
// A replica keeps its history until a quorum of its voters has left it for the other one. It tells that one's leader,
// which begins a further epoch above both, with the given-up epoch in its lineage. That epoch keeps every entry. Its
// descriptor orders the two histories for every replica, catalog and route.

// handleHistoryConflict follows a reply whose sender has applied other, which lacks the replica's last recovery. The query
// named that recovery, so the reply is later. A quorum of such replies shows that the replica's history cannot continue.
func (replica *Replica) handleHistoryConflict(reply *Message, other *pb.ShardDescriptor) {
	epochs, epoch, own := &replica.epochs, identity.Epoch(reply.Round), replica.state.Descriptor
	if reply.hasFlag(flagDataLoss) {
		return // It may have other only because a snapshot has replaced its lost copy of this history.
	}
	if epochs.conflicts == nil {
		epochs.conflicts = map[identity.ReplicaID]identity.Epoch{}
	}
	isNew := epochs.conflicts[reply.From] != epoch
	epochs.conflicts[reply.From] = epoch
	hasQuorum := own.HasQuorum(func(voter identity.ReplicaID) bool { return epochs.conflicts[voter] == epoch })
	switch replacement := other.MakeReplacementOf(own); {
	case !hasQuorum && isNew:
		replica.logger.Warn("a peer continues another recovery of this shard; both replicas are kept", "node", reply.From.GetNode())
		replica.broadcastMessage(*replica.makeHistoryQuery())
	case !hasQuorum:
	case replacement != nil && reply.MatchIndex != 0:
		replica.requestHigherEpoch(reply, replacement)
	case epoch > epochs.applied: // The other history's election may need this voter.
		replica.giveUpRecoveries(reply.From, other)
	}
}

// requestHigherEpoch asks the leader that reply names for an epoch above the replica's. Each later reply repeats that.
func (replica *Replica) requestHigherEpoch(reply *Message, replacements ...*pb.ShardRecovery) {
	if leader := identity.ReplicaID(reply.MatchIndex); leader != 0 && leader.GetNode() != replica.host.Node {
		payload, _ := (&pb.ShardDescriptor{Lineage: replacements}).MarshalVT() // It never fails.
		replica.sendMessage(leader, &Message{Kind: KindEpochRequest, Generation: replica.state.Descriptor.Generation, Payload: payload})
	}
}

// giveUpRecoveries discards the replica, whose lineage has recoveries that peer's descriptor, other, lacks.
func (replica *Replica) giveUpRecoveries(peer identity.ReplicaID, other *pb.ShardDescriptor) {
	replica.epochs.givenUpRecoveries = slices.DeleteFunc(slices.Clone(replica.state.Descriptor.Lineage), other.HasRecovery)
	replica.host.Listener.OnGivenUp(replica, peer, hlc.MaxTimestamp)
}

// GetGivenUpRecoveries returns the recoveries that were given up with the replica, and with them every later split.
func (replica *Replica) GetGivenUpRecoveries() []*pb.ShardRecovery {
	return replica.epochs.givenUpRecoveries
}

func (replica *Replica) handleEpochRequest(request *Message) {
	var payload pb.ShardDescriptor
	if err := payload.UnmarshalVT(request.Payload); err != nil {
		replica.logger.Warn("ignoring a malformed request for an epoch", "node", request.From.GetNode(), "error", err)
		return
	}
	replica.RaiseEpoch(payload.Lineage, identity.GetEpoch(request.Generation))
}

// RaiseEpoch makes one attempt of a leader to begin an epoch, if its own is below givenUpEpoch, or if replacements add to its lineage.
func (replica *Replica) RaiseEpoch(replacements []*pb.ShardRecovery, givenUpEpoch identity.Epoch) {
	leadership := replica.leadership
	lineage, isChanged := replica.state.Descriptor.MergeReplacements(replacements)
	if leadership == nil || !isChanged && givenUpEpoch <= replica.epochs.applied || replica.checkDescriptorChange() != nil ||
		!replica.rejoin.IsCurrent() || !replica.host.Clock.HasReference() || !leadership.hasQuorumOf(leadership.canVote) {
		return
	}
	for _, recovery := range lineage {
		for _, epoch := range recovery.ReplacedEpochs {
			givenUpEpoch = max(givenUpEpoch, identity.Epoch(epoch))
		}
	}
	replica.logger.Warn("this shard replaces the history of another recovery, whose voters have left it", "epoch", givenUpEpoch)
	replica.epochs.nextLineage = lineage
	term := replica.getRecoveryTerm(max(leadership.term, givenUpEpoch.GetFirstNumber()), replica.host.Random.Uint64())
	replica.raft.StepDown()
	replica.raft.ForceElection(term)
	replica.observeRaft()
}

// proposeRaisedEpoch logs the first entry of the term that RaiseEpoch has won. The election was an ordinary one, so the
// Rejoin is only of the leader's own incarnation, and changes no replica's state.
func (replica *Replica) proposeRaisedEpoch() {
	command := &shardpb.Rejoin{
		ReplicaId: uint64(replica.id), Incarnation: uint64(replica.rejoin.GetIncarnation()), Replacements: replica.epochs.nextLineage,
	}
	replica.setEpochStart(command, identity.GetEpoch(replica.leadership.term))
	replica.leadership.proposer.proposeDescriptorChange(makeRejoin(command), func(*pb.Error) {})
}
