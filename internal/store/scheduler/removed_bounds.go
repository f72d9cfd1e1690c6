package scheduler

import (
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// EarlyTargets are watermarks that some files should reach ahead of the schedule, because they may have a purged shard bound.
type EarlyTargets struct {
	Log hlc.Timestamp
	// DirectoryThreshold is a GC threshold for the directory shard that GetMinSystemHistory permits.
	DirectoryThreshold hlc.Timestamp
	// Each of Shards is at most the shard's GC threshold.
	Shards map[identity.ShardID]hlc.Timestamp
}

// SetEarlyTargets replaces the previous targets.
func (schedule *ErasureSchedule) SetEarlyTargets(targets EarlyTargets) { schedule.early = targets }

// SetClusterWatermarks sets the watermarks through which the node's leaders drop their shards' RemovedBounds.
func (schedule *ErasureSchedule) SetClusterWatermarks(cluster watermark.Map) {
	schedule.clusterWatermarks = cluster
}

// getBoundWatermark returns AdvanceGC.ErasedThrough. It is zero if a merge may add other keys before the command is applied.
func (schedule *ErasureSchedule) getBoundWatermark(local Shard) hlc.Timestamp {
	state := local.Replica.GetState()
	if len(state.RemovedBounds)+len(state.LogGaps) == 0 || state.Merge != nil || local.Replica.HasUnappliedChange() {
		return 0
	}
	return state.GetBoundWatermark(schedule.clusterWatermarks)
}

// GetMinSystemHistory returns the history that the system shards log. They keep the cluster's, except that the directory drops the
// rows with a purged bound after this one: the purge has used up one history before the merge replaces those rows.
func (schedule *ErasureSchedule) GetMinSystemHistory() time.Duration {
	return min(max(2*schedule.GetSlack()-minErasureReserve, SweepInterval), schedule.GetHistory())
}

// GetPolicy returns the node's copy of the cluster's policy, or nil.
func (schedule *ErasureSchedule) GetPolicy() *shardpb.GCPolicy { return schedule.policy.Load() }

// GetLogWatermark returns the watermark of the log's files.
func (scheduler *Scheduler) GetLogWatermark() hlc.Timestamp {
	return min(scheduler.log.GetLowestTimestamp(), scheduler.log.GetSetAsideTimestamp())
}

// RemoveSupersededData runs lsm.Engine.RemoveSupersededData on a worker.
func (scheduler *Scheduler) RemoveSupersededData(done func(error)) {
	env.RunTask(scheduler.Executor, scheduler.Loop, env.TaskFlush, scheduler.engine.RemoveSupersededData, done)
}
