package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/statefile"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// lossRecord remembers, across restarts, that the node has lost data that it acknowledged. The
// evidence disappears with the repair of the files, so the record is durable before that starts.
//
// It lists the shards that are unaffected, because a node does not know which shards it forgot.
// Additions to the list may be saved late: a missing one can only make a recovery election wait.
type lossRecord struct {
	file    statefile.File
	hasLoss bool
	// completeShards have lost nothing, or have been verified since.
	completeShards      map[identity.ShardID]bool
	isChanged, isSaving bool
	// waiters run when the current contents are durable.
	waiters []func()
}

func (record *lossRecord) loadFile(fileSystem env.FS, dataDirectory string) error {
	record.file = statefile.File{FS: fileSystem, Path: filepath.Join(dataDirectory, "data-loss"), Magic: "TMDL", Version: 1}
	record.completeShards = map[identity.ShardID]bool{}
	var contents storepb.DataLoss
	err := record.file.ReadMessage(&contents)
	record.hasLoss = !errors.Is(err, fs.ErrNotExist)
	if !record.hasLoss || errors.Is(err, statefile.ErrDamaged) {
		return nil
	}
	for _, id := range contents.CompleteShardIds {
		record.completeShards[identity.ShardID(id)] = true
	}
	return err
}

func (record *lossRecord) isAffected(id identity.ShardID) bool {
	return record.hasLoss && !record.completeShards[id]
}

func (record *lossRecord) markComplete(id identity.ShardID) {
	if record.isAffected(id) {
		record.completeShards[id], record.isChanged = true, true
	}
}

// takeContents returns the message to save.
func (record *lossRecord) takeContents() *storepb.DataLoss {
	record.isChanged = false
	contents := &storepb.DataLoss{}
	for _, id := range slices.Sorted(maps.Keys(record.completeShards)) {
		contents.CompleteShardIds = append(contents.CompleteShardIds, uint64(id))
	}
	return contents
}

// recordNodeLoss durably marks every shard. It blocks, so only Open may call it.
func (store *Store) recordNodeLoss(cause error) error {
	store.options.Logger.Error("this node has lost data, which it fetches from its peers", "error", cause)
	store.loss.hasLoss = true
	clear(store.loss.completeShards)
	return store.loss.file.WriteMessage(store.loss.takeContents())
}

// markShardLoss marks one shard in memory.
func (store *Store) markShardLoss(id identity.ShardID) {
	if !store.loss.hasLoss {
		for local := range store.listShards() {
			store.loss.completeShards[local.id] = true
		}
	}
	delete(store.loss.completeShards, id)
	store.loss.hasLoss, store.loss.isChanged = true, true
}

// recordShardLoss marks one shard, and calls done when that is durable.
func (store *Store) recordShardLoss(id identity.ShardID, done func()) {
	store.markShardLoss(id)
	store.loss.waiters = append(store.loss.waiters, done)
	store.saveLossRecord()
}

// saveLossRecord starts to write the record if it has changed. Call it periodically.
func (store *Store) saveLossRecord() {
	record := &store.loss
	if !record.isChanged || record.isSaving {
		return
	}
	contents, waiters := record.takeContents(), record.waiters
	record.isSaving, record.waiters = true, nil
	store.runTask(env.TaskFlush, func() error { return record.file.WriteMessage(contents) }, func(err error) {
		record.isSaving = false
		switch {
		case errors.Is(err, syscall.ENOSPC):
			record.isChanged, record.waiters = true, append(waiters, record.waiters...)
		case err != nil:
			store.fail(fmt.Errorf("record a data loss: %w", err))
		default:
			for _, done := range waiters {
				done()
			}
		}
	})
}

// openEngine opens the tables. If their manifest is corrupt it discards them, and the node's
// replicas are created again by snapshots.
func (store *Store) openEngine() (recovered []lsm.Recovered, err error) {
	options := store.options
	engineOptions := lsm.Options{
		FS: reservingFS{options.FS, options.Budgets}, Directory: filepath.Join(options.DataDirectory, "tables"),
		BlockCacheBytes: options.Budgets.BlockCacheBytes, Logger: options.Logger, PaceFlush: store.paceFlush, PaceCompaction: store.paceCompaction,
	}
	if store.engine, recovered, err = lsm.Open(engineOptions); !errors.Is(err, lsm.ErrCorruption) {
		return recovered, err
	}
	if hasPeers, peerErr := options.HasPeers(); peerErr != nil || !hasPeers {
		return nil, errors.Join(fmt.Errorf("%w; node %d knows no peer to copy its data from", err, options.NodeID), peerErr)
	}
	store.stats.CorruptReplicas++
	if err := store.recordNodeLoss(err); err != nil {
		return nil, err
	}
	if err := lsm.RemoveFiles(engineOptions); err != nil {
		return nil, err
	}
	store.engine, recovered, err = lsm.Open(engineOptions)
	return recovered, err
}
