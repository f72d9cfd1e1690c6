package scheduler

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/replica"
)

// countReplayedEntries returns the number of applied entries that a restart would apply again.
func countReplayedEntries(counted *replica.Replica) int64 {
	return int64(counted.GetState().AppliedIndex) - int64(counted.GetCheckpointState().AppliedIndex)
}

// enforceEntryBudget checkpoints the replicas with the most entries to replay, while the node has too many.
func (scheduler *Scheduler) enforceEntryBudget() {
	appliedCount := int64(scheduler.host.GetStats().AppliedEntries)
	if scheduler.ReplayEntryCount == 0 || appliedCount-scheduler.checkpointedEntryCount <= scheduler.ReplayEntryCount {
		return
	}
	var candidates []*replica.Replica
	excessCount, releasingCount, runningCount := -scheduler.ReplayEntryCount, int64(0), 0
	for local := range scheduler.Replicas.ListRunningShards() {
		entryCount := countReplayedEntries(local.Replica)
		excessCount += entryCount
		if local.Replica.IsCheckpointing() {
			releasingCount += entryCount
			runningCount++
		} else if entryCount > 0 {
			candidates = append(candidates, local.Replica)
		}
	}
	scheduler.checkpointedEntryCount = appliedCount - excessCount - scheduler.ReplayEntryCount
	slices.SortStableFunc(candidates, func(left, right *replica.Replica) int {
		return cmp.Compare(countReplayedEntries(right), countReplayedEntries(left))
	})
	for _, candidate := range candidates {
		if releasingCount >= excessCount || runningCount >= maxCheckpointCount {
			return
		}
		candidate.RequestCheckpoint()
		releasingCount += countReplayedEntries(candidate)
		runningCount++
	}
}
