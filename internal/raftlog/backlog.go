package raftlog

import "time"

// EstimateBacklogDelay returns GetSyncDelay plus the time for the full batches that wait behind the write in progress.
func (log *Log) EstimateBacklogDelay() time.Duration {
	// The first batch is being written, and the last is open.
	return log.GetSyncDelay() + time.Duration(max(len(log.batches)-2, 0))*log.lastSyncDuration
}
