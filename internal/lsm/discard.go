package lsm

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/table"
)

// DiscardTables removes the files of a shard without an open tree, unless a checkpoint outside discardableIDs, which includes
// shardID, uses them. The checkpoints stay, so Open reports their shards as corrupt until snapshots replace them.
func (engine *Engine) DiscardTables(shardID identity.ShardID, discardableIDs []identity.ShardID) error {
	engine.files.removalMutex.Lock()
	defer engine.files.removalMutex.Unlock()
	for _, number := range engine.ListTableNumbers(shardID) {
		// The total is read first, so a checkpoint that a snapshot replaces meanwhile can only keep the file.
		otherCount := engine.manifest.GetReferenceCount(table.Number(number))
		for _, id := range discardableIDs {
			if slices.Contains(engine.ListTableNumbers(id), number) {
				otherCount--
			}
		}
		if otherCount == 0 && engine.files.markUnusedFile(table.Number(number)) {
			if err := engine.tables.RemoveTable(table.Number(number)); err != nil {
				return err
			}
		}
	}
	return engine.syncDirectory()
}

// markUnusedFile reports whether nothing in memory refers to the file, and if so keeps it from becoming a spare.
func (set *fileSet) markUnusedFile(number table.Number) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	file := set.files[number]
	if file == nil || !file.isUnused() || set.isFrozen {
		return false
	}
	file.wasObsolete = true
	return true
}

// GetUnsharedTableBytes returns the size of the tree's tables that no other checkpoint has. It does no I/O.
func (tree *Tree) GetUnsharedTableBytes() (totalBytes int64) {
	view := tree.peekView()
	if view == nil {
		return 0
	}
	for _, live := range view.tables {
		if tree.engine.manifest.GetReferenceCount(live.file.number) == 1 {
			totalBytes += live.file.FileBytes
		}
	}
	return totalBytes
}
