package balancer

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/store"
)

// hasLegacyBound reports whether a consolidation may remove the start key of source. A pre-split shard waits for its data.
func (balancer *Balancer) hasLegacyBound(source store.ReplicaInfo) bool {
	return source.Boundary.GetIsLegacy() && !balancer.options.DisableMerges && !balancer.isRecentLoadSplit(source) &&
		(source.Bytes > 0 || !source.Boundary.IsManual)
}

// awaitsConsolidation reports whether the planner decides the merge of source. Merges of pairs would copy its rows several times.
func (balancer *Balancer) awaitsConsolidation(source store.ReplicaInfo) bool {
	return source.Boundary.GetIsLegacy() && source.Bytes > maxPromptMergeBytes && !balancer.options.DisableBalancing &&
		balancer.clusterLoad.GetMeanLeaderCount() > placement.PreferredShardsPerNode
}

// OfferForConsolidation offers a shard that this node leads to the one before it. done gets nil once the merge has begun.
func (balancer *Balancer) OfferForConsolidation(id identity.ShardID, done func(*pb.Error)) {
	source := balancer.options.Store.DescribeReplica(id)
	if !balancer.hasLegacyBound(source) || balancer.splitting[id] {
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d is splitting, or its start key must stay", id))
		return
	}
	balancer.options.Merger.SendOffer(&mergepb.Offer{
		Reason: mergepb.Reason_REASON_CONSOLIDATION, ShardId: uint64(id), Start: source.Descriptor.Start, Bytes: uint64(source.Bytes),
		RequestRate: balancer.meter.GetRequestRate(id),
	}, done)
}

// checkConsolidation refuses a merge that the planner has chosen from outdated sizes.
func (balancer *Balancer) checkConsolidation(target store.ReplicaInfo, offer *mergepb.Offer) *pb.Error {
	id, byteCount := target.Descriptor.GetShardID(), uint64(target.Bytes)+offer.Bytes
	if balancer.splitting[id] || balancer.isTooLarge(byteCount, target.Descriptor) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d is splitting, or would split at %d bytes", id, byteCount)
	}
	return nil
}
