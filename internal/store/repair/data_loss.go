package repair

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
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// LossRecord remembers, across restarts, that the node has lost data that it acknowledged. The
// evidence disappears with the repair of the files, so the record is durable before that starts.
//
// It lists the shards that are unaffected, because a node does not know which shards it forgot.
// Additions may be saved late: a missing one can only make a recovery election wait. A new shard is
// never missing, because a child lies in its parent's recorded span and a learner waits for the save.
type LossRecord struct {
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

func (record *LossRecord) loadFile(fileSystem env.FS, dataDirectory string) error {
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

func (record *LossRecord) isListed(id identity.ShardID) bool {
	_, isFound := record.completeShards[id]
	return isFound
}

// HasLoss reports whether the node has recorded any loss.
func (record *LossRecord) HasLoss() bool { return record.hasLoss }

// ListSuspectTables returns the numbers of the tables that the next start must verify.
func (record *LossRecord) ListSuspectTables() []uint64 { return record.suspectTables }

// RecordSnapshotOffer records that a leader has offered a snapshot of the shard.
func (record *LossRecord) RecordSnapshotOffer(id identity.ShardID) { record.offeredShards[id] = true }

// HasSnapshotOffer reports whether a leader has offered a snapshot since the shard's loss.
func (record *LossRecord) HasSnapshotOffer(id identity.ShardID) bool { return record.offeredShards[id] }

// IsAffected reports whether the recorded loss may include the shard.
func (record *LossRecord) IsAffected(id identity.ShardID) bool {
	return record.hasLoss && (!record.isListed(id) || record.unsavedShards[id])
}

// IsComplete reports whether the shard and every child in its recorded span have lost nothing. Only then may
// its replica start as intact.
func (record *LossRecord) IsComplete(id identity.ShardID) bool {
	return !record.hasLoss || !record.IsAffected(id) && !record.completeShards[id].IsEmpty()
}

// InheritCompleteness lists a shard that is new on the node if it lies in the span of a listed one.
func (record *LossRecord) InheritCompleteness(id identity.ShardID, span keyspan.Span) {
	if record.isListed(id) || id == identity.DirectoryShardID {
		return
	}
	for parentID, parentSpan := range record.completeShards {
		if parentID.IsSystem() == id.IsSystem() && parentSpan.ContainsSpan(span) {
			record.completeShards[id], record.isChanged = span, true
			return
		}
	}
}

// ExtendCompleteSpan adds the keys that a merge has given a complete shard, none of whose later children has existed yet.
func (record *LossRecord) ExtendCompleteSpan(id identity.ShardID, span keyspan.Span) {
	if record.hasLoss && record.IsComplete(id) && !record.completeShards[id].ContainsSpan(span) {
		record.completeShards[id], record.isChanged = span, true
	}
}

// RemoveShard drops a shard that the node no longer holds.
func (record *LossRecord) RemoveShard(id identity.ShardID) {
	record.isChanged = record.isChanged || record.isListed(id) // Its bounds may be purged keys.
	delete(record.completeShards, id)
	delete(record.unsavedShards, id)
	delete(record.offeredShards, id)
}

// RecordCompleteShard starts to list a replica that holds everything that it ever acknowledged.
func (manager *Manager) RecordCompleteShard(descriptor *pb.ShardDescriptor) {
	record, id := &manager.Loss, descriptor.GetShardID()
	if !record.hasLoss || record.isListed(id) && !record.completeShards[id].IsEmpty() {
		return
	}
	record.completeShards[id], record.isChanged = descriptor.GetKeySpan(), true
	record.orphanShardIDs = slices.DeleteFunc(record.orphanShardIDs, func(orphanID uint64) bool { return orphanID == uint64(id) })
	if !descriptor.FindReplica(manager.NodeID).IsVoter() {
		record.unsavedShards[id] = true
		record.waiters = append(record.waiters, func() { delete(record.unsavedShards, id) })
	}
	manager.SaveLossRecord()
}

// recordReopenedShards completes the shards that were installing a snapshot at another shard's loss. They stay Current, so no admission follows.
func (manager *Manager) recordReopenedShards() {
	if !manager.Loss.hasLoss {
		return
	}
	for local := range manager.Replicas.ListShards() {
		if span, isListed := manager.Loss.completeShards[local.ID]; isListed && span.IsEmpty() && local.Replica != nil && local.Replica.GetStatus().IsDurablyVerified {
			manager.RecordCompleteShard(local.Replica.GetState().Descriptor)
		}
	}
}

// takeContents returns the message to save.
func (record *LossRecord) takeContents() *storepb.DataLoss {
	record.isChanged = false
	contents := &storepb.DataLoss{OrphanShardIds: slices.Clone(record.orphanShardIDs), SuspectTableNumbers: slices.Clone(record.suspectTables)}
	for _, id := range slices.Sorted(maps.Keys(record.completeShards)) {
		contents.CompleteShardIds = append(contents.CompleteShardIds, uint64(id))
		contents.CompleteSpans = append(contents.CompleteSpans,
			&storepb.KeySpan{Start: record.completeShards[id].Start, End: record.completeShards[id].End})
	}
	return contents
}

// recordNodeLoss durably marks every shard. It blocks, so only a start may call it.
func (manager *Manager) recordNodeLoss(cause error) error {
	manager.Logger.Error("this node has lost data, which it fetches from its peers", "error", cause)
	manager.OnStartLoss()
	manager.Loss.hasLoss = true
	clear(manager.Loss.completeShards)
	return manager.Loss.file.WriteMessage(manager.Loss.takeContents())
}

// recordOrphanLogs calls recordNodeLoss for the logs whose replica the manifest lacks, unless an earlier start has done so.
func (manager *Manager) recordOrphanLogs(groups []*raftlog.Group) error {
	record, isNewLoss := &manager.Loss, false
	var orphanShardIDs []uint64
	for _, group := range groups {
		if id := group.GetKey().ShardID; manager.Replicas.FindShard(id) == nil ||
			manager.Replicas.FindShard(id).ReplicaID < group.GetKey().ReplicaID {
			isNewLoss = isNewLoss || !slices.Contains(record.orphanShardIDs, uint64(id))
			orphanShardIDs = append(orphanShardIDs, uint64(id))
		}
	}
	if record.orphanShardIDs = orphanShardIDs; !isNewLoss {
		return nil
	}
	return manager.recordNodeLoss(errors.New("the log has records of a replica that the manifest lacks"))
}

// MarkShardLoss marks one shard in memory, and every span without a local replica: the disk may be
// an old copy that has forgotten it.
func (manager *Manager) MarkShardLoss(id identity.ShardID) {
	record, completeShards := &manager.Loss, map[identity.ShardID]keyspan.Span{}
	for local := range manager.Replicas.ListShards() {
		switch recordedSpan, isListed := record.completeShards[local.ID]; {
		case local.ID == id || record.hasLoss && !isListed:
		case local.Replica == nil || !local.Replica.IsIntact():
			completeShards[local.ID] = emptySpan
		case record.hasLoss && !recordedSpan.ContainsSpan(local.Span):
			// The manifest has lost a split. The wider span would hide an earlier loss of its child.
			completeShards[local.ID] = recordedSpan
		default:
			completeShards[local.ID] = local.Span
		}
	}
	record.completeShards, record.hasLoss, record.isChanged = completeShards, true, true
	delete(record.offeredShards, id)
}

// RecordShardLoss marks one shard, and calls done when that is durable.
func (manager *Manager) RecordShardLoss(id identity.ShardID, done func()) {
	manager.MarkShardLoss(id)
	manager.Loss.waiters = append(manager.Loss.waiters, done)
	manager.SaveLossRecord()
}

// RecordCorruption starts to save that the tables of a stopped replica must not be used unverified, and that its log is kept.
func (manager *Manager) RecordCorruption(id identity.ShardID) {
	record := &manager.Loss
	record.suspectTables = slices.Compact(slices.Sorted(slices.Values(append(manager.engine.ListTableNumbers(id), record.suspectTables...))))
	if !slices.Contains(record.orphanShardIDs, uint64(id)) {
		record.orphanShardIDs = append(record.orphanShardIDs, uint64(id))
	}
	manager.RecordShardLoss(id, func() {})
}

// clearSuspectTables ends a start's suspicion once every table has been verified or replaced. A lost manifest may name others.
func (manager *Manager) clearSuspectTables() {
	if len(manager.Loss.suspectTables) > 0 && len(manager.ListCorruptShards()) == 0 && !manager.engine.HasKeptFiles() {
		manager.Loss.suspectTables, manager.Loss.isChanged = nil, true
	}
}

// SaveLossRecord starts to write the record if it has changed. Call it periodically.
func (manager *Manager) SaveLossRecord() {
	record := &manager.Loss
	if !record.isChanged || record.isSaving {
		return
	}
	contents, waiters := record.takeContents(), record.waiters
	record.isSaving, record.waiters = true, nil
	env.RunTask(manager.Executor, manager.Loop, env.TaskFlush, func() error {
		return record.file.WriteMessage(contents)
	}, func(err error) {
		record.isSaving = false
		switch {
		case errors.Is(err, syscall.ENOSPC):
			record.isChanged, record.waiters = true, append(waiters, record.waiters...)
		case err != nil:
			manager.OnFailure(fmt.Errorf("record a data loss: %w", err))
		default:
			for _, done := range waiters {
				done()
			}
			manager.SaveLossRecord()
		}
	})
}

// ListCorruptShards returns the shards whose local replica waits to be rebuilt from its peers.
func (manager *Manager) ListCorruptShards() (ids []identity.ShardID) {
	for local := range manager.Replicas.ListShards() {
		if local.Corruption != nil {
			ids = append(ids, local.ID)
		}
	}
	return ids
}
