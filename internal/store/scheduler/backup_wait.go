package scheduler

import (
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
)

// maxBackupWait is twice the time within which a working node writes a shard's changes, even after a handover.
const maxBackupWait = time.Minute

// backupWait is the time for which a shard has had a leader while its change files ended before the history. It counts sweeps,
// so a pause of the process does not use it up. Followers count too, so an election does not prolong it.
type backupWait struct {
	duration time.Duration
	// nextSweepNumber follows the last sweep that has found the shard waiting, or is zero.
	nextSweepNumber uint64
}

func (scheduler *Scheduler) measureBackupWait(local Shard, gcTime hlc.Timestamp) {
	wait := &local.backupWait
	switch {
	case scheduler.getBackupProgress(local) >= gcTime.Add(-scheduler.getShardHistory(local)):
		*wait = backupWait{}
	case local.Replica.HasLeader():
		if wait.nextSweepNumber == local.previousSweepNumber+1 {
			wait.duration += time.Duration(local.sweepNumber-local.previousSweepNumber) * SweepInterval
		}
		wait.nextSweepNumber = local.sweepNumber + 1
	}
}

// limitThresholdByBackups returns threshold, or a lower one that keeps the changes which no change file has. None is written while
// a shard is unavailable, so the first threshold after a long outage would otherwise remove them before the next round.
func (scheduler *Scheduler) limitThresholdByBackups(local Shard, threshold hlc.Timestamp) hlc.Timestamp {
	state, elapsed := local.Replica.GetState(), local.backupWait.duration
	progress, current := scheduler.getBackupProgress(local), max(state.GCThreshold, state.RequestedGCThreshold)
	kept := max(progress, current)
	if threshold <= kept || state.GCThreshold == 0 {
		return threshold
	}
	timeout := scheduler.Erasure.getMaxBackupWait(kept, scheduler.Clock.GetPhysicalTime().Add(-elapsed))
	if progress < current { // The changes are lost already, unless the node has yet to read the progress after an outage.
		timeout = min(timeout, time.Duration(threshold-current)/4)
	}
	if elapsed < timeout {
		return kept
	}
	return threshold
}

// getBackupProgress returns the timestamp after which the backups may still need the shard's changes.
func (scheduler *Scheduler) getBackupProgress(local Shard) hlc.Timestamp {
	if scheduler.steps.getBackupProgress == nil || local.ID.IsSystem() {
		return hlc.MaxTimestamp
	}
	return scheduler.steps.getBackupProgress(local.Replica.GetState().Descriptor.GetKeySpan())
}

// getMaxBackupWait returns for how long from startTime a GC threshold may stay at threshold. That is at most the history, so it delays
// no version that is deleted after startTime. Of the time until the deadline of the earlier ones it takes a quarter, like getMaxGCLag,
// unless an outage has left too little to meet that deadline.
func (schedule *ErasureSchedule) getMaxBackupWait(threshold, startTime hlc.Timestamp) time.Duration {
	limit, deadline := min(maxBackupWait, schedule.GetHistory()), threshold.Add(schedule.GetHistory()+schedule.getWindow())
	if deadline > startTime.Add(min(minErasureReserve, schedule.getWindow()/2)) {
		return min(limit, time.Duration(deadline-startTime)/4)
	}
	return limit
}
