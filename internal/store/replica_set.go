package store

import (
	"iter"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store/repair"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

// replicaSet implements scheduler.ReplicaSet and repair.ReplicaSet.
type replicaSet struct{ store *Store }

func (local *localShard) getScheduledShard() scheduler.Shard {
	return scheduler.Shard{ID: local.id, Span: local.span, Replica: local.replica, ShardState: &local.schedule}
}

func (set replicaSet) ListRunningShards() iter.Seq[scheduler.Shard] {
	return func(yield func(scheduler.Shard) bool) {
		for local := range set.store.listReplicas() {
			if !yield(local.getScheduledShard()) {
				return
			}
		}
	}
}

func (set replicaSet) FindRunningShard(id identity.ShardID) (_ scheduler.Shard, isRunning bool) {
	if local := set.store.shardsByID[id]; local.isRunning() {
		return local.getScheduledShard(), true
	}
	return scheduler.Shard{}, false
}

func (store *Store) requestCompaction(local *localShard) {
	store.Scheduler.RequestCompaction(local.id, &local.schedule)
}

func (set replicaSet) FindRunningReplica(id identity.ShardID) *replica.Replica {
	if local := set.store.shardsByID[id]; local != nil {
		return local.replica
	}
	return nil
}

func (set replicaSet) GetShardCount() int { return len(set.store.shardsByID) }

func (set replicaSet) DescribeLogOwner(id identity.ShardID) scheduler.LogOwner {
	store := set.store
	owner := scheduler.LogOwner{
		HasSnapshotOffer: store.Repair.Loss.HasSnapshotOffer(id), AwaitsRejoin: store.Repair.AwaitsRejoin(id),
	}
	if local := store.shardsByID[id]; local != nil {
		owner.HasShard, owner.Replica = true, local.replica
		if local.corruption.keptLog != nil && local.state != shardBusy {
			owner.KeptLog, owner.KeptCheckpoint = local.corruption.keptLog.Group, local.corruption.keptLog.Checkpoint
		}
	}
	return owner
}

func (set replicaSet) HasKeptFiles() bool { return set.store.Repair.HasKeptFiles() }

func (set replicaSet) HandleStorageError(failed *replica.Replica, err error) {
	set.store.handleStorageError(failed, err)
}

func (local *localShard) copyForRepair() *repair.Shard {
	return &repair.Shard{
		ID: local.id, ReplicaID: local.replicaID, Span: local.span, Replica: local.replica,
		Corruption: local.corruption.cause, StoppedDescriptor: local.corruption.descriptor, KeptLog: local.corruption.keptLog,
	}
}

func (set replicaSet) ListShards() iter.Seq[*repair.Shard] {
	return func(yield func(*repair.Shard) bool) {
		for local := range set.store.listShards() {
			if !yield(local.copyForRepair()) {
				return
			}
		}
	}
}

func (set replicaSet) FindShard(id identity.ShardID) *repair.Shard {
	if local := set.store.shardsByID[id]; local != nil {
		return local.copyForRepair()
	}
	return nil
}

func (set replicaSet) IsRemoved(shardID identity.ShardID, id identity.ReplicaID) bool {
	return set.store.isRemoved(shardID, id)
}

func (set replicaSet) ReserveCorruptShard(found lsm.Recovered, cause error) {
	set.store.reserveCorruptShard(found, cause)
}

func (set replicaSet) SetKeptLog(id identity.ShardID, kept *repair.KeptLog) {
	set.store.shardsByID[id].corruption.keptLog = kept
}
