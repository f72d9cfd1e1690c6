package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/table"
)

// Tables are written no faster than their backlog requires, because a log sync waits for whatever
// the disk is writing, and the replicas of a shard tend to write at the same time.
// See journal/table-writes-and-log-syncs.md.
const (
	minTableBytesPerSecond = 32 << 20
	// maxCompactionDelay is the time in which the compactions that are due would end at their rate.
	maxCompactionDelay = 10 * time.Second
	// While the node lacks cores, compactions that are not urgent yield to requests, with these values
	// instead. See journal/overload-recovery.md.
	minYieldingBytesPerSecond = 4 << 20
	maxYieldingDelay          = 30 * time.Second
	// Below maxNodeGarbageFraction of garbage in all tables, a shard keeps more before it is rewritten.
	maxNodeGarbageFraction = 0.25
)

// pacer spaces the writes of several tasks. It is safe for concurrent use.
type pacer struct {
	mutex sync.Mutex
	// endTime is when the writes so far are paid for.
	endTime time.Duration
}

// reserveTime returns how long a task must pause after a write that takes cost at the permitted rate.
func (pacer *pacer) reserveTime(now, cost time.Duration) time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	// The upper bound lets a higher rate take effect at once.
	pacer.endTime = min(max(pacer.endTime+cost, now), now+cost*maxCheckpointCount)
	return pacer.endTime - now
}

type compactionState struct {
	runningCount             int
	runningBytes, tableBytes int64
	// isSpaceNeeded is set while the node has too much garbage, or a full disk.
	isSpaceNeeded bool
	// reclamationDebtBytes is how far the rewrites of single tables are ahead of their budget.
	reclamationDebtBytes int64
	// backlogBytes is the input of the running and the waiting compactions.
	backlogBytes atomic.Int64
	// stateBufferBytes is what tombstones and deduplication results have taken from the write buffers' budget.
	stateBufferBytes atomic.Int64
	// isUrgent is set while space is needed, or a shard is behind the erasure schedule.
	isUrgent                    atomic.Bool
	flushPacer, compactionPacer pacer
}

func (store *Store) pauseTask(pacer *pacer, costSeconds float64) {
	if pause := pacer.reserveTime(store.options.Loop.GetMonotonicTime(), time.Duration(costSeconds*float64(time.Second))); pause > 0 {
		store.options.Executor.PauseTask(pause)
	}
}

// paceFlush runs in a checkpoint's task. Its pauses shrink to nothing as the write buffers grow from
// the flush threshold to their budget.
func (store *Store) paceFlush(byteCount int) {
	budget := float64(store.getBufferBudget())
	headroom := min(max(4*(1-float64(store.engine.GetBufferBytes())/budget), 0), 1)
	store.pauseTask(&store.maintenance.compactions.flushPacer, headroom*float64(byteCount)/max(budget/16, minTableBytesPerSecond))
}

// paceCompaction runs in a compaction's task.
func (store *Store) paceCompaction(byteCount int) {
	store.pauseTask(&store.maintenance.compactions.compactionPacer, float64(byteCount)/store.getCompactionRate())
}

// getCompactionRate returns bytes per second. It is safe for concurrent use.
func (store *Store) getCompactionRate() float64 {
	state := &store.maintenance.compactions
	backlogBytes, slack := float64(state.backlogBytes.Load()), store.getErasureSlack()
	if !state.isUrgent.Load() && store.options.Executor.IsSaturated() {
		return max(backlogBytes/min(slack, maxYieldingDelay).Seconds(), minYieldingBytesPerSecond)
	}
	return max(backlogBytes/min(slack/3, maxCompactionDelay).Seconds(), minTableBytesPerSecond)
}

// measureGarbage decides whether the shards that are not being compacted hold too much garbage, and
// whether compactions are urgent.
func (store *Store) measureGarbage() {
	var tableBytes, garbageBytes int64
	// A short deadline has no time for a compaction that starts only at the target.
	erasureTarget := store.getErasureTarget(store.options.Clock.GetPhysicalTime()).Add(max(minErasureReserve-store.getErasureSlack(), 0))
	isErasureLate := false
	for local := range store.listReplicas() {
		tree := local.replica.GetMachine().GetTree()
		stats := tree.GetStats()
		heldTimestamp := local.replica.GetState().GCPolicy.GetHeldTimestamp(local.span)
		isErasureLate = isErasureLate || tree.GetErasedThrough() < min(erasureTarget, heldTimestamp)
		if tableBytes += stats.TableBytes; !local.isCompacting {
			garbageBytes += stats.GarbageBytes
		}
	}
	state := &store.maintenance.compactions
	wasSpaceNeeded := state.isSpaceNeeded
	state.tableBytes = tableBytes
	state.reclamationDebtBytes = max(state.reclamationDebtBytes-int64(reclamationBytesPerSecond*sweepInterval.Seconds()), 0)
	state.isSpaceNeeded = store.maintenance.isDiskFull || float64(garbageBytes) > maxNodeGarbageFraction*float64(tableBytes)
	state.isUrgent.Store(state.isSpaceNeeded || isErasureLate)
	if state.isSpaceNeeded && !wasSpaceNeeded {
		for local := range store.listReplicas() {
			local.needsCompaction = true
		}
	}
}

// startCompactions runs the most urgent compactions, up to the budget, and sets their rate.
func (store *Store) startCompactions() {
	type candidate struct {
		local *localShard
		plan  *lsm.Compaction
	}
	var candidates []candidate
	state, physicalTime := &store.maintenance.compactions, store.options.Clock.GetPhysicalTime()
	backlogBytes, options := state.runningBytes, store.getSpaceOptions()
	for local := range store.listReplicas() {
		if !local.needsCompaction || local.isCompacting {
			continue
		}
		options.ReadThreshold = local.replica.GetCheckpointState().GetReadThreshold()
		options.EraseThrough = store.getShardErasureTarget(local.id, options.ReadThreshold, physicalTime)
		plan := local.replica.GetMachine().GetTree().PlanCompaction(options)
		if local.needsCompaction = plan != nil; plan != nil {
			candidates = append(candidates, candidate{local, plan})
			backlogBytes += plan.InputBytes
		}
	}
	state.backlogBytes.Store(backlogBytes)
	for len(candidates) > 0 && state.runningCount < store.options.Budgets.CompactionCount {
		best := slices.MaxFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.plan.Priority, right.plan.Priority) })
		candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other == best })
		store.runCompaction(best.local, best.plan)
	}
}

func (store *Store) runCompaction(local *localShard, compaction *lsm.Compaction) {
	compacted, state := local.replica, &store.maintenance.compactions
	store.options.Logger.Debug("compacting", "shard", local.id, "input_bytes", compaction.InputBytes, "priority", compaction.Priority)
	local.isCompacting = true
	state.runningCount++
	state.runningBytes += compaction.InputBytes
	store.runTask(env.TaskBackground, compaction.Run, func(err error) {
		state.runningCount--
		state.runningBytes -= compaction.InputBytes
		switch {
		case errors.Is(err, syscall.ENOSPC):
			store.options.Loop.Schedule(sweepInterval, func() { local.isCompacting = false })
			return
		case errors.Is(err, table.ErrUnreadable):
			store.ReportStorageError(compacted.GetMachine(), err)
			store.options.Loop.Schedule(min(scrubRetryDelay, store.getErasureSlack()), func() { local.isCompacting = false })
			return
		case err != nil:
			store.handleStorageError(compacted, err)
		}
		state.reclamationDebtBytes += compaction.ReclamationBytes
		local.isCompacting = false
		store.startCompactions()
	})
}
