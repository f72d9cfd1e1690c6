package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
)

// This file is all that the simulation's invariants and faults know of the replication protocol.
// Production calls none of it, and it changes no state.

// Inspection is a replica's state between two callbacks of the loop.
type Inspection struct {
	// VoterConfiguration has the voters that decide the replica's elections and commits.
	VoterConfiguration *pb.ShardDescriptor
	// Checkpoint is durable without the log.
	Applied, Checkpoint *shard.State
	// SyncedIndex is the last entry that the checkpoint or a completed log sync covers.
	Term, CommitIndex, SyncedIndex, LastIndex, LastTerm uint64
	Vote                                                identity.ReplicaID
	// IsVerified is set if the replica may vote and confirm reads.
	IsLeader, IsVerified bool
	// HasUnappliedChange is set while the log holds a split or membership change that is not applied.
	HasUnappliedChange bool
}

// Inspect returns the replica's state, also after Close. It does not allocate.
func (replica *Replica) Inspect() Inspection {
	return Inspection{
		VoterConfiguration: replica.getVoterConfiguration(), Applied: replica.state, Checkpoint: replica.checkpoint.published,
		Term: replica.raft.GetTerm(), CommitIndex: replica.raft.GetCommitIndex(), Vote: replica.raft.GetHardState().Vote,
		SyncedIndex: replica.group.GetSyncedIndex(), LastIndex: replica.raft.GetLastIndex(),
		LastTerm:           replica.GetLogTerm(replica.raft.GetLastIndex()),
		HasUnappliedChange: len(replica.descriptorChangeIndexes) > 0,
		IsLeader:           replica.IsLeader(), IsVerified: replica.rejoin.IsCurrent(),
	}
}

// GetLogTerm returns the term of the entry at index, or zero if the log does not hold it.
func (replica *Replica) GetLogTerm(index uint64) uint64 {
	return replica.group.GetTerm(index)
}

// ListVoterSets returns the sorted replica IDs that Raft counts. The sets differ only in a joint configuration.
func (replica *Replica) ListVoterSets() (incoming, outgoing []uint64) {
	for _, member := range replica.raft.ListMembers() {
		if member.Sets&raft.NewVoter != 0 {
			incoming = append(incoming, uint64(member.ID))
		}
		if member.Sets&raft.OldVoter != 0 {
			outgoing = append(outgoing, uint64(member.ID))
		}
	}
	slices.Sort(incoming)
	slices.Sort(outgoing)
	return incoming, outgoing
}

// DecodeMessage parses payload into a message of its own, whose byte slices alias payload.
func DecodeMessage(payload []byte) (Message, error) {
	message, err := new(decoder).decodeMessage(payload)
	return *message, err
}

// ClassifyMessage returns the shard of an encoded message, and a number that only messages of its type have.
func ClassifyMessage(payload []byte) (shardID identity.ShardID, messageType uint64) {
	message, _ := DecodeMessage(payload)
	return message.Shard, uint64(message.Kind)<<8 | uint64(message.Raft.Type)
}

// InspectAppend returns the term and the commit index of an encoded message with entries, or zeros.
func InspectAppend(payload []byte) (shardID identity.ShardID, term, commitIndex uint64) {
	if message, _ := DecodeMessage(payload); len(message.Raft.Entries) > 0 {
		return message.Shard, message.Raft.Term, message.Raft.CommitIndex
	}
	return 0, 0, 0
}

// Vote is a replica's choice in one term.
type Vote struct {
	Term      uint64
	Candidate identity.ReplicaID
}

// InspectVote returns the sender's vote if an encoded message grants or requests one, or zeros.
func InspectVote(payload []byte) (shardID identity.ShardID, voter identity.ReplicaID, vote Vote) {
	switch message, _ := DecodeMessage(payload); {
	case message.Raft.Type == raft.Vote:
		return message.Shard, message.From, Vote{message.Raft.Term, message.From}
	case message.Raft.Type == raft.VoteResponse && !message.Raft.IsRejected:
		return message.Shard, message.From, Vote{message.Raft.Term, message.To}
	}
	return 0, 0, Vote{}
}
