package lsm

import (
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/table"
)

// DiscardTables removes the files that only the checkpoint of a shard without an open tree uses. The checkpoint stays,
// so Open reports the shard as corrupt until a snapshot replaces it.
func (engine *Engine) DiscardTables(shardID identity.ShardID) error {
	engine.files.removalMutex.Lock()
	defer engine.files.removalMutex.Unlock()
	for _, reference := range engine.manifest.GetCheckpoint(uint64(shardID)).GetTables() {
		if number := table.Number(reference.Number); engine.manifest.GetReferenceCount(number) == 1 && engine.files.markUnusedFile(number) {
			if err := engine.tables.RemoveTable(number); err != nil {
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
	if file == nil || file.referenceCount > 0 || set.isFrozen {
		return false
	}
	file.wasObsolete = true
	return true
}
