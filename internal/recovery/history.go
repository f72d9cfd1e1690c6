package recovery

import (
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
)

// History has the plans that led to a cluster, oldest first. It is empty for a cluster that "tidemark init" has created.
type History []*Plan

// GetLastPlan returns the plan that founded the cluster, or nil.
func (history History) GetLastPlan() *Plan {
	if len(history) == 0 {
		return nil
	}
	return history[len(history)-1]
}

// GetClusterID returns the cluster of a node whose data directory was created in the cluster ownerID.
func (history History) GetClusterID(ownerID identity.ClusterID) identity.ClusterID {
	if len(history) == 0 {
		return ownerID
	}
	return identity.ClusterID(history.GetLastPlan().SuccessorId)
}

// ListPredecessorIDs returns the clusters that this one continues, oldest first.
func (history History) ListPredecessorIDs() (ids []uint64) {
	for _, plan := range history {
		ids = append(ids, plan.PredecessorId)
	}
	return ids
}

// FindGivingUp returns a shard whose recovery may have given up its part of purge, which has a receipt, or nil.
func (history History) FindGivingUp(purge *pb.Purge) *pb.ShardDescriptor {
	for planIndex, plan := range history {
		if shard := findGivingUp(plan, planIndex, purge); shard != nil {
			return shard
		}
	}
	return nil
}

func findGivingUp(plan *Plan, planIndex int, purge *pb.Purge) *pb.ShardDescriptor {
	if purge.CommitTimestamp > plan.StartTimestamp {
		return nil
	} else if plan.Trimmed != nil {
		return findInTrimmedPlan(plan, purge)
	}
	_, idSuffix, _ := strings.Cut(purge.Id, "-")
	for _, shard := range plan.ListDataShards() {
		mayLackPurge := isOutsideLog(shard, idSuffix, purge.CommitTimestamp) && !slices.Contains(shard.KeptPurges, idSuffix) ||
			slices.Contains(shard.UnresolvedPurges, idSuffix) || mayLineageLackPurge(getLineage(planIndex, shard), purge, idSuffix)
		if mayLackPurge && purge.OverlapsSpan(shard.Shard.GetKeySpan()) {
			return shard.Shard
		}
	}
	return nil
}

// isOutsideLog reports whether a purge lies beyond the committed end of the log of planned, or in one of its gaps.
func isOutsideLog(planned *recoverypb.ShardPlan, idSuffix string, commitTimestamp uint64) bool {
	return commitTimestamp > planned.KeptThrough || shard.LogGaps(planned.LogGaps).MayLackPurge(idSuffix, commitTimestamp)
}

// GetPurgeState returns the final state that the recoveries give purge, or zero.
func (history History) GetPurgeState(purge *pb.Purge) pb.PurgeState {
	switch {
	case !history.IsPurgeUndone(purge.Id) && history.FindGivingUp(purge) != nil:
		return pb.PurgeState_PURGE_STATE_GIVEN_UP
	case history.IsPurgeUndone(purge.Id) || history.MayOmitUndo(purge):
		return pb.PurgeState_PURGE_STATE_UNDONE
	}
	return 0
}
