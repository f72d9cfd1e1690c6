package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/store/repair"
	"github.com/wilvane/tidemark/internal/store/snapshot"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// snapshotInstaller implements snapshot.Installer.
type snapshotInstaller struct{ *Store }

func (store snapshotInstaller) ReclaimSpace(incoming *snapshot.Incoming) {
	store.discardCorruptTables(incoming.Spec.ShardID)
	store.discardOutdatedTables(incoming)
	store.Repair.RemoveKeptFilesForSnapshot()
}

// CheckSnapshot returns a reply if the snapshot must not be installed.
func (store snapshotInstaller) CheckSnapshot(incoming *snapshot.Incoming) *storepb.SnapshotReply {
	store.removeShardsReplacedByCheckpoint(incoming.State.Descriptor)
	store.ObserveDescriptor(incoming.State.Descriptor)
	incoming.IsFromLeader = incoming.IsFromLeader && !store.findKeptLog(incoming).HasEntryAfterTerm(incoming.SenderTerm)
	local := store.shardsByID[incoming.Spec.ShardID]
	if incoming.IsFromLeader && (!local.isRunning() || local.replica.GetStatus().Term <= incoming.SenderTerm) {
		store.Repair.Loss.RecordSnapshotOffer(incoming.Spec.ShardID)
	}
	// Applies in flight stay at or below the commit index, so they cannot pass an accepted snapshot.
	// This precedes the overlap check, because a snapshot from before a split overlaps the split's child.
	if local.isRunning() && local.replicaID == incoming.Spec.ReplicaID &&
		local.replica.GetStatus().CommitIndex >= incoming.State.AppliedIndex {
		return &storepb.SnapshotReply{IsComplete: true}
	}
	if reply := store.findKeptLog(incoming).CheckSnapshot(incoming); reply != nil {
		return reply
	}
	// The other replica has yet to apply a split, or to learn of its removal.
	if overlaps := store.listOverlaps(incoming.State.Descriptor); len(overlaps) > 0 {
		other := overlaps[0]
		if other.isRunning() {
			other.replica.QueryLeader()
		}
		return snapshot.MakeRefusal("the span overlaps the replica of shard %d", other.id)
	}
	switch {
	case store.hasFailed:
		return snapshot.MakeRefusal("the node has failed")
	case store.isRemoved(incoming.Spec.ShardID, incoming.Spec.ReplicaID), store.IsReplaced(incoming.State.Descriptor):
		return snapshot.MakeRefusal("the replica has been removed from its shard")
	case (local == nil || local.isRunning()) && !incoming.Spec.ShardID.IsSystem() && store.isFreedSpaceReserved():
		return snapshot.MakeRefusal("the disk's space is reserved for the snapshot of another shard")
	case local == nil && !store.hasSpaceForReplica(incoming):
		if incoming.IsFromLeader {
			store.Repair.RemoveKeptFilesForSnapshot()
		}
		return snapshot.MakeRefusal("the disk is full")
	case local == nil && store.checkNewReplica != nil:
		role := incoming.State.Descriptor.FindReplica(store.options.NodeID).Role
		isSkippedChild := store.skippedSplits.IsSkippedChild(incoming.Spec, store.Repair.Loss.HasLoss())
		if err := store.checkNewReplica(NewReplica{incoming.Spec.ShardID, role, isSkippedChild}); err != nil {
			return snapshot.MakeRefusal("%v", err)
		}
	case local == nil:
	case local.state == shardBusy || local.replicaID != incoming.Spec.ReplicaID:
		return snapshot.MakeRefusal("the node holds another replica of the shard")
	case local.isRunning() && local.replica.CommitPendingSplit(incoming.State):
		return snapshot.MakeRefusal("the replica first applies a split from its log")
	}
	return nil
}

// AcceptsTables is false if their garbage would reach the disk's reserve, or is due for erasure. A merged snapshot has none.
func (store snapshotInstaller) AcceptsTables(incoming *snapshot.Incoming, incomingBytes int64) bool {
	target := store.Erasure.GetTarget(store.options.Clock.GetPhysicalTime())
	return incoming.ErasedThrough >= min(target, incoming.State.GCThreshold) && uint64(incoming.OfferedBytes+incomingBytes) <= store.Disk.GetUnreservedBytes()
}

// hasSpaceForReplica reports whether incoming may create a replica. A voter's may end in the reserve, and its kept log counts as free.
func (store snapshotInstaller) hasSpaceForReplica(incoming *snapshot.Incoming) bool {
	if !store.Disk.IsFull() || !incoming.State.Descriptor.FindReplica(store.options.NodeID).IsVoter() {
		return !store.Disk.IsFull()
	}
	usage, kept := store.Disk.GetUsage(), store.findKeptLog(incoming)
	return store.Snapshots.FindTransfer(incoming.Spec.ShardID) == incoming ||
		kept != nil && usage.AvailableBytes+uint64(kept.GetBytes()) >= store.Disk.GetReserve(usage)
}

// discardCorruptTables makes room for the snapshot that rebuilds a corrupt replica. Its tables serve nothing, but stay
// while the disk has room, or while no leader shows that the shard does without them.
func (store snapshotInstaller) discardCorruptTables(id identity.ShardID) {
	local := store.shardsByID[id]
	if local == nil || local.state != shardCorrupt {
		return
	}
	local.state, local.corruption.mayDiscardTables = shardBusy, true
	var discardableIDs []identity.ShardID
	for other := range store.listShards() {
		if other.corruption.mayDiscardTables {
			discardableIDs = append(discardableIDs, other.id)
		}
	}
	env.RunTask(store.options.Executor, store.options.Loop, env.TaskFlush, func() error {
		return store.engine.DiscardTables(id, discardableIDs)
	}, func(err error) {
		local.finishBusyState()
		if err != nil {
			store.options.Logger.Error("cannot remove the tables of a corrupt replica", "shard", id, "error", err)
		}
	})
}

// InstallSnapshot replaces the shard's checkpoint and reopens its replica as a restart would,
// except that an uninterrupted replica keeps its incarnation.
func (store snapshotInstaller) InstallSnapshot(incoming *snapshot.Incoming, respond func(*storepb.SnapshotReply)) {
	if reply := store.CheckSnapshot(incoming); reply != nil {
		store.Snapshots.AbortTransfer(incoming)
		respond(reply)
		return
	}
	if kept := store.findKeptLog(incoming); kept.IsReplacedBy(incoming) {
		store.discardKeptLog(kept, func() { store.InstallSnapshot(incoming, respond) })
		return
	}
	local := store.shardsByID[incoming.Spec.ShardID]
	isNew, served := local == nil, incoming.Spec
	served.Span = incoming.State.Descriptor.GetKeySpan() // The target of a merge stores more keys.
	if isNew {
		local = store.reserveShard(incoming.Spec.ShardID, incoming.Spec.ReplicaID, served.Span)
	}
	previous := local.replica
	install := func() {
		var machine *shard.Machine
		var installErr error
		var usage diskspace.Measurement
		env.RunTask(store.options.Executor, store.options.Loop, env.TaskFlush, func() (err error) {
			var tree *lsm.Tree
			var metadata []byte
			tree, metadata, installErr = incoming.InstallTree()
			if installErr != nil {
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
				usage, err = store.Disk.MeasureVolumes()
			}
			return err
		}, func(err error) {
			store.Snapshots.FinishTransfer(incoming)
			if err == nil && machine != nil {
				_, err = store.openReplica(machine)
			}
			if err != nil {
				// The shard stays busy, and its log records stay for the next start.
				store.fail(fmt.Errorf("install a snapshot of shard %d: %w", local.id, err))
				return
			}
			local.finishBusyState()
			if installErr != nil {
				store.log.CancelReservation(makeGroupKey(incoming.Spec))
				store.restoreShard(local)
				respond(snapshot.MakeRefusal("install the snapshot: %v", installErr))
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
			store.lastInstalledID = local.id
			store.Disk.RecordDiskUsage(usage) // A learner's first response must tell its leader if the snapshot has filled the disk.
			store.startReplica(local, incarnation, childCampaignDelay)
			if isNew && store.getRecordedDescriptor != nil {
				store.ObserveDescriptor(store.getRecordedDescriptor(local.id)) // It skipped the shard while that was busy.
			}
			respond(&storepb.SnapshotReply{IsComplete: true})
		})
	}
	store.stopReplica(local, func() {
		if isNew {
			store.skippedSplits.ReserveSkippedChild(served, install)
		} else {
			store.skippedSplits.RecordSkippedSplit(previous, served.Span, install)
			if previous != nil { // After a merge, children may have run beside it.
				for _, child := range store.listOverlaps(previous.GetMachine().GetState().Descriptor) {
					store.skippedSplits.RemoveKeys(child.getTreeSpec())
				}
			}
		}
	})
}

// GetLastInstalledSnapshot returns its shard, and Stats.InstalledSnapshots.
func (store *Store) GetLastInstalledSnapshot() (identity.ShardID, uint64) {
	return store.lastInstalledID, store.stats.InstalledSnapshots
}

// restoreShard undoes an installation that found the disk full. A replica that was stopped for it
// continues from its own checkpoint and log, as after a restart.
func (store snapshotInstaller) restoreShard(local *localShard) {
	if local.isRunning() {
		store.startReplica(local, local.replica.OpenRejoin(!store.Repair.Loss.IsComplete(local.id)), childCampaignDelay)
	} else if local.state == shardReserved {
		store.releaseShard(local)
	}
}

// openFirstRejoin returns the incarnation of a replica that a snapshot has created where the node had none. Its start uses up its keys.
func (store snapshotInstaller) openFirstRejoin(local *localShard) rejoin.Machine {
	if parent := store.skippedSplits.FindIntactParent(local.getTreeSpec()); parent != nil {
		return local.replica.OpenSkippedChildRejoin(*parent, store.isChildCoveredByLoss(local))
	}
	return local.replica.OpenRejoin(true)
}

func makeGroupKey(spec lsm.TreeSpec) raftlog.GroupKey {
	return raftlog.GroupKey{ShardID: spec.ShardID, ReplicaID: spec.ReplicaID}
}

// findKeptLog returns the kept log of the replica that snapshot is for, or nil.
func (store snapshotInstaller) findKeptLog(incoming *snapshot.Incoming) *repair.KeptLog {
	if local := store.shardsByID[incoming.Spec.ShardID]; local != nil {
		return local.corruption.keptLog
	}
	if group := store.log.FindKeptGroup(makeGroupKey(incoming.Spec)); group != nil {
		return &repair.KeptLog{Group: group}
	}
	return nil
}

// discardKeptLog calls done once the entries are durably gone. A crash must not join a snapshot with a log that it replaces.
// The term and vote stay, except those of an orphan, whose disk has gone back in time.
func (store snapshotInstaller) discardKeptLog(kept *repair.KeptLog, done func()) {
	local := store.shardsByID[kept.GetKey().ShardID]
	if local == nil {
		kept.Remove()
		store.log.Sync(done)
		return
	}
	kept.DiscardAll()
	local.state = shardBusy
	store.log.Sync(func() {
		local.finishBusyState()
		done()
	})
}
