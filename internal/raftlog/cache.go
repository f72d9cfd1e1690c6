package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// cachedEntryOverhead approximates the memory of a raftpb.Entry without its data.
	cachedEntryOverhead = 128
	// encodedEntryOverhead bounds the serialized size of a raftpb.Entry without its data.
	encodedEntryOverhead = 32
	// maxReadGapBytes is how much unrelated data one read may span to save a system call.
	maxReadGapBytes = 2048
)

func getCacheCost(entry *raftpb.Entry) int64 { return int64(len(entry.Data)) + cachedEntryOverhead }

func (group *Group) getUncachedCount() int { return len(group.slots) - len(group.cache) }

// IsUncached reports whether the entry at index is in the log, and only in its files.
func (group *Group) IsUncached(index uint64) bool {
	return index > group.baseIndex && index <= group.baseIndex+uint64(group.getUncachedCount())
}

// Entries returns the entries in [low, high) that fit in maxSize bytes, and at least one. It reads
// uncached ones from the files. If that fails, it also calls OnFailure.
func (group *Group) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= group.baseIndex {
		return nil, raft.ErrCompacted
	}
	if high > group.getLastIndex()+1 || low > high {
		return nil, raft.ErrUnavailable
	}
	start := int(low - group.baseIndex - 1)
	end, size := start, uint64(0)
	for ; end < start+int(high-low); end++ {
		if size += uint64(group.slots[end].length) + encodedEntryOverhead; size > maxSize && end > start {
			break
		}
	}
	entries := make([]*raftpb.Entry, 0, end-start)
	uncachedCount := group.getUncachedCount()
	for readEnd := min(end, uncachedCount); start+len(entries) < readEnd; {
		var err error
		if entries, err = group.readAdjacentEntries(entries, start+len(entries), readEnd); err != nil {
			group.log.reportFailure(err)
			return nil, err
		}
	}
	if end > uncachedCount {
		entries = append(entries, group.cache[max(start-uncachedCount, 0):end-uncachedCount]...)
	}
	return entries, nil
}

// readAdjacentEntries appends the entries of the prefix of slots[start:end] that one read covers.
func (group *Group) readAdjacentEntries(entries []*raftpb.Entry, start, end int) ([]*raftpb.Entry, error) {
	first := group.slots[start]
	endOffset, count := first.offset+first.length, 1
	for _, next := range group.slots[start+1 : end] {
		if next.segment != first.segment || next.offset-endOffset > maxReadGapBytes {
			break
		}
		endOffset, count = next.offset+next.length, count+1
	}
	buffer := make([]byte, endOffset-first.offset)
	if readCount, err := group.log.getSegment(first.segment).file.ReadAt(buffer, int64(first.offset)); readCount < len(buffer) {
		return nil, fmt.Errorf("read log segment %d at offset %d: %w", first.segment, first.offset, err)
	}
	type ownedEntry struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}
	decoded := make([]ownedEntry, count)
	for number, location := range group.slots[start : start+count] {
		data := buffer[location.offset-first.offset:][:location.length:location.length]
		if actual := computeChecksum(data); actual != location.checksum {
			return nil, fmt.Errorf("%w: segment %d: checksum mismatch at offset %d: expected %#08x, actual %#08x",
				ErrCorruption, location.segment, location.offset, location.checksum, actual)
		}
		owned := &decoded[number]
		owned.term, owned.index, owned.entryType = location.term, group.baseIndex+uint64(start+number)+1, location.entryType
		owned.entry.Term, owned.entry.Index, owned.entry.Type = &owned.term, &owned.index, &owned.entryType
		if len(data) > 0 {
			owned.entry.Data = data
		}
		entries = append(entries, &owned.entry)
	}
	group.log.stats.CacheMissCount += uint64(count)
	return entries, nil
}

// ReleaseCache frees the memory of the durable entries up to index. They stay readable.
func (group *Group) ReleaseCache(index uint64) {
	if index <= group.baseIndex+uint64(group.getUncachedCount()) {
		return
	}
	count := int(min(index, group.getLastIndex()) - group.baseIndex)
	if len(group.log.batches) > 0 {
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

func (log *Log) releaseEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		log.stats.CacheBytes -= getCacheCost(entry)
	}
	clear(entries)
}

// evictEntries halves every group's cache until the total is within the limit, or not durable.
func (log *Log) evictEntries() {
	for log.stats.CacheBytes > log.options.CacheBytes {
		bytesBefore := log.stats.CacheBytes
		for _, group := range log.groups {
			group.ReleaseCache(group.getLastIndex() - uint64(len(group.cache)/2))
		}
		if log.stats.CacheBytes == bytesBefore {
			return
		}
		log.stats.CacheEvictionCount++
	}
}
