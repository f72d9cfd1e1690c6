package lsm

import "slices"

// lacksID is true for a table of format version 1. A compaction rewrites those even if they have no garbage.
func (live liveTable) lacksID() bool { return live.file.ID == 0 }

// HasTableWithoutID reports whether the tree has a table that the manifest cannot distinguish from another with its number.
func (tree *Tree) HasTableWithoutID() bool {
	view := tree.peekView()
	return view != nil && slices.ContainsFunc(view.tables, liveTable.lacksID)
}
