package recovery

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A plan has every shard bound of its time, and those may be purged later. Once the receipts from before it are final, the IDs of the
// purges that it gave up say the same without a key, and each node replaces its plan by them. See journal/trimmed-plans.md.

// maxGivenUpCount bounds the IDs in a trimmed plan.
const maxGivenUpCount = 10_000

// CanTrim reports whether the plan at planIndex has its shards, and IDs can replace them. A lost shard may still hold unpublished receipts.
func (history History) CanTrim(planIndex int) bool {
	isLost := func(planned *recoverypb.ShardPlan) bool { return planned.LastEntry == nil }
	needsKeys := func(planned *recoverypb.ShardPlan) bool {
		return planned.UndoneEvictionBound != 0 || len(getLineage(planIndex, planned)) > 0
	}
	plan := history[planIndex]
	return plan.Trimmed == nil && !slices.ContainsFunc(plan.Shards, needsKeys) && !slices.ContainsFunc(history.GetLastPlan().Shards, isLost)
}

// PlanTrimmer makes the trimmed form of a plan from the receipts in its windows.
type PlanTrimmer struct {
	plan      *Plan
	planIndex int
	trimmed   *recoverypb.TrimmedPlan
	// shardIDs has the result of FindGivingUp for each given-up purge.
	shardIDs map[string]uint64
	// lowestKept is the lowest commit timestamp of a purge that the plan has kept, but that trimmed alone could not show as such, or zero.
	lowestKept uint64
}

// NewPlanTrimmer takes an index for which CanTrim is true.
func (history History) NewPlanTrimmer(planIndex int) *PlanTrimmer {
	plan := history[planIndex]
	trimmed := &recoverypb.TrimmedPlan{KeptThrough: plan.StartTimestamp, HasSystemShards: plan.HasSystemShards()}
	for _, planned := range plan.ListDataShards() {
		trimmed.KeptThrough = min(trimmed.KeptThrough, planned.GetLowestKeptTimestamp())
		trimmed.UnresolvedPurges = append(trimmed.UnresolvedPurges, planned.UnresolvedPurges...)
		for _, gap := range planned.LogGaps {
			trimmed.UnresolvedPurges = append(trimmed.UnresolvedPurges, gap.UnresolvedPurges...)
		}
	}
	trimmed.UnresolvedPurges = slices.Compact(slices.Sorted(slices.Values(trimmed.UnresolvedPurges)))
	return &PlanTrimmer{plan: plan, planIndex: planIndex, trimmed: trimmed, shardIDs: map[string]uint64{}}
}

// ListWindows returns the windows whose purges AddPurge needs.
func (trimmer *PlanTrimmer) ListWindows() []PurgeWindow {
	return listPlanWindows(trimmer.plan, trimmer.planIndex)
}

// ListExpiredWindows returns the further windows that Finish needs for expiredThrough. Only delayed receipts remain in them.
func (trimmer *PlanTrimmer) ListExpiredWindows(expiredThrough uint64) []PurgeWindow {
	return listExpiredWindows(trimmer.trimmed, expiredThrough)
}

func listExpiredWindows(trimmed *recoverypb.TrimmedPlan, expiredThrough uint64) []PurgeWindow {
	if len(trimmed.UnresolvedPurges) == 0 || expiredThrough == 0 {
		return nil
	}
	return []PurgeWindow{{Through: min(expiredThrough, trimmed.KeptThrough)}}
}

// AddPurge takes a purge, or each part of one.
func (trimmer *PlanTrimmer) AddPurge(purge *pb.Purge) {
	if shard := findGivingUp(trimmer.plan, trimmer.planIndex, purge); shard != nil && len(trimmer.shardIDs) <= maxGivenUpCount {
		trimmer.shardIDs[purge.Id] = shard.Id
	} else if shard == nil && mayLackPurge(trimmer.plan.StartTimestamp, trimmer.trimmed, purge) {
		trimmer.lowestKept = min(cmp.Or(trimmer.lowestKept, purge.CommitTimestamp), purge.CommitTimestamp)
	}
}

// Finish returns the trimmed plan, or nil if that would be too large or change the state of a receipt. No receipt
// above expiredThrough had expired when ListWindows was read.
func (trimmer *PlanTrimmer) Finish(expiredThrough uint64) *Plan {
	if len(trimmer.shardIDs) > maxGivenUpCount || trimmer.lowestKept != 0 && trimmer.lowestKept <= expiredThrough {
		return nil
	}
	trimmer.trimmed.ExpiredThrough = expiredThrough
	for _, purgeID := range slices.Sorted(maps.Keys(trimmer.shardIDs)) {
		trimmer.trimmed.GivenUp = append(trimmer.trimmed.GivenUp, &recoverypb.GivenUpPurge{PurgeId: purgeID, ShardId: trimmer.shardIDs[purgeID]})
	}
	plan := proto.CloneOf(trimmer.plan)
	plan.Shards, plan.Trimmed = nil, trimmer.trimmed
	return plan
}

// mayLackPurge is true for every purge that the plan has given up, whether or not it had a receipt.
func mayLackPurge(startTimestamp uint64, trimmed *recoverypb.TrimmedPlan, purge *pb.Purge) bool {
	_, idSuffix, _ := strings.Cut(purge.Id, "-")
	return purge.CommitTimestamp <= startTimestamp && (purge.CommitTimestamp > trimmed.KeptThrough || slices.Contains(trimmed.UnresolvedPurges, idSuffix))
}

// findInTrimmedPlan is FindGivingUp for one trimmed plan. The shard has only its ID, which is zero for a receipt that had expired, and has returned.
func findInTrimmedPlan(plan *Plan, purge *pb.Purge) *pb.ShardDescriptor {
	index, isFound := slices.BinarySearchFunc(plan.Trimmed.GivenUp, purge.Id, func(listed *recoverypb.GivenUpPurge, id string) int {
		return strings.Compare(listed.PurgeId, id)
	})
	switch {
	case isFound:
		return &pb.ShardDescriptor{Id: plan.Trimmed.GivenUp[index].ShardId}
	case purge.CommitTimestamp <= plan.Trimmed.ExpiredThrough && mayLackPurge(plan.StartTimestamp, plan.Trimmed, purge):
		return new(pb.ShardDescriptor)
	}
	return nil
}

// MayHaveGivenUp is FindGivingUp for a purge whose receipt the cluster may never have had.
func (history History) MayHaveGivenUp(purge *pb.Purge) bool {
	return history.FindGivingUp(purge) != nil || slices.ContainsFunc(history, func(plan *Plan) bool {
		return plan.Trimmed != nil && mayLackPurge(plan.StartTimestamp, plan.Trimmed, purge)
	})
}

// listTrimmedWindows is ListPurgeWindows for one trimmed plan.
func listTrimmedWindows(plan *Plan) []PurgeWindow {
	trimmed := plan.Trimmed
	windows := []PurgeWindow{{After: trimmed.KeptThrough, Through: plan.StartTimestamp}}
	for _, listed := range trimmed.GivenUp {
		if commit, _ := shardpb.ParsePurgeID(listed.PurgeId); uint64(commit) <= trimmed.KeptThrough {
			windows = append(windows, PurgeWindow{After: uint64(commit - 1), Through: uint64(commit)})
		}
	}
	return append(windows, listExpiredWindows(trimmed, trimmed.ExpiredThrough)...)
}
