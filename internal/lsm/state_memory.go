package lsm

import "github.com/wilvane/tidemark/internal/hlc"

// EstimateTombstoneBytes returns the memory of the tree's tombstones, and the part of it that a checkpoint replaces. It does no I/O.
func (tree *Tree) EstimateTombstoneBytes() (memoryBytes, unpublishedBytes int64) {
	view := tree.peekView()
	if view == nil || view.tombstones.GetCount() == 0 {
		return 0, 0
	}
	memoryBytes, count := view.tombstones.EstimateMemoryBytes(), view.tombstones.GetCount()
	// The copy in tree.unpublished has about the size of the indexed one.
	unpublishedBytes = memoryBytes / int64(count) * int64(max(count-view.published.GetCount(), 0))
	for _, batch := range view.record.TombstoneBatches {
		memoryBytes += int64(len(batch.Encoded))
	}
	return memoryBytes + unpublishedBytes, unpublishedBytes
}

// GetTombstonesDroppedThrough returns the commit timestamp through which the tree needs no tombstone. It does no I/O.
func (tree *Tree) GetTombstonesDroppedThrough() hlc.Timestamp {
	if view := tree.peekView(); view != nil {
		return hlc.Timestamp(view.record.GetTombstonesDroppedThrough())
	}
	return 0
}

// ReserveCacheBytes lowers the block cache's capacity by delta, which may be negative, from its next miss on.
func (engine *Engine) ReserveCacheBytes(delta int64) { engine.tables.ReserveCacheBytes(delta) }
