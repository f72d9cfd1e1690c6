package scheduler

import (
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

// chargeStateMemory updates stateMemory, and checkpoints the replicas that have much unpublished state.
func (scheduler *Scheduler) chargeStateMemory() {
	var state stateMemory
	var replicaCount int64
	for local := range scheduler.Replicas.ListRunningShards() {
		replicaCount++
		machine := local.Replica.GetMachine()
		results := machine.GetResultStats()
		tombstoneBytes, unpublishedBytes := machine.GetTree().EstimateTombstoneBytes()
		state.resultBytes += results.MemoryBytes
		state.tombstoneBytes += tombstoneBytes
		if results.UnpublishedBytes+unpublishedBytes > maxUnpublishedStateBytes {
			local.Replica.RequestCheckpoint()
		}
	}
	budgets, totalBytes := &scheduler.Budgets, state.resultBytes+state.tombstoneBytes
	state.cacheBytes = min(totalBytes, budgets.BlockCacheBytes/8) // Indexes and the minimum of decoded blocks may need the rest.
	scheduler.engine.ReserveCacheBytes(state.cacheBytes - scheduler.stateMemory.cacheBytes)
	scheduler.stateMemory = state
	scheduler.compactions.stateBufferBytes.Store(min(totalBytes-state.cacheBytes, budgets.WriteBufferBytes*3/4))
	scheduler.setMemoryLimits(replicaCount)
}

// setMemoryLimits lets each shard's tombstones take what the others leave of the budget. A shard always
// gets an equal share, so that the purges of one shard cannot block those of another.
func (scheduler *Scheduler) setMemoryLimits(replicaCount int64) {
	budgets := &scheduler.Budgets
	freeBytes := budgets.TombstoneBytes - scheduler.stateMemory.tombstoneBytes
	for local := range scheduler.Replicas.ListRunningShards() {
		if local.ID.IsSystem() { // The system shards must stay writable.
			continue
		}
		limits := replica.MemoryLimits{CrossShardOperationCount: budgets.CrossShardOperationCount}
		if budgets.TombstoneBytes > 0 {
			usedBytes, _ := local.Replica.GetMachine().GetTree().EstimateTombstoneBytes()
			shareBytes := budgets.TombstoneBytes / replicaCount
			limits.TombstoneBytes, limits.UserTombstoneBytes = max(usedBytes+freeBytes, shareBytes), shareBytes/userShareDivisor
		}
		local.Replica.SetMemoryLimits(limits)
	}
}

// GetStateMemory returns the last estimates of the memory of the deduplication results and of the range tombstones.
func (scheduler *Scheduler) GetStateMemory() (resultBytes, tombstoneBytes int64) {
	return scheduler.stateMemory.resultBytes, scheduler.stateMemory.tombstoneBytes
}
