package replica

import "github.com/wilvane/tidemark/internal/shard"

// CommitPendingSplit reports whether the log holds, unapplied, the split that is pending in a snapshot's
// state. If so, it makes the replica apply that split.
func (replica *Replica) CommitPendingSplit(snapshot *shard.State) (hasUnappliedSplit bool) {
	findSplit := func() *shard.PendingSplit {
		return snapshot.FindUnappliedSplit(replica.state.AppliedIndex, func(index uint64) uint64 {
			term, _ := replica.group.Term(index)
			return term
		})
	}
	if findSplit() == nil {
		return false
	}
	replica.host.Loop.Post(func() {
		if replica.processReady(); replica.isClosed {
			return
		}
		// A deposed leader's append may have replaced the entry meanwhile.
		if split := findSplit(); split.GetIndex() > replica.hardState.Commit {
			replica.commitMatchingLog(split.Index)
		}
	})
	return true
}
