package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The majority that logged a split may hold the only copies of the split-off rows. A replica therefore
// applies a committed split from its log before a snapshot replaces it, and before it is removed.
// See journal/skipped-splits.md.

// CommitLoggedSplits takes the splits that a peer has applied. It reports whether the log holds one of
// them unapplied, and then makes the replica apply it.
func (replica *Replica) CommitLoggedSplits(splits []*shardpb.LogPosition) (hasUnappliedSplit bool) {
	isUnapplied := func(split *shardpb.LogPosition) bool {
		term, _ := replica.group.Term(split.Index)
		return term == split.Term && split.Index > replica.state.AppliedIndex
	}
	for _, split := range splits {
		if isUnapplied(split) {
			hasUnappliedSplit = true
			// A deposed leader's append may replace the entry meanwhile, so the term is compared again.
			replica.host.Loop.Post(func() {
				if replica.processReady(); !replica.isClosed && isUnapplied(split) && split.Index > replica.hardState.Commit {
					replica.commitMatchingLog(split.Index)
				}
			})
		}
	}
	return hasUnappliedSplit
}

// sendRemoval tells a replica that has left the descriptor so, and which splits came before.
func (replica *Replica) sendRemoval(to identity.ReplicaID) {
	payload, _ := (&shardpb.Metadata{Splits: replica.state.Splits}).MarshalVT()
	replica.sendMessage(to, &Message{Kind: KindRemoved, Payload: payload})
}

// handleRemoval ignores the message while a split is to be applied. The replica's next message gets another.
func (replica *Replica) handleRemoval(message *Message) {
	var metadata shardpb.Metadata
	if metadata.UnmarshalVT(message.Payload) == nil && !replica.CommitLoggedSplits(metadata.Splits) {
		replica.isRemovalConfirmed = true
		replica.host.Listener.OnRemoved(replica)
	}
}

// QueryLoggedSplit reports whether a replica that has left its shard may yet have to apply a split,
// and then asks its peers.
func (replica *Replica) QueryLoggedSplit() (isUndecided bool) {
	isUndecided = !replica.isRemovalConfirmed && !replica.hasLeft(replica.id) && slices.ContainsFunc(replica.descriptorChangeIndexes, func(index uint64) bool {
		entries, err := replica.group.Entries(index, index+1, 0)
		return err == nil && entries[0].GetType() == raftpb.EntryNormal
	})
	if isUndecided {
		replica.broadcastMessage(Message{Kind: KindLeaderQuery, Term: replica.hardState.Term})
	}
	return isUndecided
}
