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
	// availableTimestamp is the shard's last timestamp before any outage that has made the erasure of its oldest versions late.
	availableTimestamp hlc.Timestamp
}

func (scheduler *Scheduler) measureBackupWait(local Shard, gcTime hlc.Timestamp) {
	wait, state := &local.backupWait, local.Replica.GetState()
	if scheduler.Erasure.canMeetDeadline(max(state.GCThreshold, state.RequestedGCThreshold), state.HighestTimestamp) {
		wait.availableTimestamp = state.HighestTimestamp
	}
	switch {
	case scheduler.getBackupProgress(local) >= gcTime.Add(-scheduler.getShardHistory(local)):
		wait.duration, wait.nextSweepNumber = 0, 0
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
	timeout := scheduler.Erasure.getMaxBackupWait(kept, local.backupWait.availableTimestamp, scheduler.Clock.GetPhysicalTime().Add(-elapsed))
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
	if local.ID.IsSystem() {
		return hlc.MaxTimestamp
	}
	return scheduler.GetChangeProgress(local.Replica.GetState().Descriptor.GetKeySpan())
}

// getMaxBackupWait returns for how long from startTime a GC threshold may stay at threshold. That is at most the history, so it delays
// no version that is deleted after startTime. Of the time until the deadline of the earlier ones it takes a quarter, like getMaxGCLag,
// unless an outage has left too little to meet the deadline of any version that was deleted through availableTimestamp.
func (schedule *ErasureSchedule) getMaxBackupWait(threshold, availableTimestamp, startTime hlc.Timestamp) time.Duration {
	limit := min(maxBackupWait, schedule.GetHistory())
	if !schedule.canMeetDeadline(max(threshold, availableTimestamp), startTime) {
		return limit
	}
	return min(limit, max(time.Duration(schedule.getDeadline(threshold))-time.Duration(startTime), schedule.getMinErasureTime())/4)
}

// canMeetDeadline reports whether an erasure that begins at startTime is in time for a version that was deleted at deleteTimestamp.
func (schedule *ErasureSchedule) canMeetDeadline(deleteTimestamp, startTime hlc.Timestamp) bool {
	return schedule.getDeadline(deleteTimestamp) > startTime.Add(schedule.getMinErasureTime())
}

func (schedule *ErasureSchedule) getDeadline(deleteTimestamp hlc.Timestamp) hlc.Timestamp {
	return deleteTimestamp.Add(schedule.GetHistory() + schedule.getWindow())
}

func (schedule *ErasureSchedule) getMinErasureTime() time.Duration {
	return min(minErasureReserve, schedule.getWindow()/2)
}
