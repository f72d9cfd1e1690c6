package lsm

import (
	"fmt"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/table"
)

// LowerGCThreshold durably limits the thresholds and the watermarks of the tree to threshold, so that the writer may add
// the history from there on. A tree that has a higher threshold must be empty. It belongs to the writer.
func (tree *Tree) LowerGCThreshold(threshold hlc.Timestamp) error {
	tree.commitMutex.Lock()
	defer tree.commitMutex.Unlock()
	view := tree.AcquireView()
	if view == nil {
		return ErrClosed
	}
	defer view.Release()
	tree.thresholdLimit.Store(uint64(threshold))
	if view.gcThreshold <= threshold {
		return nil
	}
	if len(view.tables) > 0 {
		return fmt.Errorf("lower the GC threshold of shard %d to %d: it has %d tables", tree.shardID, threshold, len(view.tables))
	}
	spec := TreeSpec{tree.shardID, tree.replicaID, view.span, view.record.Metadata}
	change := spec.makeChange(manifestpb.ChangeKind_CHANGE_KIND_REPLACE, threshold, threshold)
	change.Checkpoint.MetadataSegments = view.record.MetadataSegments
	staged := tree.engine.stageVersion(nil, change, nil, nil)
	err := tree.engine.commitVersions(staged)
	if err == nil {
		tree.installVersion(staged.version, 0, nil)
	}
	return err
}

// limitThresholds applies a LowerGCThreshold that has followed the beginning of the checkpoint.
func (checkpoint *Checkpoint) limitThresholds() {
	if limit := hlc.Timestamp(checkpoint.tree.thresholdLimit.Load()); limit != 0 {
		checkpoint.gcThreshold, checkpoint.deleteThreshold = min(checkpoint.gcThreshold, limit), min(checkpoint.deleteThreshold, limit)
	}
}

// AddHistory adds those puts and point deletes of block that are in the tree's span and that it lacks. None of them is
// garbage at the GC threshold. It belongs to the writer.
func (tree *Tree) AddHistory(block []byte) (err error) {
	view := tree.AcquireView()
	if view == nil {
		return ErrClosed
	}
	defer view.Release()
	var missing []table.Entry
	decodeError := rowblock.VisitRecords(block, func(record *rowblock.Record) {
		if err != nil || !view.span.ContainsKey(record.Key) {
			return
		}
		var stored table.Entry
		stored, err = view.findVersion(record.Key, record.Commit)
		if stored.Timestamp != record.Commit {
			entry := table.Entry{Key: record.Key, Value: record.Value, Timestamp: record.Commit, IsDelete: record.Kind == rowblock.Delete}
			if record.Origin != record.Commit {
				entry.LoadedOrigin = record.Origin
			}
			missing = append(missing, entry)
		}
	})
	if decodeError != nil {
		return decodeError
	}
	for index := 0; index < len(missing) && err == nil; index++ {
		tree.addEntry(&missing[index])
	}
	return err
}
