package store

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/offline"
	"github.com/wilvane/tidemark/internal/store/repair"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

const (
	// childCampaignDelay leaves the first election of a split's child to the parent's leader.
	childCampaignDelay = 300 * time.Millisecond
)

// openReplica reserves the machine's span and opens its replica, which is not yet started.
func (store *Store) openReplica(machine *shard.Machine) (*localShard, error) {
	store.pageCache.AddMachine(machine)
	machine.SetActiveClientLimit(store.options.Budgets.ActiveClientCount)
	offline.CommitPlannedEntries(store.options.Plan, store.log, store.Repair.GetGroupKey(machine), machine.GetState())
	opened, err := replica.Open(store.host, machine)
	if err != nil {
		return nil, err
	}
	opened.SetShardLookup(store.hasShard)
	local := store.reserveShard(opened.GetShardID(), opened.GetID(), opened.GetState().Descriptor.GetKeySpan())
	local.state, local.replica, local.corruption = shardRunning, opened, corruptionState{}
	store.requestCompaction(local)
	return local, nil
}

func (store *Store) startReplica(local *localShard, incarnation rejoin.Machine, campaignDelay time.Duration) {
	started := local.replica
	store.skippedSplits.RemoveKeys(local.getTreeSpec())
	started.Start(incarnation, campaignDelay)
	listener{store}.OnRouteChanged(started)
	store.observeMerge(local)
	store.RemoveIfReplaced(local.id)
	if store.hasFailed { // A split or a snapshot was in flight at the failure.
		store.options.Loop.Post(store.stopAllReplicas)
	}
}

// startChildren follows a change of the span of parent, and starts the shards that it has split off.
func (store *Store) startChildren(parent *replica.Replica, children []*shard.Machine) {
	parentShard := store.shardsByID[parent.GetShardID()]
	if !parent.IsClosed() {
		store.observeMerge(parentShard)
	}
	parentShard.span = parent.GetMachine().GetState().Descriptor.GetKeySpan()
	parentShard.load.ClearSamples()
	store.requestCompaction(parentShard)
	for _, machine := range children {
		local, err := store.openReplica(machine)
		if err != nil {
			store.fail(err)
			return
		}
		incarnation, campaignDelay := parent.OpenChildRejoin(parent.GetRejoin(), store.isChildCoveredByLoss(local)), time.Duration(0)
		if !parent.IsLeader() {
			campaignDelay = childCampaignDelay + time.Duration(store.options.Random.Int64N(int64(childCampaignDelay)))
		}
		store.startReplica(local, incarnation, campaignDelay)
		// The split is late, a repaired parent has repeated it, or a recovery has given its keys to a newer shard.
		if store.isRemoved(local.id, local.replicaID) || store.options.Plan.IsDiscarded(local.id, local.span.Start) {
			store.removeShard(local)
		}
	}
}

// isChildCoveredByLoss reports whether child may have existed before, as when the manifest has lost its split.
func (store *Store) isChildCoveredByLoss(child *localShard) bool {
	return !store.Repair.Loss.IsComplete(child.id) || child.replica.GetLogGroup().WasRemoved()
}

// stopReplica closes the shard's replica, if it has one, and then calls done. The shard stays
// busy until the caller calls finishBusyState.
func (store *Store) stopReplica(local *localShard, done func()) {
	stopped := local.replica
	local.state, local.replica = shardBusy, nil
	if stopped == nil {
		done()
		return
	}
	stopped.Close(func() {
		stopped.GetMachine().GetTree().Close()
		done()
	})
}

// removeShard erases a replica that its shard no longer has. The manifest remembers its ID, so that
// no snapshot creates it again: with their erased peers back, the replicas that missed a move could
// elect a second leader. The log records go last, so that a crash cannot make a voter forget them.
func (store *Store) removeShard(local *localShard) {
	if local.state == shardBusy {
		return
	}
	store.options.Logger.Debug("removing replica", "shard", local.id)
	removed := local.replica
	store.stopReplica(local, func() { store.eraseShard(local, removed) })
}

// eraseShard finishes removeShard. removed is the stopped replica, or nil.
func (store *Store) eraseShard(local *localShard, removed *replica.Replica) {
	env.RunTask(store.options.Executor, store.options.Loop, env.TaskFlush, func() error {
		return store.engine.RemoveShard(local.id)
	}, func(err error) {
		switch {
		case errors.Is(err, syscall.ENOSPC):
			store.options.Loop.Schedule(scheduler.SweepInterval, func() { store.eraseShard(local, removed) })
		case err != nil:
			store.fail(fmt.Errorf("remove shard %d: %w", local.id, err))
		default:
			if removed != nil {
				removed.GetLogGroup().Remove()
			}
			store.stats.RemovedReplicas++
			store.releaseShard(local)
		}
	})
}

// ObserveDescriptor removes the local replica that descriptor proves to have left its shard, and those that it has replaced.
func (store *Store) ObserveDescriptor(descriptor *pb.ShardDescriptor) {
	store.RemoveReplacedShards(descriptor)
	local := store.shardsByID[descriptor.GetShardID()]
	if local != nil && repair.ProvesRemoval(descriptor, local.replicaID) {
		store.removeDepartedShard(local, descriptor)
	}
}

// isRemoved reports whether a replica of this node is known to have left its shard. The manifest's record
// alone is not enough: a rebuilt or restored manifest lacks it, and catching up does not bring it back.
func (store *Store) isRemoved(shardID identity.ShardID, id identity.ReplicaID) bool {
	return store.engine.IsRemoved(shardID, id) ||
		store.getRecordedDescriptor != nil && repair.ProvesRemoval(store.getRecordedDescriptor(shardID), id)
}

// handleStorageError stops the replica at once. The tables of a corrupt one stay until a snapshot
// replaces them. Any other error stops the node.
func (store *Store) handleStorageError(failed *replica.Replica, err error) {
	if failed.IsClosed() {
		return
	}
	if !errors.Is(err, lsm.ErrCorruption) {
		store.stopReplica(store.shardsByID[failed.GetShardID()], func() {})
		store.fail(fmt.Errorf("shard %d: %w", failed.GetShardID(), err))
		return
	}
	store.options.Logger.Error("replica is corrupt, and waits for a copy from its peers", "shard", failed.GetShardID(), "error", err)
	store.stats.CorruptReplicas++
	store.stopUntilSnapshot(failed, err)
	// No snapshot can replace the tables of the only voter, so a restart must still offer their readable rows.
	if failed.GetState().Descriptor.HasOtherVoter(store.options.NodeID) {
		store.Repair.RecordCorruption(failed.GetShardID())
	}
}

// stopUntilSnapshot stops a corrupt replica. Its log is kept, because it may hold the last copy of a write.
func (store *Store) stopUntilSnapshot(failed *replica.Replica, cause error) {
	local := store.shardsByID[failed.GetShardID()]
	descriptor := failed.GetState().Descriptor
	local.corruption = corruptionState{
		cause: cause, descriptor: descriptor, peers: descriptor.Replicas,
		keptLog: &repair.KeptLog{Group: failed.GetLogGroup(), Checkpoint: failed.GetCheckpointState(), IsOutdated: errors.Is(cause, errOutdatedTables)},
	}
	store.stopReplica(local, func() {
		store.Repair.RecordShardLoss(local.id, func() {
			local.finishBusyState()
			if errors.Is(cause, errOutdatedTables) {
				snapshotInstaller{store}.discardCorruptTables(local.id)
			}
		})
	})
}

// requestRepairs tells the peers of each corrupt replica that it is missing. The leader of an idle
// shard would not notice.
func (store *Store) requestRepairs() {
	if store.stats.CorruptReplicas == 0 {
		return
	}
	for local := range store.listShards() {
		if local.state != shardCorrupt || store.Snapshots.FindTransfer(local.id) != nil {
			continue
		}
		for _, peer := range local.corruption.peers {
			if peer.GetReplicaID() != local.replicaID {
				store.host.SendMessage(&replica.Message{Kind: replica.KindMissing, Shard: local.id, From: local.replicaID, To: peer.GetReplicaID()})
			}
		}
	}
}

func (store *Store) handleMessage(from identity.NodeID, payload []byte) {
	message, err := store.host.DecodeMessage(payload)
	if err != nil || message.From.GetNode() != from {
		store.options.Logger.Error("dropped an invalid replica message", "from", from, "error", err)
		return
	}
	if !store.host.HandleNodeMessage(message) {
		store.deliverMessage(message)
	}
}

func (store *Store) deliverMessage(message *replica.Message) {
	local := store.shardsByID[message.Shard]
	switch {
	case local == nil:
	case local.isRunning() && local.replicaID == message.To:
		local.replica.HandleMessage(message)
		return
	case local.state == shardBusy:
		return
	case local.replicaID.GetSequence() < message.To.GetSequence(), local.replicaID == message.To && message.Kind == replica.KindRemoved:
		store.removeDepartedShard(local, nil)
	}
	if message.Kind == replica.KindMissing || message.Kind == replica.KindRemoved || message.Kind == replica.KindErased {
		return
	}
	reply := &replica.Message{Kind: replica.KindMissing, Shard: message.Shard, From: message.To, To: message.From}
	if store.isRemoved(message.Shard, message.To) {
		reply.Kind = replica.KindErased
	}
	store.host.SendMessage(reply)
}

func (store *Store) handlePeerEvent(node identity.NodeID, event liveness.Event) {
	for local := range store.listReplicas() {
		local.replica.HandlePeerEvent(node, event)
	}
}

// handleReadError is ReportStorageError for a read that a client or a follower waits for. Another leader can serve it meanwhile.
func (store *Store) handleReadError(failed *replica.Replica, err error) {
	store.Scrubber.ReportStorageError(failed.GetMachine(), err)
	failed.RequestTransfer()
}
