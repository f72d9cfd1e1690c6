package scheduler

import (
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
)

// Deleted rows free their space in three steps: the leader advances the GC threshold, each replica publishes it
// in a checkpoint, and a compaction drops them. The erasure schedule takes hours over these. This file takes
// each step early when that frees space. See journal/space-reclamation.md.

const (
	// spaceCheckSweepCount is how many sweeps pass between two estimates for one shard, unless a disk is full.
	spaceCheckSweepCount = 20
	// A table is rewritten once the first of these fractions is garbage; the second within
	// reclamationBytesPerSecond of output, on a disk with less than roomyDiskFraction available; and the third on a full disk.
	cheapGarbageFraction, budgetedGarbageFraction, fullDiskGarbageFraction = 0.5, 0.1, 0.04
	reclamationBytesPerSecond                                              = 2 << 20
	roomyDiskFraction                                                      = 0.3
	// maxReclamationDebtBytes is how far the output may be ahead of that rate.
	maxReclamationDebtBytes = 512 << 20
)

// isSpaceCheckDue spreads the shards' estimates over the sweeps, because they run on the loop.
func (scheduler *Scheduler) isSpaceCheckDue(local Shard, isDiskFull bool) bool {
	const maxShardsPerSweep = 128
	sweepCount := spaceCheckSweepCount
	if isDiskFull {
		sweepCount = min(1+scheduler.Replicas.GetShardCount()/maxShardsPerSweep, sweepCount)
	}
	return local.isDue(sweepCount)
}

// freesSpace ignores a gain that is small for the node, unless a disk is full.
func (scheduler *Scheduler) freesSpace(local Shard, current, next hlc.Timestamp, isDiskFull bool) bool {
	minBytes := scheduler.WriteBufferBytes / 256
	if isDiskFull {
		minBytes = 0
	}
	return local.Replica.GetMachine().GetTree().FreesSpace(current, next, minBytes)
}

// isEarlyGCDue reports whether a leader should advance its shard to threshold in this sweep, before the next regular step.
func (scheduler *Scheduler) isEarlyGCDue(local Shard, threshold hlc.Timestamp) bool {
	isDiskFull := local.Replica.HasFullDisk()
	return scheduler.isSpaceCheckDue(local, isDiskFull) &&
		scheduler.freesSpace(local, local.Replica.GetState().GCThreshold, threshold, isDiskFull)
}

// reclaimSpace publishes a replica's GC threshold if that frees space, and has its compactions planned again.
func (scheduler *Scheduler) reclaimSpace(local Shard) {
	isDiskFull := scheduler.Disk.IsFull()
	if !scheduler.isSpaceCheckDue(local, isDiskFull) {
		return
	}
	scheduler.RequestCompaction(local.ID, local.ShardState)
	if search := local.Replica.GetMachine().GetTree().PlanShadowSearch(); search != nil {
		scheduler.compactions.shadowSearches = append(scheduler.compactions.shadowSearches, search)
		scheduler.startShadowSearches()
	}
	if scheduler.freesSpace(local, local.Replica.GetCheckpointState().GCThreshold, local.Replica.GetState().GCThreshold, isDiskFull) {
		local.Replica.RequestCheckpoint()
	}
}

// startShadowSearches runs the waiting searches in one task, so that they take at most one worker.
func (scheduler *Scheduler) startShadowSearches() {
	state := &scheduler.compactions
	if state.isSearchingShadows || len(state.shadowSearches) == 0 {
		return
	}
	searches := state.shadowSearches
	state.shadowSearches, state.isSearchingShadows = nil, true
	env.RunTask(scheduler.Executor, scheduler.Loop, env.TaskBackground, func() error {
		for _, search := range searches {
			search()
		}
		return nil
	}, func(error) {
		state.isSearchingShadows = false
		scheduler.startShadowSearches()
	})
}

// mustReleaseLog reports whether the log holds entries older than the history on a full disk. Their rows may be deleted.
func (scheduler *Scheduler) mustReleaseLog(physicalTime hlc.Timestamp) bool {
	return scheduler.Disk.IsFull() && scheduler.log.GetLowestTimestamp() < physicalTime.Add(-scheduler.Erasure.GetHistory())
}

// getSpaceOptions returns the options that the compactions of all shards share.
func (scheduler *Scheduler) getSpaceOptions() lsm.PlanOptions {
	state := &scheduler.compactions
	options := lsm.PlanOptions{
		ToleratesGarbage: !state.isSpaceNeeded, IsDiskFull: scheduler.Disk.IsFull(), MinReclaimedFraction: cheapGarbageFraction,
		MaxReclamationBytes: max(scheduler.Disk.GetCompactionSpace()-state.runningBytes, 0), HasSpaceLimit: true, FanIn: scheduler.MergeFanIn,
	}
	options.DividesTables = state.reclamationDebtBytes < maxReclamationDebtBytes/2 // The other half is for freeing space.
	if options.IsDiskFull {
		options.MinReclaimedFraction = fullDiskGarbageFraction
	} else if usage := scheduler.Disk.GetUsage(); state.reclamationDebtBytes < maxReclamationDebtBytes &&
		float64(usage.AvailableBytes) < roomyDiskFraction*float64(usage.TotalBytes) {
		options.MinReclaimedFraction = budgetedGarbageFraction
	}
	return options
}

// GetSpareBytes returns how much disk space obsolete tables may keep for reuse.
func (scheduler *Scheduler) GetSpareBytes() int64 {
	usage := scheduler.Disk.GetUsage()
	spareBytes := max(scheduler.compactions.tableBytes/8, scheduler.WriteBufferBytes/4)
	if usage.AvailableBytes < 2*(scheduler.Disk.GetReserve(usage)+uint64(spareBytes)) {
		return 0
	}
	return spareBytes
}
