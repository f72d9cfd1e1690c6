package merge

import (
	"errors"
	"syscall"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/version"
)

// checkShard reports why the shard of leader cannot be the target or the source of a new merge.
func (service *Service) checkShard(leader *replica.Replica) *pb.Error {
	state, id := leader.GetState(), leader.GetShardID()
	erasureTarget := service.Store.Erasure.GetTarget(service.Clock.GetPhysicalTime())
	switch {
	case id == identity.DirectoryShardID:
		return newRefusal("shard %d is the directory, which does not merge", id)
	case !version.ShardMerges.IsEnabled(state.ClusterVersion):
		return newConflict("shard %d has cluster version %d, and merges need %d", id, state.ClusterVersion, version.ShardMerges)
	case state.Merge != nil || service.targets[id] != nil || len(state.PendingSplits) > 0:
		return newConflict("shard %d has not finished a split or merge", id)
	case !leader.IsReplicatedToAll(0):
		return newConflict("a replica of shard %d is down, unverified or moving", id)
	case leader.HasFullDisk():
		return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "shard %d cannot merge while the disk of a replica is full", id)
	// A log has one erasure watermark for all keys, which a copy of older history would lower.
	case max(state.GCThreshold, state.GCPolicy.GetHeldTimestamp(state.Descriptor.GetKeySpan())) < erasureTarget:
		return newRefusal("shard %d has a hold on history that is due for erasure", id)
	case state.GCPolicy == nil || state.GCThreshold < erasureTarget:
		return newConflict("the GC threshold of shard %d is %d, behind the erasure target %d", id, state.GCThreshold, erasureTarget)
	}
	return nil
}

func (service *Service) handleVoterRequest(_ identity.NodeID, request *mergepb.VoterRequest, respond func(*mergepb.Response)) {
	if merged := request.Merged.GetShard(); merged != nil {
		service.getRoutes(merged.GetShardID().IsSystem()).Update(request.Merged)
		service.Store.RemoveReplacedShards(merged)
		respond(&mergepb.Response{})
		return
	}
	respond(&mergepb.Response{Error: service.prepareVoter(identity.ShardID(request.PrepareTargetId))})
}

// prepareVoter starts the rewrite that would otherwise block the apply of BEGIN, and fails until none is needed.
func (service *Service) prepareVoter(id identity.ShardID) *pb.Error {
	voter := service.Store.FindReplica(id)
	if voter == nil {
		return newRefusal("node %d has no running replica of shard %d", service.NodeID, id)
	}
	machine := voter.GetMachine()
	if !machine.GetTree().HasKeysPastEnd() {
		return nil
	}
	if !service.trimming[id] {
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
