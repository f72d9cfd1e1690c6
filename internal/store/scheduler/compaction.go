package scheduler

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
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
	// While the node lacks cores or disk bandwidth, compactions that are not urgent yield to requests, with these values
	// instead. See journal/overload-recovery.md.
	minYieldingBytesPerSecond = 4 << 20
	maxYieldingDelay          = 30 * time.Second
	// While log writes queue for longer than toleratedQueueDelay, flushes and compactions each write only bytesPerQueueDelay
	// in the time of the excess. The tolerance covers the wait for the loop's next cycle.
	toleratedQueueDelay = 2 * time.Millisecond
	bytesPerQueueDelay  = 64 << 10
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

type compactionRequest struct {
	id    identity.ShardID
	state *ShardState
}

type compactionState struct {
	// requests has the shards with needsCompaction.
	requests []compactionRequest
	// queue has the requests for which the last startCompactions had no slot, most urgent first. They are also in requests.
	queue []compactionRequest
	// queueAge counts the calls of EnforceBudgets since the last startCompactions.
	queueAge                 int
	running                  []*lsm.Compaction
	runningBytes, tableBytes int64
	// isSpaceNeeded is set while the node has too much garbage, or a full disk.
	isSpaceNeeded bool
	// reclamationDebtBytes is how far the rewrites of single tables are ahead of their budget.
	reclamationDebtBytes int64
	// shadowSearches are the results of lsm.Tree.PlanShadowSearch that have not started.
	shadowSearches     []func()
	isSearchingShadows bool
	// backlogBytes is the sum of getDueBytes over the running and the waiting compactions.
	backlogBytes atomic.Int64
	// stateBufferBytes is what tombstones and deduplication results have taken from the write buffers' budget.
	stateBufferBytes atomic.Int64
	// isUrgent is set while space is needed, or a shard is behind the erasure schedule.
	isUrgent                    atomic.Bool
	flushPacer, compactionPacer pacer
}

func (scheduler *Scheduler) pauseTask(pacer *pacer, costSeconds float64) {
	if pause := pacer.reserveTime(scheduler.Loop.GetMonotonicTime(), time.Duration(costSeconds*float64(time.Second))); pause > 0 {
		scheduler.Executor.PauseTask(pause)
	}
}

// PaceFlush runs in a checkpoint's task. Its pauses shrink to nothing as the write buffers grow from
// the flush threshold to their budget.
func (scheduler *Scheduler) PaceFlush(byteCount int) {
	budget := float64(scheduler.GetBufferBudget())
	headroom := min(max(4*(1-float64(scheduler.engine.GetBufferBytes())/budget), 0), 1)
	rate := min(max(budget/16, minTableBytesPerSecond), max(scheduler.computeDiskRate(), minYieldingBytesPerSecond))
	scheduler.pauseTask(&scheduler.compactions.flushPacer, headroom*float64(byteCount)/rate)
}

// computeDiskRate returns the bytes per second that the log's queue delay permits, or +Inf. It is safe for concurrent use.
func (scheduler *Scheduler) computeDiskRate() float64 {
	return bytesPerQueueDelay / max(scheduler.log.EstimateQueueDelay()-toleratedQueueDelay, 0).Seconds()
}

// PaceCompaction runs in a compaction's task.
func (scheduler *Scheduler) PaceCompaction(byteCount int) {
	state := &scheduler.compactions
	scheduler.pauseTask(&state.compactionPacer, float64(byteCount)/scheduler.ComputeCompactionRate(state.backlogBytes.Load()))
}

// ComputeCompactionRate returns bytes per second. It is safe for concurrent use.
func (scheduler *Scheduler) ComputeCompactionRate(backlogByteCount int64) float64 {
	state := &scheduler.compactions
	backlogBytes, slack := float64(backlogByteCount), scheduler.Erasure.GetSlack()
	maxRate := max(backlogBytes/min(slack/3, maxCompactionDelay).Seconds(), minTableBytesPerSecond)
	minRate := max(backlogBytes/maxYieldingDelay.Seconds(), minYieldingBytesPerSecond)
	if state.isUrgent.Load() {
		minRate = maxRate / 2
	} else if scheduler.Executor.IsSaturated() {
		maxRate = max(backlogBytes/slack.Seconds(), minRate)
	}
	return min(max(scheduler.computeDiskRate(), minRate), maxRate)
}

// getDueBytes returns the input of plan that is due within maxCompactionDelay. An erasure that is on schedule has a
// third of a unit of slack, which is 50 minutes by default.
func (scheduler *Scheduler) getDueBytes(plan *lsm.Compaction) int64 {
	if plan.HasNoDeadline {
		return 0
	}
	if !plan.IsErasure || scheduler.compactions.isUrgent.Load() {
		return plan.InputBytes
	}
	return int64(float64(plan.InputBytes) * min(maxCompactionDelay.Seconds()/(scheduler.Erasure.GetSlack()/3).Seconds(), 1))
}

// updateUrgency decides whether the node has too much garbage, and whether compactions are urgent.
func (scheduler *Scheduler) updateUrgency() {
	state, totals := &scheduler.compactions, scheduler.sweep.totals
	wasSpaceNeeded := state.isSpaceNeeded
	state.tableBytes = totals.tableBytes
	state.reclamationDebtBytes = max(state.reclamationDebtBytes-int64(reclamationBytesPerSecond*SweepInterval.Seconds()), 0)
	state.isSpaceNeeded = scheduler.Disk.IsFull() || float64(totals.garbageBytes) > maxNodeGarbageFraction*float64(totals.tableBytes)
	state.isUrgent.Store(state.isSpaceNeeded || totals.lateErasureCount > 0)
	if state.isSpaceNeeded && !wasSpaceNeeded {
		for local := range scheduler.Replicas.ListRunningShards() {
			scheduler.RequestCompaction(local.ID, local.ShardState)
		}
	}
}

// RequestCompaction makes the scheduler plan the compactions of the shard id again.
func (scheduler *Scheduler) RequestCompaction(id identity.ShardID, state *ShardState) {
	if !state.needsCompaction {
		state.needsCompaction = true
		scheduler.compactions.requests = append(scheduler.compactions.requests, compactionRequest{id, state})
	}
}

// planCompaction returns the plan for request, or nil.
func (scheduler *Scheduler) planCompaction(request compactionRequest, options lsm.PlanOptions, physicalTime hlc.Timestamp) (Shard, *lsm.Compaction) {
	local, _ := scheduler.Replicas.FindRunningShard(request.id)
	if local.ShardState != request.state || local.isCompacting {
		return local, nil
	}
	options.ReadThreshold = local.Replica.GetCheckpointState().GetReadThreshold()
	options.EraseThrough = scheduler.getErasureTarget(local, options.ReadThreshold, physicalTime)
	options.IsErasureImminent = !scheduler.compactions.isSpaceNeeded &&
		scheduler.Erasure.isErasureImminent(local.ID, local.Replica.GetState().GCThreshold, physicalTime)
	return local, local.Replica.GetMachine().GetTree().PlanCompaction(options)
}

// startCompactions plans every request, runs the most urgent compactions up to the budget, queues the others, and sets their rate.
func (scheduler *Scheduler) startCompactions() {
	type candidate struct {
		local Shard
		plan  *lsm.Compaction
	}
	var candidates []candidate
	state, physicalTime := &scheduler.compactions, scheduler.Clock.GetPhysicalTime()
	backlogBytes, options := int64(0), scheduler.getSpaceOptions()
	for _, plan := range state.running {
		backlogBytes += scheduler.getDueBytes(plan)
	}
	for _, request := range state.requests {
		local, plan := scheduler.planCompaction(request, options, physicalTime)
		// A replica that is opened later makes a request.
		request.state.needsCompaction = local.ShardState == request.state && (plan != nil || local.isCompacting)
		if plan != nil {
			candidates = append(candidates, candidate{local, plan})
			backlogBytes += scheduler.getDueBytes(plan)
		}
	}
	state.requests = slices.DeleteFunc(state.requests, func(request compactionRequest) bool { return !request.state.needsCompaction })
	state.backlogBytes.Store(backlogBytes)
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.plan.Priority, left.plan.Priority) })
	state.queue, state.queueAge = nil, 0
	for _, next := range candidates {
		if len(state.running) < scheduler.CompactionCount {
			scheduler.runCompaction(next.local, next.plan)
		} else {
			state.queue = append(state.queue, compactionRequest{next.local.ID, next.local.ShardState})
		}
	}
}

// fillCompactionSlots starts queued compactions with new plans. It plans every request only once the queue is empty,
// so that a burst of checkpoints and compactions takes linear time.
func (scheduler *Scheduler) fillCompactionSlots() {
	state := &scheduler.compactions
	for len(state.running) < scheduler.CompactionCount {
		if len(state.queue) == 0 {
			scheduler.startCompactions()
			return
		}
		request := state.queue[0]
		state.queue = state.queue[1:]
		if local, plan := scheduler.planCompaction(request, scheduler.getSpaceOptions(), scheduler.Clock.GetPhysicalTime()); plan != nil {
			scheduler.runCompaction(local, plan)
		}
	}
}

func (scheduler *Scheduler) runCompaction(local Shard, compaction *lsm.Compaction) {
	compacted, state := local.Replica, &scheduler.compactions
	scheduler.Logger.Debug("compacting", "shard", local.ID, "input_bytes", compaction.InputBytes, "priority", compaction.Priority)
	local.isCompacting = true
	state.running = append(state.running, compaction)
	state.runningBytes += compaction.InputBytes
	env.RunTask(scheduler.Executor, scheduler.Loop, env.TaskBackground, compaction.Run, func(err error) {
		state.running = slices.DeleteFunc(state.running, func(other *lsm.Compaction) bool { return other == compaction })
		state.runningBytes -= compaction.InputBytes
		switch {
		case errors.Is(err, syscall.ENOSPC):
			scheduler.Loop.Schedule(SweepInterval, func() { local.isCompacting = false })
			return
		case errors.Is(err, table.ErrUnreadable):
			scheduler.Scrubber.ReportStorageError(compacted.GetMachine(), err)
			scheduler.Loop.Schedule(min(scrubRetryDelay, scheduler.Erasure.GetSlack()), func() { local.isCompacting = false })
			return
		case err != nil:
			scheduler.Replicas.HandleStorageError(compacted, err)
		}
		state.reclamationDebtBytes += compaction.ReclamationBytes
		local.isCompacting = false
		scheduler.fillCompactionSlots()
	})
}
