package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// GetBufferBudget returns the present limit of the write buffers. It is safe for concurrent use.
func (scheduler *Scheduler) GetBufferBudget() int64 {
	return scheduler.WriteBufferBytes - scheduler.compactions.stateBufferBytes.Load()
}

// GetPauseDuration returns how long the applies have waited for a flush.
func (scheduler *Scheduler) GetPauseDuration() time.Duration {
	if scheduler.pauseStartTime == 0 {
		return 0
	}
	return scheduler.Loop.GetMonotonicTime() - scheduler.pauseStartTime
}

// CheckBufferGrowth runs after each apply task, because a backlog can fill the buffers within one MaintenanceInterval.
func (scheduler *Scheduler) CheckBufferGrowth() {
	if scheduler.engine.GetBufferBytes()-scheduler.checkedBufferBytes >= scheduler.WriteBufferBytes/32 {
		scheduler.enforceBufferBudget()
	}
}

func (scheduler *Scheduler) enforceBufferBudget() {
	budget := scheduler.GetBufferBudget()
	bufferBytes := scheduler.engine.GetBufferBytes()
	scheduler.checkedBufferBytes = bufferBytes
	pauseBytes, flushBytes := budget*5/4, budget*3/4
	if scheduler.Disk.RefusesPointDeletes() {
		// No new rows arrive, and only applied range deletes and GC thresholds can make room for the buffers.
		// The buffers count against the free space with their size in memory until they are flushed.
		pauseBytes, flushBytes = scheduler.WriteBufferBytes*3/2, budget/8
	}
	isPaused := bufferBytes > pauseBytes
	if !isPaused {
		scheduler.pauseStartTime = 0
	} else if scheduler.pauseStartTime == 0 {
		scheduler.pauseStartTime = scheduler.Loop.GetMonotonicTime()
	}
	scheduler.host.SetApplyPaused(isPaused)
	if excessBytes := bufferBytes - flushBytes; excessBytes > 0 {
		scheduler.flushLargestBuffers(excessBytes)
	}
}

// flushLargestBuffers checkpoints the replicas with the largest write buffers, until the checkpoints
// in flight release excessBytes.
func (scheduler *Scheduler) flushLargestBuffers(excessBytes int64) {
	type candidate struct {
		local       Shard
		bufferBytes int64
	}
	var candidates []candidate
	runningCount := 0
	for local := range scheduler.Replicas.ListRunningShards() {
		bufferBytes := local.Replica.GetMachine().GetTree().GetBufferBytes()
		if local.Replica.IsCheckpointing() {
			excessBytes -= bufferBytes
			runningCount++
		} else if bufferBytes > 0 {
			candidates = append(candidates, candidate{local, bufferBytes})
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.bufferBytes, left.bufferBytes) })
	for _, candidate := range candidates {
		if excessBytes <= 0 || runningCount >= maxCheckpointCount {
			return
		}
		candidate.local.Replica.RequestCheckpoint()
		excessBytes -= candidate.bufferBytes
		runningCount++
	}
}
