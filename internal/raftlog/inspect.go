package raftlog

// GetSyncedIndex returns the index through which the entries are durable. During a Rewrite their earlier copies count.
func (group *Group) GetSyncedIndex() uint64 {
	return max(group.rewrittenIndex, group.baseIndex+uint64(group.countEntriesBefore(group.log.syncedEnd)))
}

// GetLastSequence returns the number of the batch whose sync makes every entry durable, or zero if they are.
func (group *Group) GetLastSequence() uint64 {
	if group.GetSyncedIndex() < group.GetLastIndex() {
		for _, batch := range group.log.batches {
			if group.countEntriesBefore(position{batch.segment.header.Number, batch.getEnd()}) == len(group.slots) {
				return batch.header.sequence
			}
		}
	}
	return 0
}

// Progress changes with each appended entry and each completed sync.
type Progress struct{ AppendedCount, SyncedSequence uint64 }

// GetProgress returns the number of appended entries, and that of the last durable batch.
func (log *Log) GetProgress() Progress { return Progress{log.stats.AppendedCount, log.syncedSequence} }
