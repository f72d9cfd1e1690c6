package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/prefetch"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// slot locates one entry's data. It has no pointers, so the garbage collector skips the index.
type slot struct {
	term, segment            uint64
	offset, length, checksum uint32
	// isPrefetched is set once a task has read the data. It stays set, or another reader could starve the one that waits.
	isPrefetched bool
}

// Group is one replica's part of the log.
type Group struct {
	log                      *Log
	key                      GroupKey
	state                    HardState
	isOpened, hasLostEntries bool
	// isKept is set from KeepGroup until OpenGroup.
	isKept bool
	// slots[i] is the entry at baseIndex+1+i. The entry at baseIndex had baseTerm.
	baseIndex, baseTerm uint64
	slots               []slot
	// cache holds the entries of the last len(cache) slots, among them all that are not durable.
	cache      []raft.Entry
	entryBytes int64
	// rewrittenIndex is the last entry that was durable before the latest Rewrite, and has not been replaced.
	rewrittenIndex uint64
	// replayedIndex is the last entry that Open cached.
	replayedIndex uint64
	// prefetchWaiters is empty unless a prefetch is in progress.
	prefetchWaiters []func()
}

// Append atomically sets the hard state and adds consecutive entries, replacing any at or above
// the first one's index. They are readable at once, and their data must not be modified.
// lowestTimestamp is the lowest timestamp of a version in them, or zero if they hold none.
// Without entries, Append starts no write until Sync is called.
func (group *Group) Append(entries []raft.Entry, state HardState, lowestTimestamp hlc.Timestamp) {
	if group.AppendLazily(entries, state, lowestTimestamp); len(entries) > 0 {
		group.log.requestWrite()
	}
}

// AppendLazily is Append, but never starts a write.
func (group *Group) AppendLazily(entries []raft.Entry, state HardState, lowestTimestamp hlc.Timestamp) {
	record := group.makeStateRecord(state)
	if len(entries) == 0 {
		group.writeRecord(&record, nil, 0)
		return
	}
	previousIndex, lastIndex := entries[0].Index-1, record.PreviousIndex
	if previousIndex < group.baseIndex || previousIndex > lastIndex {
		panic(fmt.Sprintf("append at index %d to the log of shard %d, which holds (%d, %d]",
			previousIndex+1, group.key.ShardID, group.baseIndex, lastIndex))
	}
	record.PreviousIndex, record.PreviousTerm = previousIndex, group.getTerm(previousIndex)
	group.writeRecord(&record, entries, lowestTimestamp)
}

// ReplaceState is Append for a group that never has entries. It replaces the record of the previous call if that still ends the
// open batch, so that calls without a Sync take constant space.
func (group *Group) ReplaceState(state HardState) {
	batch := group.log.getOpenBatch()
	if last := batch.lastState; last.group == group && last.end == len(batch.buffer) {
		batch.buffer = batch.buffer[:last.start]
	}
	start, record := len(batch.buffer), group.makeStateRecord(state)
	batch.buffer = appendRecordHeader(batch.buffer, &record, 0)
	batch.lastState = stateRecordRange{group, start, len(batch.buffer)}
	group.applyRecordHeader(&record)
	group.finishRecord(batch, nil, 0)
}

// PrefetchTail starts to load the memory that the next Append writes. It has no observable effect.
func (group *Group) PrefetchTail() {
	prefetch.LoadSlice(group.slots[max(len(group.slots)-1, 0):min(len(group.slots)+1, cap(group.slots))])
	prefetch.LoadSlice(group.cache[len(group.cache):min(len(group.cache)+1, cap(group.cache))])
}

// makeStateRecord returns a record that keeps every entry.
func (group *Group) makeStateRecord(state HardState) Record {
	lastIndex := group.GetLastIndex()
	return Record{Key: group.key, State: state, PreviousIndex: lastIndex, PreviousTerm: group.getTerm(lastIndex)}
}

// writeRecord encodes record and entries into the open batch, and applies them.
func (group *Group) writeRecord(record *Record, entries []raft.Entry, lowestTimestamp hlc.Timestamp) {
	log := group.log
	if !group.isOpened && !record.IsRemoval {
		panic(fmt.Sprintf("write to the removed log of shard %d", group.key.ShardID))
	}
	batch := log.getOpenBatch()
	batch.buffer = appendRecordHeader(batch.buffer, record, len(entries))
	group.applyRecordHeader(record)
	for _, entry := range entries {
		batch.reserveBytes(len(entry.Data) + raft.EntryOverheadBytes)
		batch.buffer = appendEntry(batch.buffer, entry)
		offset := int(batch.getEnd()) - len(entry.Data)
		group.addSlot(batch.segment, makeRecordEntry(entry, offset))
	}
	group.finishRecord(batch, entries, lowestTimestamp)
}

// finishRecord caches and counts the entries of the last record in batch.
func (group *Group) finishRecord(batch *batch, entries []raft.Entry, lowestTimestamp hlc.Timestamp) {
	log := group.log
	for _, entry := range entries {
		log.stats.CacheBytes += getCacheCost(entry)
	}
	group.cache = append(group.cache, entries...)
	log.stats.AppendedCount += uint64(len(entries))
	batch.segment.length = batch.getEnd()
	if lowestTimestamp != 0 {
		batch.header.lowestTimestamp = min(batch.header.lowestTimestamp, lowestTimestamp)
		batch.segment.addTimestamp(lowestTimestamp)
	}
}

// applyRecordHeader applies all of record but its entries, both live and during recovery.
func (group *Group) applyRecordHeader(record *Record) {
	group.state, group.rewrittenIndex = record.State, min(group.rewrittenIndex, record.PreviousIndex)
	if !record.IsRemoval && group.hasEntry(record.PreviousIndex, record.PreviousTerm) {
		group.discardSuffix(int(record.PreviousIndex - group.baseIndex))
		return
	}
	group.discardSuffix(0)
	group.baseIndex, group.baseTerm = record.PreviousIndex, record.PreviousTerm
	if record.IsRemoval {
		log := group.log
		group.isOpened = false
		delete(log.groupsByKey, group.key)
		log.groups = slices.DeleteFunc(log.groups, func(other *Group) bool { return other == group })
	}
}

func (group *Group) addSlot(segment *segment, entry RecordEntry) {
	group.slots = append(group.slots, slot{
		term: entry.Term, segment: segment.header.Number, offset: uint32(entry.Offset),
		length: uint32(len(entry.Data)), checksum: entry.checksum,
	})
	group.entryBytes += int64(len(entry.Data))
	segment.entryCount++
}

// discardSuffix keeps the first keptCount entries. The segments of the others stay until the
// record that discards them, in the newest batch, is durable.
func (group *Group) discardSuffix(keptCount int) {
	for _, discarded := range group.slots[keptCount:] {
		group.releaseSlot(discarded).releaseSequence = group.log.lastSequence
	}
	cachedCount := max(keptCount-group.getUncachedCount(), 0)
	if cachedCount < len(group.cache) {
		group.log.releaseEntries(group.cache[cachedCount:])
		group.cache = group.cache[:cachedCount]
	}
	group.slots = group.slots[:keptCount]
}

func (group *Group) releaseSlot(released slot) *segment {
	segment := group.log.getSegment(released.segment)
	segment.entryCount--
	group.entryBytes -= int64(released.length)
	return segment
}

// Truncate drops the entries up to index, which a durable checkpoint must cover. It writes nothing,
// so they can reappear after a restart.
func (group *Group) Truncate(index uint64) {
	index = min(index, group.GetLastIndex())
	if index <= group.baseIndex {
		return
	}
	count := int(index - group.baseIndex)
	group.uncachePrefix(count)
	for _, truncated := range group.slots[:count] {
		group.releaseSlot(truncated)
	}
	group.baseIndex, group.baseTerm = index, group.getTerm(index)
	if kept := group.slots[count:]; len(kept) < count {
		group.slots = append([]slot(nil), kept...)
	} else {
		group.slots = kept
	}
	group.log.retireSegments()
}

// CommitAndTruncate is Truncate, but keeps the segments until the durable commit index reaches index. A log whose
// checkpoint is lost then still proves that the entry before its first is committed.
func (group *Group) CommitAndTruncate(index uint64) {
	if state := group.state; state.Commit < index && index > group.baseIndex && len(group.slots) > 0 {
		state.Commit = min(index, group.GetLastIndex())
		group.Append(nil, state, 0)
		group.log.getSegment(group.slots[0].segment).releaseSequence = group.log.lastSequence
	}
	group.Truncate(index)
}

// Rewrite appends the group's entries again, so that they stop pinning their segments. Each keeps the lowest
// timestamp of its segment, unless getWatermark returns a higher one for the entry and that timestamp.
func (group *Group) Rewrite(getWatermark func(raft.Entry, hlc.Timestamp) hlc.Timestamp) {
	if len(group.slots) == 0 {
		return
	}
	// The group may be a large part of the node's memory, so the batch holds the only copy, and the cache refers to it.
	const readBytes = 1 << 20
	log, lastIndex, lowestTimestamp := group.log, group.GetLastIndex(), hlc.MaxTimestamp
	record := Record{Key: group.key, State: group.state, PreviousIndex: group.baseIndex, PreviousTerm: group.baseTerm}
	batch, header := log.getOpenBatch(), appendRecordHeader(nil, &record, len(group.slots))
	batch.reserveBytes(len(header) + group.GetEntryBytes(0, lastIndex+1) + int(log.getBlockBytes()))
	buffer := append(batch.buffer, header...)
	copies, offsets := make([]raft.Entry, 0, len(group.slots)), make([]int, 0, len(group.slots))
	for len(copies) < len(group.slots) {
		entries, err := group.GetEntries(group.baseIndex+1+uint64(len(copies)), lastIndex+1, readBytes)
		if err != nil {
			return // GetEntries has reported it.
		}
		for _, entry := range entries {
			segmentTimestamp := log.getSegment(group.slots[len(copies)].segment).own.lowestTimestamp
			lowestTimestamp = min(lowestTimestamp, max(segmentTimestamp, getWatermark(entry, segmentTimestamp)))
			buffer = appendEntry(buffer, entry)
			start := len(buffer) - len(entry.Data)
			entry.Data = slices.Clip(buffer[start:])
			copies, offsets = append(copies, entry), append(offsets, int(batch.offset)+start)
		}
	}
	syncedIndex := group.GetSyncedIndex()
	batch.buffer, batch.isShared = buffer, true
	group.applyRecordHeader(&record)
	for index, entry := range copies {
		group.addSlot(batch.segment, makeRecordEntry(entry, offsets[index]))
	}
	group.finishRecord(batch, copies, lowestTimestamp)
	group.rewrittenIndex = syncedIndex
	log.stats.RewrittenCount += uint64(len(copies))
	log.Sync(func() { group.ReleaseCache(lastIndex) })
}

// Remove deletes the group, durably with the next write. It must not be appended to afterwards.
func (group *Group) Remove() {
	if group.log.groupsByKey[group.key] == group {
		group.writeRecord(&Record{Key: group.key, IsRemoval: true}, nil, 0)
		group.log.retireSegments()
	}
}

// GetKey returns the replica that the group belongs to.
func (group *Group) GetKey() GroupKey { return group.key }

// GetBaseIndex returns the index that precedes the first entry.
func (group *Group) GetBaseIndex() uint64 { return group.baseIndex }

// GetHardState returns the state of the last Append, durable or not.
func (group *Group) GetHardState() HardState { return group.state }

// HasLostEntries reports whether OpenGroup found a gap between the checkpoint and the first entry.
func (group *Group) HasLostEntries() bool { return group.hasLostEntries }

// GetBytes returns the total size of the entries' data.
func (group *Group) GetBytes() int64 { return group.entryBytes }

// GetLastIndex returns the index of the last entry.
func (group *Group) GetLastIndex() uint64 { return group.baseIndex + uint64(len(group.slots)) }

// GetTerm returns the term of the entry at index, which may be the last truncated one, or else zero.
func (group *Group) GetTerm(index uint64) uint64 {
	if !group.hasIndex(index) {
		return 0
	}
	return group.getTerm(index)
}

// GetEntryBytes returns the size of the entries in [low, high) that the log holds.
func (group *Group) GetEntryBytes(low, high uint64) (byteCount int) {
	for index := max(low, group.baseIndex+1); index < min(high, group.GetLastIndex()+1); index++ {
		byteCount += int(group.slots[index-group.baseIndex-1].length) + raft.EntryOverheadBytes
	}
	return byteCount
}

func (group *Group) hasIndex(index uint64) bool {
	return index >= group.baseIndex && index <= group.GetLastIndex()
}

func (group *Group) getTerm(index uint64) uint64 {
	if index == group.baseIndex {
		return group.baseTerm
	}
	return group.slots[index-group.baseIndex-1].term
}

func (group *Group) hasEntry(index, term uint64) bool {
	return group.hasIndex(index) && group.getTerm(index) == term
}

// countEntriesBefore returns the number of entries that end at or before end.
func (group *Group) countEntriesBefore(end position) int {
	return sort.Search(len(group.slots), func(index int) bool { return !group.slots[index].endsBy(end) })
}

// endsBy reports whether the entry ends at or before end.
func (entry *slot) endsBy(end position) bool {
	return entry.segment < end.segment || entry.segment == end.segment && int64(entry.offset)+int64(entry.length) <= end.offset
}
