package lsm

// PlanTombstoneMerge returns a background task that does the work which AddTombstones deferred, or
// nil if there is none or the task has not ended. The task does no I/O. Call this periodically, so
// that the writer never has to merge a large index.
func (tree *Tree) PlanTombstoneMerge() func() {
	view := tree.peekView()
	if view == nil || !view.tombstones.HasDeferredMerge() || !tree.isMergingTombstones.CompareAndSwap(false, true) {
		return nil
	}
	index := view.tombstones
	return func() {
		defer tree.isMergingTombstones.Store(false)
		adopt := index.MergeDeferred()
		tree.tombstoneMutex.Lock()
		defer tree.tombstoneMutex.Unlock()
		tree.updateView(func(next *View) { next.tombstones = adopt(next.tombstones) })
	}
}
