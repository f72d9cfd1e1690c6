package raftlog

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/prefetch"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// GetCachedEntries returns up to maxCount entries from index low, or none if that one is uncached. The slice is valid
// until the log changes. It reads no entry.
func (group *Group) GetCachedEntries(low uint64, maxCount int) []raft.Entry {
	if low <= group.baseIndex+uint64(group.getUncachedCount()) || low > group.GetLastIndex() {
		return nil
	}
	entries := group.cache[len(group.cache)-1-int(group.GetLastIndex()-low):]
	return entries[:min(len(entries), maxCount)]
}

// PrefetchSlots starts to load the locations of up to maxCount entries from index low. It has no observable effect.
func (group *Group) PrefetchSlots(low uint64, maxCount int) {
	if low > group.baseIndex && low <= group.GetLastIndex() {
		slots := group.slots[low-group.baseIndex-1:]
		prefetch.LoadSlice(slots[:min(len(slots), maxCount)])
	}
}

// CopySmallEntries gives each cached entry from index low that has at most maxBytes its own allocation. An entry that
// stays cached would otherwise keep the memory of the messages with which it arrived, which the cache does not count.
func (group *Group) CopySmallEntries(low uint64, maxBytes int) {
	for position := len(group.cache) - 1; position >= 0 && group.cache[position].Index >= low; position-- {
		if entry := &group.cache[position]; len(entry.Data) <= maxBytes {
			entry.Data = bytes.Clone(entry.Data)
		}
	}
}
