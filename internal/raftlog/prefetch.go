package raftlog

import (
	"slices"

	"github.com/wilvane/tidemark/internal/env"
)

// PrefetchEntries reports whether GetEntries can read the same range without waiting for the disk. Otherwise a task
// brings the entries into the kernel's page cache, which direct writes bypass, and then done runs on the loop.
// The caller may then call again. An invalid range counts as ready, so that GetEntries reports it.
func (group *Group) PrefetchEntries(low, high uint64, maxBytes int, done func()) (isReady bool) {
	if !group.IsUncached(low) || high < low {
		return true
	}
	start, end := group.findSlots(low, min(high, group.baseIndex+uint64(group.getUncachedCount())+1), maxBytes)
	if !slices.ContainsFunc(group.slots[start:end], func(location slot) bool { return !location.isPrefetched }) {
		return true
	}
	if group.prefetchWaiters = append(group.prefetchWaiters, done); len(group.prefetchWaiters) > 1 {
		return false
	}
	type extent struct {
		file           env.File
		offset, length uint32
	}
	var extents []extent
	for index := start; index < end; {
		first := group.slots[index]
		count, length := group.countAdjacentSlots(index, end)
		extents, index = append(extents, extent{group.log.getSegment(first.segment).file, first.offset, length}), index+count
	}
	group.log.options.Executor.Submit(env.TaskRead, func() {
		var buffer []byte
		for _, extent := range extents {
			buffer = slices.Grow(buffer[:0], int(extent.length))[:extent.length]
			_, _ = extent.file.ReadAt(buffer, int64(extent.offset)) // The segment may have been retired. GetEntries reports other errors.
		}
		group.log.options.Loop.Post(func() { group.finishPrefetch(low, low+uint64(end-start)) })
	})
	return false
}

func (group *Group) finishPrefetch(low, high uint64) {
	for index := max(low, group.baseIndex+1); index < min(high, group.GetLastIndex()+1); index++ {
		group.slots[index-group.baseIndex-1].isPrefetched = true
	}
	waiters := group.prefetchWaiters
	group.prefetchWaiters = nil
	for _, done := range waiters {
		done()
	}
}
