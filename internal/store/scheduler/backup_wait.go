package scheduler

import (
	"slices"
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
	// availableRanges has the timestamps at which the shard may have deleted a version, in ascending order.
	// It omits only outages, from the first that has made the erasure of the oldest versions late.
	availableRanges []timestampRange
}

type timestampRange struct{ first, last hlc.Timestamp }

// recordTimestamp adds the shard's highest timestamp to availableRanges. isTimely says that the oldest deadline can still be met at that time.
func (wait *backupWait) recordTimestamp(highest hlc.Timestamp, isTimely bool) {
	switch lastIndex := len(wait.availableRanges) - 1; {
	case isTimely:
		wait.availableRanges = append(wait.availableRanges[:0], timestampRange{0, highest})
	case lastIndex < 0: // An earlier process may have been waiting.
		wait.availableRanges = []timestampRange{{highest.Add(-maxBackupWait), highest}}
	case highest <= wait.availableRanges[lastIndex].last.Add(minErasureReserve) || wait.duration >= maxBackupWait:
		wait.availableRanges[lastIndex].last = highest
	default:
		wait.availableRanges = append(wait.availableRanges, timestampRange{highest, highest})
	}
}

func (scheduler *Scheduler) measureBackupWait(local Shard, gcTime hlc.Timestamp) {
	wait, state := &local.backupWait, local.Replica.GetState()
	progress := scheduler.getBackupProgress(local)
	oldest := max(state.GCThreshold, state.RequestedGCThreshold, min(progress, state.HighestTimestamp))
	wait.recordTimestamp(state.HighestTimestamp, scheduler.Erasure.canMeetDeadline(oldest, state.HighestTimestamp))
	switch {
	case progress >= gcTime.Add(-scheduler.getShardHistory(local)):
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
	now := scheduler.Clock.GetPhysicalTime()
	timeout := scheduler.Erasure.getMaxBackupWait(kept, threshold, local.backupWait.availableRanges, now.Add(-elapsed))
	if progress < current { // The changes are lost already, unless the node has yet to read the progress after an outage.
		historyStart := max(threshold, now.Add(-scheduler.getShardHistory(local))) // A new process's first thresholds omit the outage.
		timeout = min(timeout, time.Duration(historyStart-current)/4)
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

// getMaxBackupWait returns for how long from startTime a GC threshold may stay at kept instead of threshold. That is at most the history,
// so it delays no version that is deleted after startTime. Of the time until the first deadline of the delayed ones it takes a quarter,
// like getMaxGCLag. It ignores those of availableRanges in which an outage has left too little time to meet any deadline.
func (schedule *ErasureSchedule) getMaxBackupWait(kept, threshold hlc.Timestamp, availableRanges []timestampRange, startTime hlc.Timestamp) time.Duration {
	limit, oldest := min(maxBackupWait, schedule.GetHistory()), kept
	if !schedule.canMeetDeadline(kept, startTime) {
		index := slices.IndexFunc(availableRanges, func(available timestampRange) bool { return schedule.canMeetDeadline(available.last, startTime) })
		if index < 0 || availableRanges[index].first > threshold {
			return limit
		}
		oldest = max(kept, availableRanges[index].first)
	}
	return min(limit, max(time.Duration(schedule.getDeadline(oldest))-time.Duration(startTime), schedule.getMinErasureTime())/4)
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
