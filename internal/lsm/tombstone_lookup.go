package lsm

import "github.com/wilvane/tidemark/internal/tombstone"

// FindTombstone returns the latest tombstone whose request ID has sequence, unless that was dropped. It does no I/O.
func (tree *Tree) FindTombstone(sequence uint64) (_ tombstone.Tombstone, isFound bool) {
	view := tree.peekView()
	if view == nil {
		return tombstone.Tombstone{}, false
	}
	return view.tombstones.FindBySequence(sequence, tree.GetTombstonesDroppedThrough())
}
