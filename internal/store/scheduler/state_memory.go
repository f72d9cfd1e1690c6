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

// chargeStateMemory updates stateMemory, and the limits of shards.
func (scheduler *Scheduler) chargeStateMemory(shards []Shard) {
	state := stateMemory{resultBytes: scheduler.sweep.totals.resultBytes, tombstoneBytes: scheduler.sweep.totals.tombstoneBytes}
	budgets, totalBytes := &scheduler.Budgets, state.resultBytes+state.tombstoneBytes
	state.cacheBytes = min(totalBytes, budgets.BlockCacheBytes/8) // Indexes and the minimum of decoded blocks may need the rest.
	scheduler.engine.ReserveCacheBytes(state.cacheBytes - scheduler.stateMemory.cacheBytes)
	scheduler.stateMemory = state
	scheduler.compactions.stateBufferBytes.Store(min(totalBytes-state.cacheBytes, budgets.WriteBufferBytes*3/4))
	scheduler.setMemoryLimits(shards)
}

// setMemoryLimits lets each shard's tombstones take what the others leave of the budget. A shard always
// gets an equal share, so that the purges of one shard cannot block those of another.
func (scheduler *Scheduler) setMemoryLimits(shards []Shard) {
	budgets := &scheduler.Budgets
	freeBytes := budgets.TombstoneBytes - scheduler.stateMemory.tombstoneBytes
	for _, local := range shards {
		if local.ID.IsSystem() { // The system shards must stay writable.
			continue
		}
		limits := replica.MemoryLimits{CrossShardOperationCount: budgets.CrossShardOperationCount}
		if budgets.TombstoneBytes > 0 {
			shareBytes := budgets.TombstoneBytes / scheduler.sweep.totals.shardCount
			limits.TombstoneBytes, limits.UserTombstoneBytes = max(local.usage.tombstoneBytes+freeBytes, shareBytes), shareBytes/userShareDivisor
		}
		local.Replica.SetMemoryLimits(limits)
	}
}

// GetStateMemory returns the last estimates of the memory of the deduplication results and of the range tombstones.
func (scheduler *Scheduler) GetStateMemory() (resultBytes, tombstoneBytes int64) {
	return scheduler.stateMemory.resultBytes, scheduler.stateMemory.tombstoneBytes
}
