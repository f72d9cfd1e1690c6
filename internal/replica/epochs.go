package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// An operator's recovery can give up entries that an absent replica has committed. Its first entry therefore begins
// an epoch, and every message names the sender's. Once a replica has applied that entry, it ignores each peer of an
// earlier epoch. Such a peer asks which entry the recovery kept last. It joins the epoch unless it has committed
// a later one. Otherwise it is stopped, and a snapshot replaces it.

// epochState has the epochs of a replica.
type epochState struct {
	// applied is that of the applied state, and logged that of the log's last entry.
	applied, logged identity.Epoch
	// joined is the last epoch whose log continues after the replica's committed entries, or zero.
	joined identity.Epoch
	// conflicts has the peers whose lineage lacks the applied epoch, with the epoch that each has applied.
	conflicts map[identity.ReplicaID]identity.Epoch
	// givenUpRecoveries are those of the lineage that a quorum of the voters has left.
	givenUpRecoveries []*pb.ShardRecovery
	// replacements are those that the replica has proven or received, whether or not a lineage has them yet.
	replacements []*pb.ShardRecovery
	// nextLineage is for the election that raiseEpoch has started last.
	nextLineage []*pb.ShardRecovery
}

// getCommitted returns the latest epoch that is known to be committed, and to continue the replica's history.
func (epochs *epochState) getCommitted() identity.Epoch { return max(epochs.applied, epochs.joined) }

func (epochs *epochState) getLatest() identity.Epoch { return max(epochs.logged, epochs.joined) }

// isForeign reports whether committed, an epoch that a peer has applied, may lack the replica's committed entries.
func (epochs *epochState) isForeign(committed identity.Epoch) bool {
	return committed > epochs.getCommitted() && committed != epochs.logged
}

// updateEpochs follows each change of the applied descriptor or the logged rejoins.
func (replica *Replica) updateEpochs() {
	epochs := &replica.epochs
	if applied := replica.state.Descriptor.GetEpoch(); applied != epochs.applied {
		epochs.applied, epochs.conflicts = applied, nil
	}
	epochs.logged = epochs.applied
	for _, logged := range replica.recentRejoins {
		epochs.logged = max(epochs.logged, identity.Epoch(logged.command.Epoch))
	}
}

// countChangesAfterRecovery returns the number of descriptor changes that follow the last unapplied recovery, or zero.
func (replica *Replica) countChangesAfterRecovery() (count uint64) {
	for _, logged := range replica.recentRejoins {
		if position := slices.Index(replica.descriptorChangeIndexes, logged.index); position >= 0 {
			count = uint64(len(replica.descriptorChangeIndexes) - position - 1)
		}
	}
	return count
}

// getRecoveryTerm returns the first term of an epoch after the replica's and that of highestTerm.
func (replica *Replica) getRecoveryTerm(highestTerm, random uint64) uint64 {
	previous := max(replica.epochs.getLatest(), identity.GetEpoch(highestTerm))
	return previous.GetNext(replica.host.Clock.GetPhysicalTime().ToTime(), random).GetFirstNumber()
}

// setEpochStart makes command, which the leader logs next, the first entry of epoch.
func (replica *Replica) setEpochStart(command *shardpb.Rejoin, epoch identity.Epoch) {
	command.Epoch, command.PreviousTerm, command.IsFirstEntry = uint64(epoch), replica.raft.GetLastTerm(), true
	command.ListsUnresolvedPurges = true
}

// checkEpoch reports whether message is of the replica's history, and otherwise handles it.
func (replica *Replica) checkEpoch(message *Message) bool {
	epochs := &replica.epochs
	switch {
	case message.Kind == KindMissing, message.Kind == KindErased:
		return true // The sender has no replica, and so no epoch.
	case message.Kind == KindHistoryQuery:
		replica.answerHistoryQuery(message)
	case message.Kind == KindHistoryReply:
		replica.handleHistoryReply(message)
	case message.Kind == KindEpochRequest:
		replica.handleEpochRequest(message)
	case message.Kind == KindEpoch:
		if epochs.isForeign(identity.GetEpoch(message.Generation)) {
			replica.sendMessage(message.From, replica.makeHistoryQuery())
		}
	case message.hasFlag(flagEpochApplied) && epochs.isForeign(message.Epoch):
		replica.sendMessage(message.From, replica.makeHistoryQuery())
	case message.Epoch >= epochs.getCommitted():
		return true
	case message.Epoch < epochs.applied:
		replica.sendMessage(message.From, &Message{Kind: KindEpoch, Generation: replica.state.Descriptor.Generation})
	default:
		// The replica cannot tell the sender about an epoch that it has only joined, and both may be needed in another recovery.
		return message.isOfElection()
	}
	return false
}

// isOfElection reports whether the message can be part of a recovery election.
func (message *Message) isOfElection() bool {
	return message.Kind == KindProbe || message.Kind == KindProbeReply || message.Kind == KindNomination ||
		message.Raft.Type == raft.Vote || message.Raft.Type == raft.VoteResponse
}

func (replica *Replica) makeHistoryQuery() *Message {
	return &Message{Kind: KindHistoryQuery, Generation: replica.state.Descriptor.Generation}
}

func (replica *Replica) answerHistoryQuery(query *Message) {
	epoch, applied, lineage := identity.GetEpoch(query.Generation), replica.epochs.applied, replica.state.Descriptor.Lineage
	if recovery := replica.state.FindRecovery(epoch); recovery != nil || applied != 0 && applied < epoch {
		payload, _ := (&pb.ShardDescriptor{Lineage: lineage}).MarshalVT() // It never fails.
		replica.sendMessage(query.From, &Message{
			Kind: KindHistoryReply, Generation: query.Generation, Round: uint64(applied), MatchIndex: uint64(replica.leaderID), Payload: payload,
			Timestamp: hlc.Timestamp(recovery.GetTimestamp()), Term: identity.Epoch(recovery.GetEpoch()).GetFirstNumber(),
			Index: recovery.GetFirstIndex(), LogTerm: recovery.GetPreviousTerm(),
		})
	}
	// The sender continues another recovery, which may have the quorum although its epoch is lower.
	if epoch != 0 && epoch < applied && !slices.ContainsFunc(lineage, func(own *pb.ShardRecovery) bool { return own.Epoch == uint64(epoch) }) {
		replica.sendMessage(query.From, replica.makeHistoryQuery())
	}
}

func (replica *Replica) handleHistoryReply(reply *Message) {
	epoch, commitIndex, commitTerm := identity.Epoch(reply.Round), replica.raft.GetCommitIndex(), replica.getCommitTerm()
	var peer pb.ShardDescriptor
	if err := peer.UnmarshalVT(reply.Payload); err != nil {
		replica.logger.Warn("ignoring a malformed history reply", "node", reply.From.GetNode(), "error", err)
		return
	}
	isLower := epoch < replica.epochs.applied
	switch order, isConflict := peer.CompareLineage(replica.state.Descriptor); {
	case !replica.epochs.isForeign(epoch) && !isLower, isLower && order <= 0 && !isConflict, identity.GetEpoch(reply.Generation) != replica.epochs.applied:
	case slices.ContainsFunc(replica.recentRejoins, func(logged loggedRejoin) bool {
		return identity.Epoch(logged.command.Epoch) > replica.epochs.applied && logged.index <= commitIndex
	}): // The reply is for an epoch that the replica is about to leave.
	case order <= 0:
		replica.handleHistoryConflict(reply, &peer)
	case isLower: // The peer's history has replaced an earlier recovery of this one.
		replica.requestHigherEpoch(identity.ReplicaID(reply.MatchIndex))
	case slices.ContainsFunc(replica.state.Descriptor.Lineage, func(own *pb.ShardRecovery) bool { return !peer.HasRecovery(own) }):
		replica.giveUpRecoveries(reply.From, &peer)
	case commitTerm != reply.Term && (commitIndex >= reply.Index || commitTerm > reply.LogTerm):
		replica.host.Listener.OnGivenUp(replica, reply.From, reply.Timestamp)
	default:
		if replica.highestLogTimestamp >= reply.Timestamp {
			replica.host.Listener.OnSuffixGivenUp(replica, reply.Timestamp)
		}
		replica.epochs.joined = epoch
		if replica.leadership != nil {
			replica.raft.StepDown()
			replica.observeRaft()
		}
		replica.sendMessage(reply.From, &Message{Kind: KindLeaderQuery, Term: replica.raft.GetTerm()})
	}
}

// handleCommitConflict follows an append of leader that contradicts a committed entry. Until the recovery that gave
// that entry up is known to be committed, the replica only withholds its acknowledgement.
func (replica *Replica) handleCommitConflict(leader identity.ReplicaID) {
	if replica.epochs.joined > replica.epochs.applied {
		replica.host.Listener.OnGivenUp(replica, leader, hlc.MaxTimestamp)
	}
}

// CanInstall reports whether a snapshot with state is known to be of the replica's history. If it is of
// a later epoch, the replica asks its peers.
func (replica *Replica) CanInstall(state *shard.State) bool {
	epoch, epochs := state.Descriptor.GetEpoch(), &replica.epochs
	switch _, isConflict := state.Descriptor.CompareLineage(replica.state.Descriptor); {
	case epochs.isForeign(epoch):
		query := replica.makeHistoryQuery()
		for _, peer := range state.Descriptor.Replicas {
			if peer.GetNode() != replica.host.Node {
				replica.sendMessage(peer.GetReplicaID(), query)
			}
		}
		return false
	case isConflict:
		return false
	case epoch >= epochs.logged:
		return true
	}
	// The logged recovery may be committed. Only a later term can have overwritten it.
	return epoch >= epochs.applied && (state.AppliedTerm > replica.raft.GetLastTerm() || state.AppliedIndex <= replica.state.AppliedIndex ||
		replica.group.GetTerm(state.AppliedIndex) == state.AppliedTerm)
}
