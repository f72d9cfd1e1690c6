package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/statefile"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/store/storepb"
	"github.com/wilvane/tidemark/internal/store/volume"
)

// lossRecord remembers, across restarts, that the node has lost data that it acknowledged. The
// evidence disappears with the repair of the files, so the record is durable before that starts.
//
// It lists the shards that are unaffected, because a node does not know which shards it forgot.
// Additions may be saved late: a missing one can only make a recovery election wait. A new shard is
// never missing, because a child lies in its parent's recorded span and a learner waits for the save.
type lossRecord struct {
	file    statefile.File
	hasLoss bool
	// completeShards have lost nothing, or have been verified since. Each has its span at that time,
	// or emptySpan if it was not intact, and may have forgotten a split.
	completeShards map[identity.ShardID]keyspan.Span
	// unsavedShards are the learners in completeShards that the file lacks. They count as affected.
	unsavedShards       map[identity.ShardID]bool
	isChanged, isSaving bool
	// orphanShardIDs may have a log but no checkpoint, because of a loss that is recorded already.
	orphanShardIDs []uint64
	// offeredShards are those of which a leader has offered a snapshot since their loss. They are not saved.
	offeredShards map[identity.ShardID]bool
	// suspectTables are the numbers of the tables that a start must verify, because their replica has found corruption.
	suspectTables []uint64
	// waiters run when the current contents are durable.
	waiters []func()
}

// emptySpan contains no shard.
var emptySpan = keyspan.Span{Start: []byte{0}, End: []byte{0}}

func (record *lossRecord) loadFile(fileSystem env.FS, dataDirectory string) error {
	record.file = statefile.File{FS: fileSystem, Path: filepath.Join(dataDirectory, "data-loss"), Magic: "TMDL", Version: 1}
	record.completeShards, record.unsavedShards = map[identity.ShardID]keyspan.Span{}, map[identity.ShardID]bool{}
	record.offeredShards = map[identity.ShardID]bool{}
	var contents storepb.DataLoss
	err := record.file.ReadMessage(&contents)
	record.hasLoss = !errors.Is(err, fs.ErrNotExist)
	if !record.hasLoss || errors.Is(err, statefile.ErrDamaged) {
		return nil
	}
	record.orphanShardIDs, record.suspectTables = contents.OrphanShardIds, contents.SuspectTableNumbers
	for index, id := range contents.CompleteShardIds {
		span := emptySpan
		if index < len(contents.CompleteSpans) {
			span = keyspan.Span{Start: contents.CompleteSpans[index].Start, End: contents.CompleteSpans[index].End}
		}
		record.completeShards[identity.ShardID(id)] = span
	}
	return err
}

func (record *lossRecord) isListed(id identity.ShardID) bool {
	_, isFound := record.completeShards[id]
	return isFound
}

func (record *lossRecord) isAffected(id identity.ShardID) bool {
	return record.hasLoss && (!record.isListed(id) || record.unsavedShards[id])
}

// isComplete reports whether the shard and every child in its recorded span have lost nothing. Only then may
// its replica start as intact.
func (record *lossRecord) isComplete(id identity.ShardID) bool {
	return !record.hasLoss || !record.isAffected(id) && !record.completeShards[id].IsEmpty()
}

// inheritCompleteness lists a shard that is new on the node if it lies in the span of a listed one.
func (record *lossRecord) inheritCompleteness(id identity.ShardID, span keyspan.Span) {
	if record.isListed(id) || id == identity.DirectoryShardID {
		return
	}
	for parentID, parentSpan := range record.completeShards {
		if parentID != identity.DirectoryShardID && parentSpan.ContainsSpan(span) {
			record.completeShards[id], record.isChanged = span, true
			return
		}
	}
}

func (record *lossRecord) removeShard(id identity.ShardID) {
	delete(record.completeShards, id)
	delete(record.unsavedShards, id)
	delete(record.offeredShards, id)
}

// recordCompleteShard starts to list a replica that holds everything that it ever acknowledged.
func (store *Store) recordCompleteShard(descriptor *pb.ShardDescriptor) {
	record, id := &store.loss, descriptor.GetShardID()
	if !record.hasLoss || record.isListed(id) && !record.completeShards[id].IsEmpty() {
		return
	}
	record.completeShards[id], record.isChanged = descriptor.GetKeySpan(), true
	record.orphanShardIDs = slices.DeleteFunc(record.orphanShardIDs, func(orphanID uint64) bool { return orphanID == uint64(id) })
	if !descriptor.FindReplica(store.options.NodeID).IsVoter() {
		record.unsavedShards[id] = true
		record.waiters = append(record.waiters, func() { delete(record.unsavedShards, id) })
	}
	store.saveLossRecord()
}

// takeContents returns the message to save.
func (record *lossRecord) takeContents() *storepb.DataLoss {
	record.isChanged = false
	contents := &storepb.DataLoss{OrphanShardIds: slices.Clone(record.orphanShardIDs), SuspectTableNumbers: slices.Clone(record.suspectTables)}
	for _, id := range slices.Sorted(maps.Keys(record.completeShards)) {
		contents.CompleteShardIds = append(contents.CompleteShardIds, uint64(id))
		contents.CompleteSpans = append(contents.CompleteSpans, &storepb.KeySpan{Start: record.completeShards[id].Start, End: record.completeShards[id].End})
	}
	return contents
}

// recordNodeLoss durably marks every shard. It blocks, so only Open may call it.
func (store *Store) recordNodeLoss(cause error) error {
	store.options.Logger.Error("this node has lost data, which it fetches from its peers", "error", cause)
	store.stats.CorruptReplicas++
	store.loss.hasLoss = true
	clear(store.loss.completeShards)
	return store.loss.file.WriteMessage(store.loss.takeContents())
}

// recordOrphanLogs calls recordNodeLoss for the logs whose replica the manifest lacks, unless an earlier start has done so.
func (store *Store) recordOrphanLogs(groups []*raftlog.Group) error {
	record, isNewLoss := &store.loss, false
	var orphanShardIDs []uint64
	for _, group := range groups {
		if id := group.GetKey().ShardID; store.shardsByID[id] == nil || store.shardsByID[id].replicaID < group.GetKey().ReplicaID {
			isNewLoss = isNewLoss || !slices.Contains(record.orphanShardIDs, uint64(id))
			orphanShardIDs = append(orphanShardIDs, uint64(id))
		}
	}
	if record.orphanShardIDs = orphanShardIDs; !isNewLoss {
		return nil
	}
	return store.recordNodeLoss(errors.New("the log has records of a replica that the manifest lacks"))
}

// markShardLoss marks one shard in memory, and every span without a local replica: the disk may be
// an old copy that has forgotten it.
func (store *Store) markShardLoss(id identity.ShardID) {
	record, completeShards := &store.loss, map[identity.ShardID]keyspan.Span{}
	for local := range store.listShards() {
		switch recordedSpan, isListed := record.completeShards[local.id]; {
		case local.id == id || record.hasLoss && !isListed:
		case local.replica == nil || !local.replica.IsIntact():
			completeShards[local.id] = emptySpan
		case record.hasLoss && !recordedSpan.ContainsSpan(local.span):
			// The manifest has lost a split. The wider span would hide an earlier loss of its child.
			completeShards[local.id] = recordedSpan
		default:
			completeShards[local.id] = local.span
		}
	}
	record.completeShards, record.hasLoss, record.isChanged = completeShards, true, true
	delete(record.offeredShards, id)
}

// recordShardLoss marks one shard, and calls done when that is durable.
func (store *Store) recordShardLoss(id identity.ShardID, done func()) {
	store.markShardLoss(id)
	store.loss.waiters = append(store.loss.waiters, done)
	store.saveLossRecord()
}

// recordCorruption starts to save that the tables of a stopped replica must not be used unverified, and that its log is kept.
func (store *Store) recordCorruption(id identity.ShardID) {
	record := &store.loss
	record.suspectTables = slices.Compact(slices.Sorted(slices.Values(append(store.engine.ListTableNumbers(id), record.suspectTables...))))
	if !slices.Contains(record.orphanShardIDs, uint64(id)) {
		record.orphanShardIDs = append(record.orphanShardIDs, uint64(id))
	}
	store.recordShardLoss(id, func() {})
}

// clearSuspectTables ends a start's suspicion once every table has been verified or replaced. A lost manifest may name others.
func (store *Store) clearSuspectTables() {
	if len(store.loss.suspectTables) > 0 && len(store.ListCorruptShards()) == 0 && !store.engine.HasKeptFiles() {
		store.loss.suspectTables, store.loss.isChanged = nil, true
	}
}

// saveLossRecord starts to write the record if it has changed. Call it periodically.
func (store *Store) saveLossRecord() {
	record := &store.loss
	if !record.isChanged || record.isSaving {
		return
	}
	contents, waiters := record.takeContents(), record.waiters
	record.isSaving, record.waiters = true, nil
	env.RunTask(store.options.Executor, store.options.Loop, env.TaskFlush, func() error { return record.file.WriteMessage(contents) }, func(err error) {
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
			store.saveLossRecord()
		}
	})
}

// openEngine opens the tables. If their manifest is corrupt or missing the node's replicas are created again
// by snapshots, and the old tables stay until that is done.
func (store *Store) openEngine(ownership identity.Ownership) (recovered []lsm.Recovered, err error) {
	options := store.options
	engineOptions := lsm.Options{
		InspectMetadata: shard.InspectMetadata, Ownership: ownership, MustExist: options.IsInitialized, DefersRemoval: true,
		FS:        diskspace.ReservingFS{FS: store.volumes, Policy: store.disk.Policy},
		Directory: filepath.Join(options.DataDirectory, volume.TableDirectoryName), Random: options.Random,
		ScanCacheBytes: options.Budgets.ScanCacheBytes, PageWorkLimit: options.Budgets.PageWorkLimit, MaxOpenFiles: options.Budgets.OpenTableCount,
		BlockCacheBytes: options.Budgets.BlockCacheBytes, Logger: options.Logger,
		PaceFlush: store.scheduler.PaceFlush, PaceCompaction: store.scheduler.PaceCompaction,
		SuspectTableNumbers: store.loss.suspectTables,
	}
	if store.engine, recovered, err = lsm.Open(engineOptions); !errors.Is(err, lsm.ErrCorruption) {
		return recovered, err
	}
	if err := options.checkDiscard(err); err != nil {
		return nil, err
	}
	if err := store.recordNodeLoss(err); err != nil {
		return nil, err
	}
	if err := lsm.KeepFiles(engineOptions); err != nil {
		return nil, err
	}
	engineOptions.MustExist = false
	store.engine, recovered, err = lsm.Open(engineOptions)
	return recovered, err
}
