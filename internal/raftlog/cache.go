package raftlog

import (
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

const (
	// cachedEntryOverhead approximates the memory of a raft.Entry without its data.
	cachedEntryOverhead = 128
	// maxReadGapBytes is how much unrelated data one read may span to save a system call.
	maxReadGapBytes = 2048
)

func getCacheCost(entry raft.Entry) int64 { return int64(len(entry.Data)) + cachedEntryOverhead }

func (group *Group) getUncachedCount() int { return len(group.slots) - len(group.cache) }

// IsUncached reports whether the entry at index is in the log, and only in its files.
func (group *Group) IsUncached(index uint64) bool {
	return index > group.baseIndex && index <= group.baseIndex+uint64(group.getUncachedCount())
}

// GetEntries returns the entries in [low, high) that fit in maxBytes, and at least one. The slice is valid until
// the log changes. It reads entries that are neither cached nor prefetched from the files.
// If that fails, it also calls OnFailure.
func (group *Group) GetEntries(low, high uint64, maxBytes int) ([]raft.Entry, error) {
	if low <= group.baseIndex || low > high || high > group.GetLastIndex()+1 {
		return nil, fmt.Errorf("the log of shard %d holds (%d, %d], not [%d, %d)", group.key.ShardID, group.baseIndex, group.GetLastIndex(), low, high)
	}
	start, end := group.findSlots(low, high, maxBytes)
	uncachedCount := group.getUncachedCount()
	if start >= uncachedCount {
		return slices.Clip(group.cache[start-uncachedCount : end-uncachedCount]), nil
	}
	entries := make([]raft.Entry, 0, end-start)
	for readEnd := min(end, uncachedCount); start+len(entries) < readEnd; {
		entry, isFound := group.takePrefetchedEntry(start + len(entries))
		if isFound {
			entries = append(entries, entry)
			continue
		}
		var err error
		if entries, err = group.readAdjacentEntries(entries, start+len(entries), readEnd); err != nil {
			group.log.reportFailure(err)
			return nil, err
		}
	}
	return append(entries, group.cache[:max(end-uncachedCount, 0)]...), nil
}

// findSlots returns the slots of the entries in [low, high) that fit in maxBytes, and at least one.
func (group *Group) findSlots(low, high uint64, maxBytes int) (start, end int) {
	start = int(low - group.baseIndex - 1)
	end, size := start, 0
	for ; end < start+int(high-low); end++ {
		if size += int(group.slots[end].length) + raft.EntryOverheadBytes; size > maxBytes && end > start {
			break
		}
	}
	return start, end
}

// countAdjacentSlots returns the size of the prefix of slots[start:end] that one read covers, and that read's length.
func (group *Group) countAdjacentSlots(start, end int) (count int, length uint32) {
	first := group.slots[start]
	endOffset, count := first.offset+first.length, 1
	for _, next := range group.slots[start+1 : end] {
		if next.segment != first.segment || next.offset-endOffset > maxReadGapBytes {
			break
		}
		endOffset, count = next.offset+next.length, count+1
	}
	return count, endOffset - first.offset
}

// readAdjacentEntries appends the entries of the prefix of slots[start:end] that one read covers.
func (group *Group) readAdjacentEntries(entries []raft.Entry, start, end int) ([]raft.Entry, error) {
	first := group.slots[start]
	count, length := group.countAdjacentSlots(start, end)
	buffer := make([]byte, length)
	if readCount, err := group.log.getSegment(first.segment).file.ReadAt(buffer, int64(first.offset)); readCount < len(buffer) {
		return nil, fmt.Errorf("read log segment %d at offset %d: %w", first.segment, first.offset, err)
	}
	for number, location := range group.slots[start : start+count] {
		data := buffer[location.offset-first.offset:][:location.length:location.length]
		if actual := computeChecksum(data); actual != location.checksum {
			return nil, fmt.Errorf("%w: segment %d: checksum mismatch at offset %d: expected %#08x, actual %#08x",
				ErrCorruption, location.segment, location.offset, location.checksum, actual)
		}
		entries = append(entries, raft.Entry{Term: location.term, Index: group.baseIndex + uint64(start+number) + 1, Data: data})
	}
	group.log.stats.CacheMissCount += uint64(count)
	return entries, nil
}

// ReleaseCache frees the memory of the durable entries up to index. They stay readable.
func (group *Group) ReleaseCache(index uint64) {
	if index <= group.baseIndex+uint64(group.getUncachedCount()) {
		return
	}
	count := int(min(index, group.GetLastIndex()) - group.baseIndex)
	if count > 0 && !group.slots[count-1].endsBy(group.log.syncedEnd) && len(group.log.batches) > 0 {
		count = min(count, group.countEntriesBefore(group.log.syncedEnd))
	}
	group.uncachePrefix(count)
}

// uncachePrefix removes the entries of the first slotCount slots from the cache.
func (group *Group) uncachePrefix(slotCount int) {
	count := slotCount - group.getUncachedCount()
	if count <= 0 {
		return
	}
	group.log.releaseEntries(group.cache[:count])
	if kept := group.cache[count:]; len(kept) <= count {
		// Moving a short remainder to the front lets the steady state reuse one array.
		group.cache = group.cache[:copy(group.cache, kept)]
		clear(kept)
	} else {
		group.cache = kept
	}
}

func (log *Log) releaseEntries(entries []raft.Entry) {
	for _, entry := range entries {
		log.stats.CacheBytes -= getCacheCost(entry)
	}
	clear(entries)
}

// evictEntries halves every group's cache until the total is within the limit, or not durable.
func (log *Log) evictEntries() {
	for log.stats.CacheBytes > log.options.CacheBytes+log.replayAllowance {
		bytesBefore := log.stats.CacheBytes
		for _, group := range log.groups {
			group.ReleaseCache(group.GetLastIndex() - uint64(len(group.cache)/2))
		}
		if log.stats.CacheBytes == bytesBefore {
			return
		}
		log.stats.CacheEvictionCount++
	}
}
