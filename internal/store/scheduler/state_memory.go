package scheduler

import (
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// maxUnpublishedStateBytes bounds the deduplication results and tombstones that a replica's next checkpoint or split writes anew.
const maxUnpublishedStateBytes = 4 << 20

// evictionInterval separates the early evictions of one shard's results.
const evictionInterval = 5 * time.Second

// userShareDivisor gives the part of a shard's equal share of the tombstone budget that each user can always take.
const userShareDivisor = 8

// stateMemory describes the deduplication results and tombstones of all replicas. They and the seals cannot be evicted,
// so they take up to an eighth of the block cache, and then up to three quarters of the write buffers.
type stateMemory struct {
	resultBytes, tombstoneBytes int64
	// cacheBytes is what they have taken from the block cache.
	cacheBytes int64
}

// chargeStateMemory updates stateMemory, and the limits of shards.
func (scheduler *Scheduler) chargeStateMemory(shards []Shard) {
	state := stateMemory{resultBytes: scheduler.sweep.totals.resultBytes, tombstoneBytes: scheduler.sweep.totals.tombstoneBytes}
	budgets, totalBytes := &scheduler.Budgets, state.resultBytes+state.tombstoneBytes+scheduler.sweep.totals.sealBytes
	state.cacheBytes = min(totalBytes, budgets.BlockCacheBytes/8) // Indexes and the minimum of decoded blocks may need the rest.
	scheduler.engine.ReserveCacheBytes(state.cacheBytes - scheduler.stateMemory.cacheBytes)
	scheduler.stateMemory = state
	scheduler.compactions.stateBufferBytes.Store(min(totalBytes-state.cacheBytes, budgets.WriteBufferBytes*3/4))
	scheduler.setMemoryLimits(shards)
}

// setMemoryLimits lets each shard take what the others leave of each budget. A shard always
// gets an equal share, so that the purges of one shard cannot block those of another.
func (scheduler *Scheduler) setMemoryLimits(shards []Shard) {
	budgets, totals := &scheduler.Budgets, &scheduler.sweep.totals
	computeLimit := func(budgetBytes, othersBytes int64) int64 {
		return max(budgetBytes-othersBytes, budgetBytes/totals.shardCount)
	}
	for _, local := range shards {
		if local.ID.IsSystem() { // The system shards must stay writable.
			continue
		}
		otherTombstoneBytes := totals.tombstoneBytes - local.usage.tombstoneBytes
		local.Replica.SetMemoryLimits(replica.MemoryLimits{
			CrossShardOperationCount: budgets.CrossShardOperationCount,
			TombstoneBytes:           computeLimit(budgets.TombstoneBytes, otherTombstoneBytes),
			UserTombstoneBytes:       budgets.TombstoneBytes / totals.shardCount / userShareDivisor,
			MaxTombstoneBytes:        computeLimit(budgets.MaxTombstoneBytes, otherTombstoneBytes),
			SealBytes:                computeLimit(budgets.SealBytes, totals.sealBytes-local.usage.sealBytes),
			ResultBytes:              computeLimit(scheduler.getResultBudget(), totals.resultBytes-local.usage.resultBytes),
		})
	}
}

// getResultBudget lets the results use most of the tombstone budget while no tombstones need it.
func (scheduler *Scheduler) getResultBudget() int64 {
	return max(scheduler.Budgets.ResultBytes, scheduler.Budgets.TombstoneBytes*7/8-scheduler.sweep.totals.tombstoneBytes)
}

// evictResults makes a leader whose stored results exceed their limit evict them, without a step of the GC threshold.
func (scheduler *Scheduler) evictResults(local Shard, now time.Duration) {
	isNodeAboveBudget := scheduler.sweep.totals.resultBytes > scheduler.getResultBudget()
	if leader := local.Replica; isNodeAboveBudget && now >= local.nextEvictionTime && leader.ExceedsResultMemory() {
		local.nextEvictionTime = now + evictionInterval
		advance := scheduler.Erasure.newAdvance(local, leader.GetState().RequestedGCThreshold)
		leader.Propose(&shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: advance}}, func(shard.Result) {})
	}
}

// getErasureTarget returns the watermark to which a shard with readThreshold should erase. Once tombstones take half of their budget,
// a shard with many does not keep them for the erasure deadline. That rewrites a table at most once in each history.
func (scheduler *Scheduler) getErasureTarget(local Shard, readThreshold, physicalTime hlc.Timestamp) hlc.Timestamp {
	target := scheduler.Erasure.getShardTarget(local.ID, readThreshold, physicalTime)
	halfBudgetBytes, totals := scheduler.Budgets.TombstoneBytes/2, &scheduler.sweep.totals
	if halfBudgetBytes == 0 || min(totals.tombstoneBytes, local.usage.tombstoneBytes*totals.shardCount) < halfBudgetBytes {
		return target
	}
	return max(target, readThreshold-readThreshold%hlc.Timestamp(scheduler.Erasure.GetHistory()))
}

// GetStateMemory returns the last estimates of the memory of the deduplication results and of the range tombstones.
func (scheduler *Scheduler) GetStateMemory() (resultBytes, tombstoneBytes int64) {
	return scheduler.stateMemory.resultBytes, scheduler.stateMemory.tombstoneBytes
}
