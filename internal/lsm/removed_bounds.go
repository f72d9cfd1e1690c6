package lsm

import "github.com/wilvane/tidemark/internal/hlc"

// GetTombstoneErasureTarget returns the value of GetErasedThrough at which the published checkpoint loses its last tombstone
// that committed at or below timestamp. It is zero if the checkpoint has none. It does no I/O.
func (tree *Tree) GetTombstoneErasureTarget(timestamp hlc.Timestamp) (target hlc.Timestamp) {
	view := tree.peekView()
	if view == nil {
		return timestamp
	}
	for _, batch := range view.record.TombstoneBatches {
		if hlc.Timestamp(batch.MinCommit) <= timestamp {
			target = max(target, hlc.Timestamp(batch.MaxCommit))
		}
	}
	return target
}

// RemoveSupersededData removes the spare and obsolete tables, and the superseded records of the manifest.
func (engine *Engine) RemoveSupersededData() error {
	engine.LimitSpares(0, hlc.MaxTimestamp)
	if err := engine.removeObsoleteFiles(); err != nil {
		return err
	}
	return engine.manifest.Rewrite()
}
