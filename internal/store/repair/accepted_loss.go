package repair

import (
	"errors"
	"io/fs"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// AcceptLoss replaces the record when the node joins a successor. Unless lacksCopy is set, because a shard has no usable
// replica on any member, it removes the kept files. It blocks.
func (manager *Manager) AcceptLoss(completeShards map[identity.ShardID]keyspan.Span, orphanShardIDs []uint64, lacksCopy bool) error {
	record := &manager.Loss
	record.completeShards = completeShards
	if lacksCopy {
		record.orphanShardIDs = append(record.orphanShardIDs, orphanShardIDs...)
	} else {
		record.orphanShardIDs, record.suspectTables = orphanShardIDs, nil
		if err := manager.removeUnusedFiles(); err != nil {
			return err
		}
	}
	if record.hasLoss && lacksCopy || len(orphanShardIDs) > 0 {
		return record.file.WriteMessage(record.takeContents())
	}
	if err := manager.FS.Remove(record.file.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return manager.FS.SyncDirectory(manager.DataDirectory)
}

// removeUnusedFiles removes what was kept after a loss, so that no later start restores the predecessor's state from it.
func (manager *Manager) removeUnusedFiles() error {
	if removeSegments, finishRemoval := manager.log.PlanSetAsideRemoval(); removeSegments != nil {
		if err := removeSegments(); err != nil {
			return err
		}
		finishRemoval()
	}
	if !manager.engine.HasKeptFiles() {
		return nil
	}
	return manager.engine.RemoveKeptFiles()
}
