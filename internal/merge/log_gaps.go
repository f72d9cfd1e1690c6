package merge

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/shard"
)

// A merge limits a log gap to its half only if the gap is logged and the bound is not marked. It gives any other gap to both halves,
// except that it drops the source's unlogged ones. A later change file across that gap would make intact runs count as lost,
// or continue lost ones. So such a merge waits until the change files of both shards have passed the gap.

// describeGaps returns the log gaps of the shard with state, and the progress of its change files that the node knows.
func (service *Service) describeGaps(state *shard.State) *mergepb.GapProgress {
	listEnds := func(gaps shard.LogGaps) (ends []uint64) {
		for _, gap := range gaps {
			ends = append(ends, gap.EndTimestamp)
		}
		return ends
	}
	if state.Descriptor.GetShardID().IsSystem() {
		return nil
	}
	progress := max(service.Store.Scheduler.GetChangeProgress(state.Descriptor.GetKeySpan()), state.GetReadThreshold())
	return &mergepb.GapProgress{LoggedEnds: listEnds(state.LogGaps), UnloggedEnds: listEnds(state.UnloggedGaps), ChangeProgress: uint64(progress)}
}

// checkGaps fails while the merge of source must wait for change files.
func (service *Service) checkGaps(source *shard.State, target *mergepb.GapProgress) *pb.Error {
	own, markTimestamp := service.describeGaps(source), hlc.Timestamp(source.Boundary.GetPurgeTimestamp())
	listEndsAbove := func(gaps *mergepb.GapProgress, progress uint64) []uint64 {
		ends := slices.Clone(gaps.GetUnloggedEnds())
		if markTimestamp != 0 {
			ends = append(ends, gaps.GetLoggedEnds()...)
		}
		return slices.DeleteFunc(ends, func(end uint64) bool { return end <= progress })
	}
	progress := min(own.GetChangeProgress(), cmp.Or(target, own).GetChangeProgress())
	ends := append(listEndsAbove(own, progress), listEndsAbove(target, progress)...)
	if len(ends) == 0 {
		return nil
	}
	// An erasure waits for half a unit of slack from the oldest gap, so that later ones do not prolong the wait.
	// A gap that its own shard's files have passed counts last: the other shard may only just have returned.
	startTimestamps := append(listEndsAbove(own, own.GetChangeProgress()), listEndsAbove(target, target.GetChangeProgress())...)
	if len(startTimestamps) == 0 {
		startTimestamps = ends
	}
	deadline := hlc.Timestamp(slices.Min(startTimestamps)).Add(service.Store.Erasure.GetSlack() / 2)
	if markTimestamp != 0 && markTimestamp <= source.GCThreshold && deadline <= service.Clock.GetPhysicalTime() {
		return nil
	}
	return newConflict("the change files of shard %d or the previous one end at %d, before a recovery election at %d",
		source.Descriptor.Id, progress, slices.Max(ends))
}
