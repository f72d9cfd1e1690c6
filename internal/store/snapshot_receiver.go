package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/minio/minlz"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// incomingSnapshot is a checkpoint that is being received. A snapshot holds only committed state,
// so it is accepted from any peer and in any term.
type incomingSnapshot struct {
	transferID, nextSequence uint64
	sender                   identity.NodeID
	senderBoot               identity.BootID
	spec                     lsm.TreeSpec
	// state is that of the summary, and metadata what has arrived of the whole.
	state                              *shard.State
	metadata                           []byte
	erasedThrough, unresolvedWatermark hlc.Timestamp
	writer                             *lsm.SnapshotWriter
	// partialData is the data that the next chunk continues.
	partialData []byte
	// isFromLeader is cleared if a kept log shows that senderTerm has ended.
	isFromLeader bool
	senderTerm   uint64
	// timeout is nil while a task uses the writer.
	timeout env.Timer
	// earlyChunks holds, by sequence, the handlers of chunks that arrived before their turn.
	earlyChunks map[uint64]func()
}

func makeRefusal(format string, arguments ...any) *storepb.SnapshotReply {
	return &storepb.SnapshotReply{Refusal: fmt.Sprintf(format, arguments...)}
}

func (store *Store) handleSnapshotChunk(from identity.NodeID, chunk *storepb.SnapshotChunk, respond func(*storepb.SnapshotReply)) {
	snapshot := store.incoming[identity.ShardID(chunk.ShardId)]
	if snapshot != nil && snapshot.transferID == chunk.TransferId && chunk.Sequence < snapshot.nextSequence {
		return // A duplicate. The original gets the reply.
	}
	if chunk.Sequence == 0 {
		var reply *storepb.SnapshotReply
		if snapshot, reply = store.beginSnapshot(from, chunk); reply != nil {
			respond(reply)
			return
		}
	} else if snapshot == nil || snapshot.transferID != chunk.TransferId || chunk.Sequence > snapshot.nextSequence+snapshotWindow {
		respond(makeRefusal("transfer %d is not in progress", chunk.TransferId))
		return
	} else if snapshot.timeout == nil || chunk.Sequence > snapshot.nextSequence {
		snapshot.earlyChunks[chunk.Sequence] = func() { store.handleSnapshotChunk(from, chunk, respond) }
		return
	} else {
		snapshot.timeout.Cancel()
	}
	snapshot.timeout = nil
	snapshot.nextSequence++
	store.runTask(env.TaskFlush, func() error {
		snapshot.metadata = append(snapshot.metadata, chunk.Metadata...)
		if snapshot.writer.SetMetadata(snapshot.metadata); len(chunk.Data) == 0 {
			return nil
		}
		compressed := chunk.Data
		if chunk.IsDataPartial || snapshot.partialData != nil {
			compressed, snapshot.partialData = append(snapshot.partialData, chunk.Data...), nil
		}
		if chunk.IsDataPartial {
			snapshot.partialData = compressed
			return nil
		}
		data, err := minlz.Decode(nil, compressed)
		if err != nil {
			return err
		}
		return snapshot.writer.WriteChunk(data)
	}, func(err error) {
		switch {
		case err != nil:
			if errors.Is(err, syscall.EIO) {
				store.fail(err)
			}
			store.abortSnapshot(snapshot)
			if errors.Is(err, syscall.ENOSPC) && snapshot.isFromLeader {
				store.discardCorruptTables(snapshot.spec.ShardID)
				store.removeKeptFilesForSnapshot()
			}
			respond(makeRefusal("write the snapshot: %v", err))
		case chunk.IsLast:
			store.installSnapshot(snapshot, respond)
		default:
			snapshot.timeout = store.options.Loop.Schedule(snapshotChunkTimeout, func() { store.abortSnapshot(snapshot) })
			respond(&storepb.SnapshotReply{})
			if handleNext := snapshot.earlyChunks[snapshot.nextSequence]; handleNext != nil {
				delete(snapshot.earlyChunks, snapshot.nextSequence)
				handleNext()
			}
		}
	})
}

// beginSnapshot returns either a new transfer or the reply that ends it.
func (store *Store) beginSnapshot(from identity.NodeID, chunk *storepb.SnapshotChunk) (*incomingSnapshot, *storepb.SnapshotReply) {
	id := identity.ShardID(chunk.ShardId)
	if previous := store.incoming[id]; previous != nil {
		isAbandoned := previous.sender == from || !store.options.Liveness.IsLive(previous.sender) ||
			store.options.Transport.GetBootID(previous.sender) != previous.senderBoot
		// A peer without a leader may be behind, or have stopped since.
		isAbandoned = isAbandoned || chunk.IsFromLeader && !previous.isFromLeader
		if previous.timeout == nil || !isAbandoned {
			return nil, makeRefusal("a snapshot from node %d is in progress", previous.sender)
		}
		previous.timeout.Cancel()
		store.abortSnapshot(previous)
	}
	state, err := shard.ReadCheckpointState(chunk.Summary)
	if err != nil {
		return nil, makeRefusal("%v", err)
	}
	member := state.Descriptor.FindReplica(store.options.NodeID)
	if member == nil || state.Descriptor.GetShardID() != id {
		return nil, makeRefusal("the snapshot has no replica of shard %d on node %d", id, store.options.NodeID)
	}
	snapshot := &incomingSnapshot{
		transferID: chunk.TransferId, sender: from, senderBoot: store.options.Transport.GetBootID(from), earlyChunks: map[uint64]func(){},
		isFromLeader: chunk.IsFromLeader, state: state, erasedThrough: hlc.Timestamp(chunk.ErasedThrough), unresolvedWatermark: hlc.Timestamp(chunk.UnresolvedWatermark),
		spec: lsm.TreeSpec{ShardID: id, ReplicaID: member.GetReplicaID(), Span: state.Descriptor.GetKeySpan()}, senderTerm: chunk.SenderTerm,
	}
	if reply := store.checkSnapshot(snapshot); reply != nil {
		return nil, reply
	}
	snapshot.writer = store.engine.NewSnapshotWriter(snapshot.spec)
	store.incoming[id] = snapshot
	store.sampleErasedThrough()
	return snapshot, nil
}

// checkSnapshot returns a reply if the snapshot must not be installed.
func (store *Store) checkSnapshot(snapshot *incomingSnapshot) *storepb.SnapshotReply {
	store.ObserveDescriptor(snapshot.state.Descriptor)
	snapshot.isFromLeader = snapshot.isFromLeader && !store.findKeptLog(snapshot).hasEntryAfterTerm(snapshot.senderTerm)
	local := store.shardsByID[snapshot.spec.ShardID]
	if snapshot.isFromLeader && (local == nil || local.replica == nil || local.replica.GetStatus().Term <= snapshot.senderTerm) {
		store.loss.offeredShards[snapshot.spec.ShardID] = true
	}
	// Applies in flight stay at or below the commit index, so they cannot pass an accepted snapshot.
	// This precedes the overlap check, because a snapshot from before a split overlaps the split's child.
	if local != nil && local.replica != nil && local.replicaID == snapshot.spec.ReplicaID &&
		local.replica.GetStatus().CommitIndex >= snapshot.state.AppliedIndex {
		return &storepb.SnapshotReply{IsComplete: true}
	}
	if reply := store.findKeptLog(snapshot).checkSnapshot(snapshot); reply != nil {
		return reply
	}
	// The other replica has yet to apply a split, or to learn of its removal.
	if other := store.findOverlap(snapshot.state.Descriptor); other != nil {
		if other.replica != nil {
			other.replica.QueryLeader()
		}
		return makeRefusal("the span overlaps the replica of shard %d", other.id)
	}
	switch {
	case store.hasFailed:
		return makeRefusal("the node has failed")
	case store.isRemoved(snapshot.spec.ShardID, snapshot.spec.ReplicaID):
		return makeRefusal("the replica has been removed from its shard")
	case store.maintenance.isDiskFull && local == nil:
		if snapshot.isFromLeader {
			store.removeKeptFilesForSnapshot()
		}
		return makeRefusal("the disk is full")
	case local == nil && store.checkNewReplica != nil:
		role := snapshot.state.Descriptor.FindReplica(store.options.NodeID).Role
		if err := store.checkNewReplica(NewReplica{snapshot.spec.ShardID, role, store.isSkippedChild(snapshot.spec)}); err != nil {
			return makeRefusal("%v", err)
		}
	case local == nil:
	case local.isBusy || local.replicaID != snapshot.spec.ReplicaID:
		return makeRefusal("the node holds another replica of the shard")
	case local.replica != nil && local.replica.CommitPendingSplit(snapshot.state):
		return makeRefusal("the replica first applies a split from its log")
	}
	return nil
}

// discardCorruptTables makes room for the snapshot that rebuilds a corrupt replica. Its tables serve nothing, but stay
// while the disk has room, or while no leader shows that the shard does without them.
func (store *Store) discardCorruptTables(id identity.ShardID) {
	local := store.shardsByID[id]
	if local == nil || local.corruption == nil || local.isBusy {
		return
	}
	local.isBusy, local.mayDiscardTables = true, true
	var discardableIDs []identity.ShardID
	for other := range store.listShards() {
		if other.mayDiscardTables {
			discardableIDs = append(discardableIDs, other.id)
		}
	}
	store.runTask(env.TaskFlush, func() error { return store.engine.DiscardTables(id, discardableIDs) }, func(err error) {
		if local.isBusy = false; err != nil {
			store.options.Logger.Error("cannot remove the tables of a corrupt replica", "shard", id, "error", err)
		}
	})
}

func (store *Store) abortSnapshot(snapshot *incomingSnapshot) {
	delete(store.incoming, snapshot.spec.ShardID)
	store.options.Executor.Submit(env.TaskFlush, snapshot.writer.Abort)
}

// installSnapshot replaces the shard's checkpoint and reopens its replica as a restart would,
// except that an uninterrupted replica keeps its incarnation.
func (store *Store) installSnapshot(snapshot *incomingSnapshot, respond func(*storepb.SnapshotReply)) {
	if reply := store.checkSnapshot(snapshot); reply != nil {
		store.abortSnapshot(snapshot)
		respond(reply)
		return
	}
	if kept := store.findKeptLog(snapshot); kept.isReplacedBy(snapshot) {
		store.removeKeptLog(kept, func() { store.installSnapshot(snapshot, respond) })
		return
	}
	local := store.shardsByID[snapshot.spec.ShardID]
	isNew := local == nil
	if isNew {
		local = store.reserveShard(snapshot.spec.ShardID, snapshot.spec.ReplicaID, snapshot.spec.Span)
	}
	previous := local.replica
	install := func() {
		var machine *shard.Machine
		var installErr error
		var usage env.DiskUsage
		store.runTask(env.TaskFlush, func() (err error) {
			var tree *lsm.Tree
			metadata := snapshot.metadata
			if tree, installErr = snapshot.writer.Install(); installErr != nil {
				if !errors.Is(installErr, syscall.ENOSPC) {
					return installErr
				}
				if previous == nil {
					return nil
				}
				if tree, metadata, err = store.engine.ReopenTree(local.id); err != nil {
					return err
				}
			}
			machine, err = shard.Open(tree, metadata)
			if err == nil {
				usage, err = store.MeasureDisk()
			}
			return err
		}, func(err error) {
			delete(store.incoming, local.id)
			if err == nil && machine != nil {
				_, err = store.openReplica(machine)
			}
			if err != nil {
				// The shard stays busy, and its log records stay for the next start.
				store.fail(fmt.Errorf("install a snapshot of shard %d: %w", local.id, err))
				return
			}
			local.isBusy = false
			if installErr != nil {
				store.log.CancelReservation(makeGroupKey(snapshot.spec))
				store.restoreShard(local)
				respond(makeRefusal("install the snapshot: %v", installErr))
				return
			}
			var incarnation rejoin.Machine
			switch {
			case previous != nil:
				incarnation = previous.GetRejoin()
			case isNew:
				incarnation = store.openFirstRejoin(local)
			default:
				incarnation = local.replica.OpenRejoin(true)
			}
			store.stats.InstalledSnapshots++
			store.recordDiskUsage(usage) // A learner's first response must tell its leader if the snapshot has filled the disk.
			store.startReplica(local, incarnation, childCampaignDelay)
			if isNew && store.getRecordedDescriptor != nil {
				store.ObserveDescriptor(store.getRecordedDescriptor(local.id)) // It skipped the shard while that was busy.
			}
			respond(&storepb.SnapshotReply{IsComplete: true})
		})
	}
	store.stopReplica(local, func() {
		if isNew {
			store.reserveSkippedChild(snapshot.spec, install)
		} else {
			store.recordSkippedSplit(previous, snapshot.spec.Span, install)
		}
	})
}

// restoreShard undoes an installation that found the disk full. A replica that was stopped for it
// continues from its own checkpoint and log, as after a restart.
func (store *Store) restoreShard(local *localShard) {
	if local.replica != nil {
		store.startReplica(local, local.replica.OpenRejoin(!store.loss.isComplete(local.id)), childCampaignDelay)
	} else if local.corruption == nil {
		store.releaseShard(local)
	}
}
