package lsm

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
)

// FindTombstonesThrough reports whether the checkpoint may store a tombstone that committed at or below timestamp,
// and whether a table may still need one.
func (tree *Tree) FindTombstonesThrough(timestamp hlc.Timestamp) (isStored, isNeeded bool) {
	view := tree.peekView()
	if view == nil {
		return true, true
	}
	isStored = slices.ContainsFunc(view.record.TombstoneBatches, func(batch *manifestpb.TombstoneBatch) bool {
		return hlc.Timestamp(batch.MinCommit) <= timestamp
	})
	return isStored, isStored && hlc.Timestamp(view.record.TombstonesDroppedThrough) < timestamp
}

// RequestTombstoneRewrite makes the next checkpoint store all tombstones anew, with joined fragments and without the dropped ones.
func (tree *Tree) RequestTombstoneRewrite() { tree.needsTombstoneRewrite.Store(true) }

// NeedsTombstoneRewrite reports whether no checkpoint has served the last RequestTombstoneRewrite.
func (tree *Tree) NeedsTombstoneRewrite() bool { return tree.needsTombstoneRewrite.Load() }

// RemoveSupersededData removes the spare and obsolete tables, and the superseded records of the manifest.
func (engine *Engine) RemoveSupersededData() error {
	engine.LimitSpares(0, hlc.MaxTimestamp)
	if err := engine.removeObsoleteFiles(); err != nil {
		return err
	}
	return engine.manifest.Rewrite()
}
