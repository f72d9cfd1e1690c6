package store

import (
	"bytes"
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// Observer receives events of the local replicas, the directory's included. Nil fields are skipped.
type Observer struct {
	// OnVoterReport reports what a replica contributes to a cutoff.
	OnVoterReport func(*replica.Replica, *storepb.VoterReport)
	// OnRoute reports a replica's new leader or descriptor.
	OnRoute func(*pb.Route)
	// OnLeaderState runs when a replica becomes a ready leader, and after each of its applies while
	// it has pending writes, prepared writes or receipts, or has just ceased to.
	OnLeaderState func(identity.ShardID, *shard.State)
	// OnLeadershipLost follows OnLeaderState when the replica stops leading.
	OnLeadershipLost func(identity.ShardID)
	// OnPendingWrite takes over the response to a logged write that crosses shards. Exactly one
	// observer sets it.
	OnPendingWrite func(identity.ShardID, *pb.WriteRequest, Responder)
	// OnCrossShardProposal and OnBlockedRead are those of replica.Listener. At most one observer sets them.
	OnCrossShardProposal func(identity.ShardID, *shard.State, *pb.WriteRequest, Responder) Responder
	OnBlockedRead        func(id identity.ShardID, prepared *shard.PreparedWrite, timestamp hlc.Timestamp, onUndecided func())
	// OnUnverifiedRetry takes over the response to a retry whose result has no hash of its values. At most one observer sets it.
	OnUnverifiedRetry func(*pb.WriteRequest, *pb.WriteResponse, Responder)
}

// Subscribe adds an observer, before the loop runs.
func (store *Store) Subscribe(observer Observer) {
	store.observers = append(store.observers, observer)
}

// listener implements replica.Listener.
type listener struct{ *Store }

func (store listener) OnRouteChanged(changed *replica.Replica) {
	route := changed.GetRoute()
	for _, observer := range store.observers {
		if observer.OnRoute != nil {
			observer.OnRoute(route)
		}
	}
}

func (store listener) OnLeaderState(leader *replica.Replica) {
	if leader.GetState().GCThreshold == 0 { // Its replicas publish the first threshold before they have much to flush.
		store.Scheduler.ProposeMaintenance(store.shardsByID[leader.GetShardID()].getScheduledShard(),
			store.options.Clock.GetPhysicalTime(), store.options.Loop.GetMonotonicTime())
	}
	store.finishPendingSplit(store.shardsByID[leader.GetShardID()])
	for _, observer := range store.observers {
		if observer.OnLeaderState != nil && leader.IsLeader() {
			observer.OnLeaderState(leader.GetShardID(), leader.GetState())
		}
	}
}

func (store listener) OnLeadershipLost(follower *replica.Replica) {
	for _, observer := range store.observers {
		if observer.OnLeadershipLost != nil {
			observer.OnLeadershipLost(follower.GetShardID())
		}
	}
}

func (store listener) OnPendingWrite(home *replica.Replica, request *pb.WriteRequest, respond Responder) {
	for _, observer := range store.observers {
		if observer.OnPendingWrite != nil {
			observer.OnPendingWrite(home.GetShardID(), request, respond)
		}
	}
}

func (store listener) OnUnverifiedRetry(request *pb.WriteRequest, result *pb.WriteResponse, respond Responder) {
	for _, observer := range store.observers {
		if observer.OnUnverifiedRetry != nil {
			observer.OnUnverifiedRetry(request, result, respond)
			return
		}
	}
	respond(&pb.Response{Write: result})
}

func (store listener) OnDescriptorApplied(changed *replica.Replica, children []*shard.Machine) {
	// The split in the plan of a recovery may have no child.
	if end := changed.GetState().Descriptor.End; len(children) > 0 || !bytes.Equal(store.shardsByID[changed.GetShardID()].span.End, end) {
		store.startChildren(changed, children)
		store.finishPendingSplit(store.shardsByID[changed.GetShardID()])
	}
	if !changed.IsClosed() {
		store.OnRouteChanged(changed)
	}
}

func (store listener) OnSnapshotNeeded(leader *replica.Replica, follower identity.ReplicaID) {
	store.sender.QueueTransfer(leader, follower)
}

func (store listener) OnApplyTaskFinished() { store.Scheduler.CheckBufferGrowth() }

func (store listener) OnCheckpointFinished(finished *replica.Replica) {
	store.requestCompaction(store.shardsByID[finished.GetShardID()])
	store.sender.StartTransfers()
	store.Scheduler.HandleFinishedCheckpoint()
}

func (store listener) OnRemoved(removed *replica.Replica) {
	store.removeDepartedShard(store.shardsByID[removed.GetShardID()], nil)
}

func (store listener) OnStorageError(failed *replica.Replica, err error) {
	if errors.Is(err, replica.ErrFailedRead) {
		store.handleReadError(failed, err)
	} else {
		store.handleStorageError(failed, err)
	}
}

func (store listener) HasLostData(local *replica.Replica) bool {
	return store.Repair.Loss.IsAffected(local.GetShardID())
}

func (store listener) IsRemoved(shardID identity.ShardID, id identity.ReplicaID) bool {
	return store.isRemoved(shardID, id)
}

func (store listener) OnDataLoss(local *replica.Replica) {
	store.Repair.RecordShardLoss(local.GetShardID(), func() {})
}

func (store listener) OnVerified(verified *replica.Replica) {
	store.Repair.RecordCompleteShard(verified.GetState().Descriptor)
}

func (store listener) OnVoterReport(voter *replica.Replica, report *storepb.VoterReport) {
	for _, observer := range store.observers {
		if observer.OnVoterReport != nil {
			observer.OnVoterReport(voter, report)
		}
	}
}
