package merge

import (
	"errors"
	"slices"
	"syscall"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/watermark"
)

// checkShard reports why the shard of leader cannot be the target or the source of a new merge.
// If that removesBound, a hold refuses only the steps that have a version: see removeWatermark.
func (service *Service) checkShard(leader *replica.Replica, removesBound bool) *pb.Error {
	state, id := leader.GetState(), leader.GetShardID()
	erasureTarget := service.Store.Erasure.GetTarget(service.Clock.GetPhysicalTime())
	switch {
	case id == identity.DirectoryShardID:
		return newRefusal("shard %d is the directory, which does not merge", id)
	case state.Merge != nil || service.targets[id] != nil || len(state.PendingSplits) > 0:
		return newConflict("shard %d has not finished a split or merge", id)
	case !leader.IsReplicatedToAll(0, service.IsDestroyed):
		return newConflict("a replica of shard %d is down, unverified or moving", id)
	case lacksDiskSpace(leader, removesBound):
		return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "shard %d cannot merge while the disk of a replica is full", id)
	case service.isHeldPastErasure(state) && removesBound:
	case service.isHeldPastErasure(state):
		return newRefusal("shard %d has a hold on history that is due for erasure", id)
	case state.GCPolicy == nil || state.GCThreshold < erasureTarget:
		return newConflict("the GC threshold of shard %d is %d, behind the erasure target %d", id, state.GCThreshold, erasureTarget)
	}
	return nil
}

// lacksDiskSpace reports whether a disk of the shard of leader is too full for a merge. Like a point delete, one that mayUseReserve
// stops only at the reservations.
func lacksDiskSpace(leader *replica.Replica, mayUseReserve bool) bool {
	if mayUseReserve {
		return leader.HasDiskBelowReservations()
	}
	return leader.HasFullDisk()
}

// isHeldPastErasure reports whether a hold keeps history of the shard that is due for erasure. A log has one erasure watermark
// for all keys, which a copy of that history would lower.
func (service *Service) isHeldPastErasure(state *shard.State) bool {
	return max(state.GCThreshold, state.GCPolicy.GetHeldTimestamp(state.Descriptor.GetKeySpan())) <
		service.Store.Erasure.GetTarget(service.Clock.GetPhysicalTime())
}

// checkDrainProgress fails if a write or a receipt has kept the shard from draining for longer than stepTimeout. It then waits for
// a failed shard rather than for slow log rounds, so a drain would refuse cross-shard writes in vain.
func (service *Service) checkDrainProgress(state *shard.State, awaitsReceipts bool) *pb.Error {
	oldest := state.GetUnresolvedWatermark()
	if awaitsReceipts && len(state.Receipts) > 0 {
		oldest = min(oldest, hlc.Timestamp(state.Receipts[0].GetLogTimestamp()))
	}
	if oldest < service.Clock.GetPhysicalTime().Add(-stepTimeout) {
		return newRefusal("shard %d has had an unresolved write or an unpublished receipt for over %s", state.Descriptor.Id, stepTimeout)
	}
	return nil
}

func (service *Service) handleVoterRequest(_ identity.NodeID, request *mergepb.VoterRequest, respond func(*mergepb.Response)) {
	if voter := identity.NodeID(request.RelayedNodeId); voter != 0 {
		request.RelayedNodeId = 0
		callNode(service, voterMethod, voter, request, respond)
		return
	}
	if merged := request.Merged.GetShard(); merged != nil {
		service.getRoutes(merged.GetShardID().IsSystem()).Update(request.Merged)
		service.Store.RemoveReplacedShards(merged)
		respond(&mergepb.Response{})
		return
	}
	var failure *pb.Error
	if source := request.ReplacedSource; source == nil {
		failure = service.prepareVoter(identity.ShardID(request.PrepareTargetId))
	} else if !service.Store.HasMergeCheckpoint(source) {
		failure = newConflict("node %d has no checkpoint after the merge of shard %d", service.NodeID, source.Id)
	}
	respond(&mergepb.Response{Error: failure})
}

// queryMergeCheckpoint is a store.MergeCheckpointQuery.
func (service *Service) queryMergeCheckpoint(successor, source *pb.ShardDescriptor, done func(isCheckpointed bool)) {
	hasCheckpoint, remainingCount := map[identity.ReplicaID]bool{}, len(successor.Replicas)
	for _, member := range successor.Replicas {
		service.queryVoter(member.GetNode(), successor, source, func(response *mergepb.Response) {
			if remainingCount == 0 {
				return
			}
			hasCheckpoint[member.GetReplicaID()] = response.Error == nil
			isCheckpointed := successor.HasQuorum(func(id identity.ReplicaID) bool { return hasCheckpoint[id] })
			if remainingCount--; isCheckpointed || remainingCount == 0 {
				remainingCount = 0
				done(isCheckpointed)
			}
		})
	}
}

// queryVoter asks voter for its checkpoint, and after a failed call also through a random node of either shard.
// A cut link would otherwise keep the source, and the rows that later purges remove.
func (service *Service) queryVoter(voter identity.NodeID, successor, source *pb.ShardDescriptor, done func(*mergepb.Response)) {
	callNode(service, voterMethod, voter, &mergepb.VoterRequest{ReplacedSource: source}, func(response *mergepb.Response) {
		relays := slices.DeleteFunc(slices.Concat(successor.Replicas, source.Replicas), func(member *pb.ReplicaDescriptor) bool {
			return member.GetNode() == voter || member.GetNode() == service.NodeID
		})
		if response.Error == nil || len(relays) == 0 || response.Error.Code == pb.ErrorCode_ERROR_CODE_CONFLICT {
			done(response)
			return
		}
		relay := relays[service.Random.IntN(len(relays))].GetNode()
		callNode(service, voterMethod, relay, &mergepb.VoterRequest{ReplacedSource: source, RelayedNodeId: uint32(voter)}, done)
	})
}

// prepareVoter starts the rewrite that would otherwise block the apply of BEGIN, and fails until none is needed.
// From BEGIN on, the tree's erasure watermark also stands for the source's keys, so it must not be below the reported one.
func (service *Service) prepareVoter(id identity.ShardID) *pb.Error {
	voter := service.Store.FindReplica(id)
	if voter == nil {
		return newRefusal("node %d has no running replica of shard %d", service.NodeID, id)
	}
	machine := voter.GetMachine()
	source := service.getRoutes(id.IsSystem()).FindSegment(voter.GetState().Descriptor.End).Span
	extended := watermark.MakeUnlimited()
	extended.Lagging = []watermark.Span{{Span: source, Timestamp: machine.GetTree().GetErasedThrough()}}
	if erasedThrough := extended.GetLowestBelow(service.GetWatermarks()); erasedThrough != hlc.MaxTimestamp && !id.IsSystem() {
		return newConflict("node %d has erased shard %d through %d, which is below the watermark of the next shard", service.NodeID, id, erasedThrough)
	}
	disk := service.Store.Disk
	// BEGIN writes the target's tombstones to the manifest again.
	if byteCount, _ := machine.GetTree().EstimateTombstoneBytes(); disk.IsFull() && byteCount > max(disk.GetCompactionSpace(), maxReserveTombstoneBytes) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL,
			"node %d has no space to rewrite the %d bytes of range tombstones of shard %d", service.NodeID, byteCount, id)
	}
	if !machine.GetTree().HasKeysPastEnd() {
		return nil
	}
	if !service.trimming[id] {
		if tableBytes := machine.GetTree().GetStats().TableBytes; disk.IsFull() && tableBytes > disk.GetCompactionSpace() {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "node %d has no space to rewrite the %d bytes of shard %d", service.NodeID, tableBytes, id)
		}
		service.trimming[id] = true
		env.RunTask(service.Executor, service.Loop, env.TaskBackground, machine.GetTree().RemoveKeysPastEnd, func(err error) {
			delete(service.trimming, id)
			if err != nil && !errors.Is(err, lsm.ErrKeysPastEnd) && !errors.Is(err, syscall.ENOSPC) {
				service.Store.Scrubber.ReportStorageError(machine, err)
			}
		})
	}
	return newConflict("node %d is rewriting the tables that shard %d shares since a split", service.NodeID, id)
}
