package scheduler

import "math"

// Nearly every replica pins the log's oldest segment, so its limit alone would make them all checkpoint together, in each cycle.
// Each replica instead checkpoints after its own share of that limit. See journal/time-windows.md.
const minLogShare, maxLogShare = 0.7, 0.95

// checkpointAge measures how much log the node has written since a replica's last checkpoint.
type checkpointAge struct {
	appliedIndex, logWrittenBytes uint64
}

// staggerCheckpoint takes the log's WrittenBytes.
func (scheduler *Scheduler) staggerCheckpoint(local Shard, logWrittenBytes uint64) {
	age, appliedIndex := &local.checkpointAge, local.Replica.GetCheckpointState().AppliedIndex
	if appliedIndex != age.appliedIndex || appliedIndex == local.Replica.GetState().AppliedIndex {
		*age = checkpointAge{appliedIndex, logWrittenBytes}
		return
	}
	_, phase := math.Modf(float64(uint64(local.ID)+uint64(scheduler.Erasure.NodeID)) * math.Phi)
	maxBytes := float64(scheduler.LogBytes) * (minLogShare + phase*(maxLogShare-minLogShare))
	if float64(logWrittenBytes-age.logWrittenBytes) > maxBytes && !local.Replica.IsCheckpointing() {
		local.Replica.RequestCheckpoint()
	}
}
