package replica

import "github.com/wilvane/tidemark/internal/shard"

// CommitPendingSplit reports whether the log holds, unapplied, the split that is pending in a snapshot's
// state. If so, it makes the replica apply that split.
func (replica *Replica) CommitPendingSplit(snapshot *shard.State) (hasUnappliedSplit bool) {
	split := snapshot.FindUnappliedSplit(replica.state.AppliedIndex, replica.group.GetTerm)
	if split != nil {
		replica.commitMatchingLog(split.Index, split.Term)
	}
	return split != nil
}
