package replica

import (
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// CommitPendingSplit reports whether the log holds, unapplied, the split that is pending in a snapshot's
// state. If so, it makes the replica apply that split.
func (replica *Replica) CommitPendingSplit(snapshot *shard.State) (hasUnappliedSplit bool) {
	split := snapshot.FindUnappliedSplit(replica.state.AppliedIndex, replica.group.GetTerm)
	if split != nil {
		replica.commitMatchingLog(split.Index, split.Term)
	}
	return split != nil
}

// LoggedSplit is a split that the log holds, and the replica has not applied.
type LoggedSplit struct {
	*shardpb.Split
	index, term uint64
}

// ListLoggedSplits returns the unapplied splits of the log that have a child, in order.
func (replica *Replica) ListLoggedSplits() (splits []LoggedSplit, _ error) {
	for _, index := range replica.descriptorChangeIndexes {
		if index <= replica.state.AppliedIndex {
			continue
		}
		entries, err := replica.group.GetEntries(index, index+1, 0)
		if err != nil {
			return nil, err
		}
		_, commands, err := shard.DecodeEntry(entries[0])
		if err != nil {
			return nil, err
		}
		if split := commands[0].GetSplit(); len(split.GetKeys()) > 0 && len(split.GetShardIds()) > 0 {
			splits = append(splits, LoggedSplit{split, index, entries[0].Term})
		}
	}
	return splits, nil
}

// CommitSplit makes the replica apply split, which the caller knows to be committed.
func (replica *Replica) CommitSplit(split LoggedSplit) {
	replica.commitMatchingLog(split.index, split.term)
}
