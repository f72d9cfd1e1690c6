package raftlog

import (
	"slices"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

// The entries of a group are scattered over the segments, so reading them again would take a system call for each.
// Open therefore caches those that no checkpoint covers. See journal/restart-replay.md.

// prepareReplay computes the checksums of the entries of one segment. Unless getCheckpointIndex is nil, it also copies
// the records that end after their group's checkpoint to one buffer per group. It is safe for concurrent use.
func prepareReplay(records []Record, getCheckpointIndex func(GroupKey) uint64) {
	type groupBuffer struct {
		checkpointIndex uint64
		byteCount       int
		data            []byte
	}
	buffersByKey, recordBuffers := map[GroupKey]*groupBuffer{}, make([]*groupBuffer, len(records))
	for index := range records {
		record := &records[index]
		if getCheckpointIndex == nil || len(record.Entries) == 0 {
			continue
		}
		buffer := buffersByKey[record.Key]
		if buffer == nil {
			buffer = &groupBuffer{checkpointIndex: getCheckpointIndex(record.Key)}
			buffersByKey[record.Key] = buffer
		}
		if record.PreviousIndex+uint64(len(record.Entries)) > buffer.checkpointIndex {
			record.isCopied, recordBuffers[index] = true, buffer
			for _, entry := range record.Entries {
				buffer.byteCount += len(entry.Data)
			}
		}
	}
	for index, buffer := range recordBuffers {
		if buffer != nil && buffer.data == nil {
			buffer.data = make([]byte, 0, buffer.byteCount)
		}
		for position := range records[index].Entries {
			entry := &records[index].Entries[position]
			entry.checksum = computeChecksum(entry.Data)
			if buffer != nil {
				buffer.data = append(buffer.data, entry.Data...)
				entry.Data = slices.Clip(buffer.data[len(buffer.data)-len(entry.Data):])
			}
		}
	}
}

// replayEntries appends the entries of record, which prepareReplay has processed.
func (group *Group) replayEntries(segment *segment, record *Record) {
	if !record.isCopied && len(record.Entries) > 0 {
		group.uncachePrefix(len(group.slots)) // The cache must remain a suffix.
	}
	for _, entry := range record.Entries {
		group.addSlot(segment, entry)
		if record.isCopied {
			cached := raft.Entry{Term: entry.Term, Index: group.GetLastIndex(), Data: entry.Data}
			group.cache = append(group.cache, cached)
			group.log.stats.CacheBytes += getCacheCost(cached)
			group.replayedIndex = cached.Index
		}
	}
}

// ReleaseReplayedEntries is ReleaseCache for the entries that Open cached. Once applied, they are not kept for
// a lagging follower, because the write buffers need their memory.
func (group *Group) ReleaseReplayedEntries(appliedIndex uint64) {
	group.ReleaseCache(min(appliedIndex, group.replayedIndex))
}

// reduceReplayAllowance gives up the part of Options.ReplayBytes that the cache no longer uses.
func (log *Log) reduceReplayAllowance() {
	log.replayAllowance = min(log.replayAllowance, max(log.stats.CacheBytes-log.options.CacheBytes/2, 0))
}
