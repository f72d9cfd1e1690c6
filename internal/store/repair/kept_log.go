package repair

import (
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/snapshot"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// KeptLog is a log that continues no usable checkpoint. It may hold the last copy of a write, and the file that it
// depends on may return. It is an orphan if the manifest lacks its shard, or has an earlier replica of it.
type KeptLog struct {
	*raftlog.Group
	// Checkpoint is nil for an orphan.
	Checkpoint *shard.State
	// IsOutdated is set if the replica has discarded sound tables, because a quorum has committed an entry after the log's last.
	IsOutdated bool
}

// HasEntryAfterTerm reports whether the log continues past term, so that a replica in that term may lack its committed entries.
// It accepts a nil log, and zero for an unknown term.
func (kept *KeptLog) HasEntryAfterTerm(term uint64) bool {
	return kept != nil && term != 0 && kept.GetTerm(kept.GetLastIndex()) > term
}

// CheckSnapshot refuses a snapshot that ends before the log starts, unless it is a leader's, whose log has every committed
// entry, or has a later term, which shows that the log was overwritten. It accepts a nil log.
func (kept *KeptLog) CheckSnapshot(incoming *snapshot.Incoming) *storepb.SnapshotReply {
	if kept == nil {
		return nil
	} else if incoming.IsFromLeader {
		return kept.checkLeaderSnapshot(incoming.State)
	}
	baseIndex, commitIndex := kept.GetBaseIndex(), kept.GetHardState().Commit
	baseTerm := kept.GetTerm(baseIndex)
	isEmptyOrphan := kept.Checkpoint == nil && kept.GetLastIndex() == baseIndex // Its tables are kept in any case.
	if incoming.State.AppliedIndex >= baseIndex || incoming.State.AppliedTerm > baseTerm || isEmptyOrphan {
		return nil
	}
	reply := snapshot.MakeRefusal("the snapshot ends at index %d, but the replica's log starts after index %d", incoming.State.AppliedIndex,
		baseIndex)
	reply.RequiredIndex = baseIndex
	if commitIndex >= baseIndex || kept.Checkpoint != nil && kept.Checkpoint.AppliedIndex >= baseIndex {
		reply.CommittedTerm = baseTerm
	}
	return reply
}

// checkLeaderSnapshot refuses a snapshot that would take entries from an outdated replica, whose disk is sound. A new leader's
// checkpoint can be far behind its log.
func (kept *KeptLog) checkLeaderSnapshot(state *shard.State) *storepb.SnapshotReply {
	lastIndex := kept.GetLastIndex()
	if !kept.IsOutdated || state.AppliedIndex > lastIndex || state.AppliedTerm > kept.GetTerm(lastIndex) {
		return nil
	}
	reply := snapshot.MakeRefusal("the snapshot ends at index %d, but the replica's log ends at index %d", state.AppliedIndex, lastIndex)
	reply.RequiredIndex = lastIndex + 1
	return reply
}

// IsReplacedBy reports whether the log's entries must go before snapshot is installed. The snapshot of a peer that does not lead may be
// behind, so the log stays if it has the snapshot's last entry.
func (kept *KeptLog) IsReplacedBy(incoming *snapshot.Incoming) bool {
	if kept != nil && kept.Checkpoint != nil && kept.GetLastIndex() < incoming.State.AppliedIndex {
		return false // As on any follower that is behind, the snapshot replaces the entries, and the vote stays.
	}
	return kept != nil && (incoming.IsFromLeader || kept.GetTerm(incoming.State.AppliedIndex) != incoming.State.AppliedTerm)
}

// keepUnusableLogs keeps the logs in unusable, and the tables that a stale manifest does not name, unless an operator has
// accepted their loss. It returns the machines that can start: one whose log has a gap waits for a snapshot instead.
func (manager *Manager) keepUnusableLogs(unusable []*raftlog.Group, recovered []lsm.Recovered,
	machines []*shard.Machine) ([]*shard.Machine, error) {
	if isAccepted, err := manager.isLossAccepted(); isAccepted || err != nil {
		return machines, err
	}
	isManifestStale := false
	for _, group := range unusable {
		key := group.GetKey()
		index := slices.IndexFunc(recovered, func(found lsm.Recovered) bool { return found.ShardID == key.ShardID })
		if index < 0 || recovered[index].ReplicaID < key.ReplicaID {
			manager.log.KeepGroup(group)
			manager.orphanLogKeys, isManifestStale = append(manager.orphanLogKeys, key), true
			continue
		}
		found := recovered[index]
		// The prefix of a damaged log can start after an entry that was never committed, which no snapshot would reach.
		if found.ReplicaID != key.ReplicaID || found.Err == nil && (manager.log.GetStats().Corruption != nil || manager.log.HasSetAsideFiles()) {
			continue
		}
		checkpoint, err := shard.ReadCheckpointState(found.Metadata)
		if err != nil {
			return nil, fmt.Errorf("open shard %d: %w", found.ShardID, err)
		}
		if found.Err == nil {
			found.Tree.Close()
			machines = slices.DeleteFunc(machines, func(machine *shard.Machine) bool { return machine.GetTree() == found.Tree })
			manager.Replicas.ReserveCorruptShard(found, manager.describeUnusableLog(key))
		}
		manager.log.KeepGroup(group)
		manager.Replicas.SetKeptLog(key.ShardID, &KeptLog{Group: group, Checkpoint: checkpoint})
		isManifestStale = isManifestStale || checkpoint.AppliedIndex < group.GetBaseIndex()
	}
	if isManifestStale {
		return machines, manager.engine.KeepObsoleteFiles()
	}
	return machines, nil
}

// removeOrphanLogs removes the orphans whose replica has left its shard, and the rest once the node lacks no replica.
func (manager *Manager) removeOrphanLogs() {
	if len(manager.orphanLogKeys) == 0 {
		return
	}
	hasEveryReplica := manager.hasEveryReplica()
	manager.orphanLogKeys = slices.DeleteFunc(manager.orphanLogKeys, func(key raftlog.GroupKey) bool {
		group, local := manager.log.FindKeptGroup(key), manager.Replicas.FindShard(key.ShardID)
		switch {
		case group == nil:
		case local != nil && local.ReplicaID == key.ReplicaID: // A snapshot is being installed.
			return false
		case local != nil && (local.ReplicaID > key.ReplicaID || manager.Loss.IsComplete(local.ID)), hasEveryReplica,
			manager.Replicas.IsRemoved(key.ShardID, key.ReplicaID):
			group.Remove()
		default:
			return false
		}
		return true
	})
}

// ListOrphanLogKeys returns the keys of the orphans that removeOrphanLogs still tracks.
func (manager *Manager) ListOrphanLogKeys() []raftlog.GroupKey { return manager.orphanLogKeys }
