package store

import (
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/snapshot"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// keptLog is a log that continues no usable checkpoint. It may hold the last copy of a write, and the file that it
// depends on may return. It is an orphan if the manifest lacks its shard, or has an earlier replica of it.
type keptLog struct {
	*raftlog.Group
	// checkpoint is nil for an orphan.
	checkpoint *shard.State
}

// findKeptLog returns the kept log of the replica that snapshot is for, or nil.
func (store *Store) findKeptLog(incoming *snapshot.Incoming) *keptLog {
	if local := store.shardsByID[incoming.Spec.ShardID]; local != nil {
		return local.keptLog
	}
	if group := store.log.FindKeptGroup(makeGroupKey(incoming.Spec)); group != nil {
		return &keptLog{Group: group}
	}
	return nil
}

// hasEntryAfterTerm reports whether the log continues past term, so that a replica in that term may lack its committed entries.
// It accepts a nil log, and zero for an unknown term.
func (kept *keptLog) hasEntryAfterTerm(term uint64) bool {
	return kept != nil && term != 0 && kept.GetTerm(kept.GetLastIndex()) > term
}

// checkSnapshot refuses a snapshot that ends before the log starts, unless it is a leader's, which has every committed
// entry, or has a later term, which shows that the log was overwritten. It accepts a nil log.
func (kept *keptLog) checkSnapshot(incoming *snapshot.Incoming) *storepb.SnapshotReply {
	if kept == nil || incoming.IsFromLeader {
		return nil
	}
	baseIndex, commitIndex := kept.GetBaseIndex(), kept.GetHardState().Commit
	baseTerm := kept.GetTerm(baseIndex)
	isEmptyOrphan := kept.checkpoint == nil && kept.GetLastIndex() == baseIndex // Its tables are kept in any case.
	if incoming.State.AppliedIndex >= baseIndex || incoming.State.AppliedTerm > baseTerm || isEmptyOrphan {
		return nil
	}
	reply := snapshot.MakeRefusal("the snapshot ends at index %d, but the replica's log starts after index %d", incoming.State.AppliedIndex, baseIndex)
	reply.RequiredIndex = baseIndex
	if commitIndex >= baseIndex || kept.checkpoint != nil && kept.checkpoint.AppliedIndex >= baseIndex {
		reply.CommittedTerm = baseTerm
	}
	return reply
}

// isReplacedBy reports whether the log must go before snapshot is installed. The snapshot of a peer that does not lead may be
// behind, so the log stays if it has the snapshot's last entry.
func (kept *keptLog) isReplacedBy(incoming *snapshot.Incoming) bool {
	return kept != nil && (incoming.IsFromLeader || kept.GetTerm(incoming.State.AppliedIndex) != incoming.State.AppliedTerm)
}

// removeKeptLog calls done once the removal is durable. A crash must not join a snapshot with a log that it replaces.
func (store *Store) removeKeptLog(kept *keptLog, done func()) {
	kept.Remove()
	local := store.shardsByID[kept.GetKey().ShardID]
	if local == nil {
		store.log.Sync(done)
		return
	}
	local.keptLog, local.isBusy = nil, true
	store.log.Sync(func() {
		local.isBusy = false
		done()
	})
}

// keepUnusableLogs keeps the logs in unusable, and the tables that a stale manifest does not name, unless an operator has
// accepted their loss. It returns the machines that can start: one whose log has a gap waits for a snapshot instead.
func (store *Store) keepUnusableLogs(unusable []*raftlog.Group, recovered []lsm.Recovered, machines []*shard.Machine) ([]*shard.Machine, error) {
	if isAccepted, err := store.options.isLossAccepted(); isAccepted || err != nil {
		return machines, err
	}
	isManifestStale := false
	for _, group := range unusable {
		key := group.GetKey()
		index := slices.IndexFunc(recovered, func(found lsm.Recovered) bool { return found.ShardID == key.ShardID })
		if index < 0 || recovered[index].ReplicaID < key.ReplicaID {
			store.log.KeepGroup(group)
			store.orphanLogKeys, isManifestStale = append(store.orphanLogKeys, key), true
			continue
		}
		found := recovered[index]
		// The prefix of a damaged log can start after an entry that was never committed, which no snapshot would reach.
		if found.ReplicaID != key.ReplicaID || found.Err == nil && (store.log.GetStats().Corruption != nil || store.log.HasSetAsideFiles()) {
			continue
		}
		checkpoint, err := shard.ReadCheckpointState(found.Metadata)
		if err != nil {
			return nil, fmt.Errorf("open shard %d: %w", found.ShardID, err)
		}
		if found.Err == nil {
			found.Tree.Close()
			machines = slices.DeleteFunc(machines, func(machine *shard.Machine) bool { return machine.GetTree() == found.Tree })
			store.reserveCorruptShard(found, store.describeUnusableLog(key))
		}
		store.log.KeepGroup(group)
		store.shardsByID[key.ShardID].keptLog = &keptLog{group, checkpoint}
		isManifestStale = isManifestStale || checkpoint.AppliedIndex < group.GetBaseIndex()
	}
	if isManifestStale {
		return machines, store.engine.KeepObsoleteFiles()
	}
	return machines, nil
}

// removeOrphanLogs removes the orphans whose replica has left its shard, and the rest once the node lacks no replica.
func (store *Store) removeOrphanLogs() {
	if len(store.orphanLogKeys) == 0 {
		return
	}
	hasEveryReplica := store.hasEveryReplica()
	store.orphanLogKeys = slices.DeleteFunc(store.orphanLogKeys, func(key raftlog.GroupKey) bool {
		group, local := store.log.FindKeptGroup(key), store.shardsByID[key.ShardID]
		switch {
		case group == nil:
		case local != nil && local.replicaID == key.ReplicaID: // A snapshot is being installed.
			return false
		case local != nil && (local.replicaID > key.ReplicaID || store.loss.isComplete(local.id)), hasEveryReplica, store.isRemoved(key.ShardID, key.ReplicaID):
			group.Remove()
		default:
			return false
		}
		return true
	})
}
