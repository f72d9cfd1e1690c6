package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// maxUnpublishedStateBytes bounds the deduplication results and tombstones that a replica's next checkpoint or split writes anew.
const maxUnpublishedStateBytes = 4 << 20

// userShareDivisor gives the part of a shard's equal share of the tombstone budget that each user can always take.
const userShareDivisor = 8

// stateMemory describes the deduplication results and tombstones of all replicas. They cannot be evicted,
// so they take up to an eighth of the block cache, and then up to three quarters of the write buffers.
type stateMemory struct {
	resultBytes, tombstoneBytes int64
	// cacheBytes is what they have taken from the block cache.
	cacheBytes int64
}

// chargeStateMemory updates maintenance.state, and checkpoints the replicas that have much unpublished state.
func (store *Store) chargeStateMemory() {
	var state stateMemory
	var replicaCount int64
	for local := range store.listReplicas() {
		replicaCount++
		machine := local.replica.GetMachine()
		results := machine.GetResultStats()
		tombstoneBytes, unpublishedBytes := machine.GetTree().EstimateTombstoneBytes()
		state.resultBytes += results.MemoryBytes
		state.tombstoneBytes += tombstoneBytes
		if results.UnpublishedBytes+unpublishedBytes > maxUnpublishedStateBytes {
			local.replica.RequestCheckpoint()
		}
	}
	budgets, totalBytes := &store.options.Budgets, state.resultBytes+state.tombstoneBytes
	state.cacheBytes = min(totalBytes, budgets.BlockCacheBytes/8) // Indexes and the minimum of decoded blocks may need the rest.
	store.engine.ReserveCacheBytes(state.cacheBytes - store.maintenance.state.cacheBytes)
	store.maintenance.state = state
	store.maintenance.compactions.stateBufferBytes.Store(min(totalBytes-state.cacheBytes, budgets.WriteBufferBytes*3/4))
	store.setMemoryLimits(replicaCount)
}

// setMemoryLimits lets each shard's tombstones take what the others leave of the budget. A shard always
// gets an equal share, so that the purges of one shard cannot block those of another.
func (store *Store) setMemoryLimits(replicaCount int64) {
	budgets := &store.options.Budgets
	freeBytes := budgets.TombstoneBytes - store.maintenance.state.tombstoneBytes
	for local := range store.listReplicas() {
		if local.id == identity.DirectoryShardID { // The directory must stay writable.
			continue
		}
		limits := replica.MemoryLimits{CrossShardOperationCount: budgets.CrossShardOperationCount}
		if budgets.TombstoneBytes > 0 {
			usedBytes, _ := local.replica.GetMachine().GetTree().EstimateTombstoneBytes()
			shareBytes := budgets.TombstoneBytes / replicaCount
			limits.TombstoneBytes, limits.UserTombstoneBytes = max(usedBytes+freeBytes, shareBytes), shareBytes/userShareDivisor
		}
		local.replica.SetMemoryLimits(limits)
	}
}

// CheckTombstoneMemory returns why the shard's leader, which is this node, would refuse the range deletes of write, or nil.
func (store *Store) CheckTombstoneMemory(id identity.ShardID, write *pb.WriteRequest) *pb.Error {
	target, failure := store.findReplica(id)
	if failure == nil {
		_, failure = target.CheckTombstoneMemory(write)
	}
	return failure
}

// getBufferBudget returns the present limit of the write buffers. It is safe for concurrent use.
func (store *Store) getBufferBudget() int64 {
	return store.options.Budgets.WriteBufferBytes - store.maintenance.compactions.stateBufferBytes.Load()
}
