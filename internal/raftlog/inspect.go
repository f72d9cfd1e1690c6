package raftlog

// GetSyncedIndex returns the index through which the entries are durable. It falls while Rewrite is in progress.
func (group *Group) GetSyncedIndex() uint64 {
	return group.baseIndex + uint64(group.countEntriesBefore(group.log.syncedEnd))
}

// GetSequences returns the numbers of the last durable batch and of the last appended one.
func (log *Log) GetSequences() (synced, appended uint64) { return log.syncedSequence, log.lastSequence }
