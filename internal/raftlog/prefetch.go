package raftlog

import (
	"slices"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// prefetchedEntries holds verified data from the end of its read until GetEntries takes it. The data at a position never changes.
type prefetchedEntries struct {
	dataByPosition map[position][]byte
	byteCount      int64
}

func (location *slot) getPosition() position {
	return position{location.segment, int64(location.offset)}
}

// extent is the part of a file that one read covers.
type extent struct {
	file   env.File
	slots  []slot
	length uint32
}

// PrefetchEntries reports whether the next GetEntries of the same range needs no disk read. Otherwise a task
// reads the entries, and then done runs on the loop.
// The caller may then call again. An invalid range counts as ready, so that GetEntries reports it.
func (group *Group) PrefetchEntries(low, high uint64, maxBytes int, done func()) (isReady bool) {
	if !group.IsUncached(low) || high < low {
		return true
	}
	start, end := group.findSlots(low, min(high, group.baseIndex+uint64(group.getUncachedCount())+1), maxBytes)
	for start < end && group.slots[start].isPrefetched {
		start++
	}
	if start == end {
		return true
	}
	if group.prefetchWaiters = append(group.prefetchWaiters, done); len(group.prefetchWaiters) > 1 {
		return false
	}
	firstIndex, slots := group.baseIndex+uint64(start)+1, slices.Clone(group.slots[start:end])
	var extents []extent
	for index := 0; index < len(slots); {
		count, length := group.countAdjacentSlots(start+index, end)
		extents = append(extents, extent{group.log.getSegment(slots[index].segment).file, slots[index : index+count], length})
		index += count
	}
	group.log.options.Executor.Submit(env.TaskLogRead, func() {
		entryData := readExtents(extents, slots)
		group.log.options.Loop.Post(func() { group.finishPrefetch(firstIndex, slots, entryData) })
	})
	return false
}

// readExtents returns the data of slots, which extents cover, up to the first that is unreadable. Its segment may have
// been retired. If not, GetEntries repeats the read and reports the error.
func readExtents(extents []extent, slots []slot) (entryData [][]byte) {
	byteCount := 0
	for _, location := range slots {
		byteCount += int(location.length)
	}
	entryData, copies := make([][]byte, 0, len(slots)), make([]byte, 0, byteCount)
	var buffer []byte
	for _, extent := range extents {
		buffer = slices.Grow(buffer[:0], int(extent.length))[:extent.length]
		offset := extent.slots[0].offset
		readCount, _ := extent.file.ReadAt(buffer, int64(offset))
		for _, location := range extent.slots {
			data := buffer[location.offset-offset:][:location.length]
			if readCount < len(buffer) || computeChecksum(data) != location.checksum {
				return entryData
			}
			copies = append(copies, data...)
			entryData = append(entryData, slices.Clip(copies[len(copies)-len(data):]))
		}
	}
	return entryData
}

// finishPrefetch stores entryData, which belongs to a prefix of slots. Those were the entries from firstIndex on.
func (group *Group) finishPrefetch(firstIndex uint64, slots []slot, entryData [][]byte) {
	prefetched := &group.log.prefetched
	// This frees what no caller took. A dropped entry stays marked, so that a caller that waits for it makes progress.
	if prefetched.dataByPosition == nil || prefetched.byteCount > group.log.options.CacheBytes/2 {
		*prefetched = prefetchedEntries{dataByPosition: map[position][]byte{}}
	}
	for offset, location := range slots {
		index, key := firstIndex+uint64(offset), location.getPosition()
		if !group.IsUncached(index) || group.slots[index-group.baseIndex-1].getPosition() != key {
			continue
		}
		group.slots[index-group.baseIndex-1].isPrefetched = true
		if _, isStored := prefetched.dataByPosition[key]; !isStored && offset < len(entryData) {
			prefetched.dataByPosition[key] = entryData[offset]
			prefetched.byteCount += getCacheCost(raft.Entry{Data: entryData[offset]})
		}
	}
	waiters := group.prefetchWaiters
	group.prefetchWaiters = nil
	for _, done := range waiters {
		done()
	}
}

// takePrefetchedEntry removes the entry of slots[slotIndex] from the prefetched entries.
func (group *Group) takePrefetchedEntry(slotIndex int) (entry raft.Entry, isFound bool) {
	location, prefetched := &group.slots[slotIndex], &group.log.prefetched
	data, isFound := prefetched.dataByPosition[location.getPosition()]
	if !isFound {
		return entry, false
	}
	entry = raft.Entry{Term: location.term, Index: group.baseIndex + uint64(slotIndex) + 1, Data: data}
	delete(prefetched.dataByPosition, location.getPosition())
	prefetched.byteCount -= getCacheCost(entry)
	group.log.stats.CacheMissCount++
	return entry, true
}
