package store

import (
	"fmt"

	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/shard"
)

// keptLog is the log of a corrupt replica. It may hold the last copy of a write, and a restart may find the tables readable again.
type keptLog struct {
	*raftlog.Group
	checkpoint *shard.State
}

// isReplacedBy reports whether the log must go before snapshot is installed. A leader has every committed entry. The
// snapshot of another peer may be behind, so the log stays if it continues that snapshot within one history.
func (kept *keptLog) isReplacedBy(snapshot *incomingSnapshot) bool {
	state := snapshot.state
	return snapshot.isFromLeader || state.Descriptor.GetEpoch() != kept.checkpoint.Descriptor.GetEpoch() ||
		kept.GetTerm(state.AppliedIndex) != state.AppliedTerm
}

// removeKeptLog calls done once the removal is durable. A crash must not join a snapshot with a log that a recovery gave up.
func (store *Store) removeKeptLog(local *localShard, done func()) {
	local.keptLog.Remove()
	local.keptLog, local.isBusy = nil, true
	store.log.Sync(func() {
		local.isBusy = false
		done()
	})
}

// keepCorruptLogs keeps the logs of the corrupt shards in recovered. A node without peers keeps none,
// because it gets here only if an operator has accepted their loss.
func (store *Store) keepCorruptLogs(recovered []lsm.Recovered) error {
	for _, found := range recovered {
		if found.Err == nil {
			continue
		}
		if hasPeers, err := store.options.HasPeers(); err != nil || !hasPeers {
			return err
		}
		checkpoint, err := shard.ReadCheckpointState(found.Metadata)
		if err != nil {
			return fmt.Errorf("open shard %d: %w", found.ShardID, err)
		}
		if group := store.log.KeepGroup(raftlog.GroupKey{ShardID: found.ShardID, ReplicaID: found.ReplicaID}); group != nil {
			store.shardsByID[found.ShardID].keptLog = &keptLog{group, checkpoint}
		}
	}
	return nil
}
