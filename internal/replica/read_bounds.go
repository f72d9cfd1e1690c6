package replica

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
)

// GetReadBounds describes span on a ready leader, whose term the caller confirms. latest is the timestamp of a latest read,
// or zero if that read would have to wait. No write commits above lastChange and at or below the node's floor.
func (replica *Replica) GetReadBounds(span keyspan.Span) (latest, lastChange hlc.Timestamp) {
	state := replica.state
	if state.FindAwaitedWrite(span, state.HighestTimestamp, func(*shard.PreparedWrite) bool { return false }) != nil {
		return 0, hlc.MaxTimestamp
	}
	latest, lastChange = state.HighestTimestamp, replica.highestLogTimestamp
	if state.AppliedIndex < replica.raft.GetCommitIndex() { // A follower may have served those entries.
		latest = lastChange
		if replica.raft.GetCommitIndex() < replica.raft.GetLastIndex() {
			latest = 0
		}
	}
	if latest < replica.leadership.getReadFence() {
		latest = 0
	}
	if replica.leadership.proposer.crossShardCount > 0 { // Another shard chooses the commit timestamp of a Prepare.
		lastChange = hlc.MaxTimestamp
	}
	return latest, lastChange
}
