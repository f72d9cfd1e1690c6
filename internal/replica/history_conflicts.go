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

// noReplicaID is on no node. A Rejoin of it outdates no disk.
var noReplicaID = identity.MakeReplicaID(1, 0)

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
		replica.requestHigherEpoch(identity.ReplicaID(reply.MatchIndex), replacement)
	case epoch > epochs.applied: // The other history's election may need this voter.
		if replacement != nil { // The proof ends with the replica, so its node and its peers keep the result for a later leader.
			epochs.replacements = pb.AppendReplacements(epochs.replacements, []*pb.ShardRecovery{replacement})
			replica.broadcastMessage(*replica.makeEpochRequest(epochs.replacements))
		}
		replica.giveUpRecoveries(reply.From, other)
	}
}

// requestHigherEpoch asks leader, which may be zero, for an epoch above the replica's. The caller must repeat that.
func (replica *Replica) requestHigherEpoch(leader identity.ReplicaID, replacements ...*pb.ShardRecovery) {
	if leader != 0 && leader.GetNode() != replica.host.Node {
		replica.sendMessage(leader, replica.makeEpochRequest(replacements))
	}
}

func (replica *Replica) makeEpochRequest(replacements []*pb.ShardRecovery) *Message {
	payload, _ := (&pb.ShardDescriptor{Lineage: replacements}).MarshalVT() // It never fails.
	return &Message{Kind: KindEpochRequest, Generation: replica.state.Descriptor.Generation, Payload: payload}
}

// GetReplacements returns the replacements that the replica has proven or received.
func (replica *Replica) GetReplacements() []*pb.ShardRecovery { return replica.epochs.replacements }

// RequestReplacements makes one attempt to have the shard's leader record those of replacements that the lineage lacks.
func (replica *Replica) RequestReplacements(replacements []*pb.ShardRecovery) {
	if _, isChanged := replica.state.Descriptor.MergeReplacements(replacements); isChanged {
		replica.requestHigherEpoch(replica.leaderID, replacements...)
		replica.raiseEpoch(replacements, 0)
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
	replica.epochs.replacements = pb.AppendReplacements(replica.epochs.replacements, payload.Lineage)
	replica.raiseEpoch(payload.Lineage, identity.GetEpoch(request.Generation))
}

// raiseEpoch makes one attempt of a leader to begin an epoch, if its own is below givenUpEpoch, or if replacements add to its lineage.
func (replica *Replica) raiseEpoch(replacements []*pb.ShardRecovery, givenUpEpoch identity.Epoch) {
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

// proposeRaisedEpoch logs the first entry of the term that raiseEpoch has won. The election was an ordinary one, so the
// Rejoin is of no replica. One of the leader would outdate its disk if it restarted before it had applied the entry.
func (replica *Replica) proposeRaisedEpoch() {
	command := &shardpb.Rejoin{ReplicaId: uint64(noReplicaID), Replacements: replica.epochs.nextLineage}
	replica.setEpochStart(command, identity.GetEpoch(replica.leadership.term))
	replica.leadership.proposer.proposeDescriptorChange(makeRejoin(command), func(*pb.Error) {})
}
