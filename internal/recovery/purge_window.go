package recovery

import (
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// PurgeWindow selects the purges that overlap Span and have a commit timestamp in (After, Through].
type PurgeWindow struct {
	Span           keyspan.Span
	After, Through uint64
}

// ListPurgeWindows returns windows, which may overlap, that include every purge for which FindGivingUp returns a shard.
func (history History) ListPurgeWindows() (windows []PurgeWindow) {
	for planIndex, plan := range history {
		windows = append(windows, listPlanWindows(plan, planIndex)...)
	}
	return windows
}

func listPlanWindows(plan *Plan, planIndex int) (windows []PurgeWindow) {
	if plan.Trimmed != nil {
		return listTrimmedWindows(plan)
	}
	common := PurgeWindow{After: plan.StartTimestamp, Through: plan.StartTimestamp}
	for _, shard := range plan.ListDataShards() {
		common.After = min(common.After, shard.GetLowestKeptTimestamp())
		hasUnresolvedGap := slices.ContainsFunc(shard.LogGaps, func(gap *shardpb.LogGap) bool { return len(gap.UnresolvedPurges) > 0 })
		if len(shard.UnresolvedPurges) > 0 || hasUnresolvedGap || len(getLineage(planIndex, shard)) > 0 {
			windows = append(windows, PurgeWindow{Span: shard.Shard.GetKeySpan(), Through: shard.KeptThrough})
		}
	}
	return append(windows, common)
}
