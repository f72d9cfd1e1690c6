package repair

import (
	"errors"
	"io/fs"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// AcceptLoss replaces the record when the node joins a successor. It removes the segments that are set aside, and the kept
// tables unless lacksCopy is set, because a shard has no usable replica on any member. It blocks.
func (manager *Manager) AcceptLoss(completeShards map[identity.ShardID]keyspan.Span, orphanShardIDs []uint64, lacksCopy bool) error {
	if err := manager.removeSetAsideSegments(); err != nil {
		return err
	}
	record := &manager.Loss
	record.completeShards = completeShards
	if lacksCopy {
		record.orphanShardIDs = append(record.orphanShardIDs, orphanShardIDs...)
	} else {
		record.orphanShardIDs, record.suspectTables = orphanShardIDs, nil
		if manager.engine.HasKeptFiles() {
			if err := manager.engine.RemoveKeptFiles(); err != nil {
				return err
			}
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

// removeSetAsideSegments keeps later starts from restoring a log that the plan has discarded. The live segments have every kept log,
// also that of a shard without a copy.
func (manager *Manager) removeSetAsideSegments() error {
	removeSegments, finishRemoval := manager.log.PlanSetAsideRemoval()
	if removeSegments == nil {
		return nil
	}
	if err := removeSegments(); err != nil {
		return err
	}
	finishRemoval()
	return nil
}
