package merge

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// PurgeFinder calls done with the whole receipts of up to maxCount purges that may overlap span, and committed in one of gaps.
type PurgeFinder func(span keyspan.Span, gaps shard.LogGaps, maxCount int, done func([]*pb.Purge, *pb.Error))

// gapPurges are the purges that committed in a log gap of either shard of a merge.
type gapPurges []*pb.Purge

// findGapPurges sets gapPurges, and then calls next. An erasure may wait for the merge, so that does not wait long for the receipts.
func (target *target) findGapPurges(source *pb.ShardDescriptor, sourceGaps shard.LogGaps, next func()) {
	state := target.leader.GetState()
	gaps := slices.Concat(state.LogGaps, sourceGaps)
	if len(gaps) == 0 || target.FindPurges == nil || !version.ForeignPurges.IsEnabled(state.ClusterVersion) {
		next()
		return
	}
	isWaiting := true
	stopWaiting := func() {
		if isWaiting && !target.isStopped() {
			isWaiting = false
			next()
		}
	}
	target.Loop.Schedule(stepTimeout, stopWaiting)
	target.FindPurges(keyspan.Span{Start: state.Descriptor.Start, End: source.End}, gaps, shard.MaxForeignPurgeCount, func(purges []*pb.Purge, _ *pb.Error) {
		target.gapPurges = purges
		stopWaiting()
	})
}

// addTo names the purges that have keys of only one shard. state is the target's.
func (purges gapPurges) addTo(finish *shardpb.MergeStep, state *shard.State) {
	for _, purge := range purges {
		switch hasTargetKey, hasSourceKey := purge.OverlapsSpan(state.Descriptor.GetKeySpan()), purge.OverlapsSpan(finish.Source.GetKeySpan()); {
		case hasTargetKey && !hasSourceKey:
			finish.TargetPurgeIds = append(finish.TargetPurgeIds, purge.Id)
		case hasSourceKey && !hasTargetKey:
			finish.SourcePurgeIds = append(finish.SourcePurgeIds, purge.Id)
		}
	}
}
