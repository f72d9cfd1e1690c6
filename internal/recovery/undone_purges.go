package recovery

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
)

// recordUndonePurges adds to plan the purges whose rows the loads in sources may have restored.
func recordUndonePurges(plan *Plan, sources []*source) {
	var purgeIDs []string
	for _, source := range sources {
		purgeIDs = append(purgeIDs, source.contents.UndonePurgeIds...)
		source.plan.UndoneEvictionBound = uint64(shard.UndonePurgeIDs(source.contents.UndonePurgeIds).GetEvictionBound())
	}
	slices.Sort(purgeIDs)
	plan.UndonePurgeIds = slices.Compact(purgeIDs)
}

// IsPurgeUndone reports whether a plan lists purgeID as undone. The directory may lack that purge's mark.
func (history History) IsPurgeUndone(purgeID string) bool {
	return slices.ContainsFunc(history, func(plan *Plan) bool {
		_, isFound := slices.BinarySearch(plan.UndonePurgeIds, purgeID)
		return isFound
	})
}

// MayOmitUndo reports whether purge may be undone although no plan lists it, because one of its shards had evicted IDs.
func (history History) MayOmitUndo(purge *pb.Purge) bool {
	return slices.ContainsFunc(history, func(plan *Plan) bool {
		return purge.CommitTimestamp <= plan.StartTimestamp && slices.ContainsFunc(plan.ListDataShards(), func(planned *recoverypb.ShardPlan) bool {
			return purge.CommitTimestamp <= planned.UndoneEvictionBound && purge.OverlapsSpan(planned.Shard.GetKeySpan())
		})
	})
}
