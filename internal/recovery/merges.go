package recovery

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A plan counts all of a selected log as committed, so a FINISH step in it takes the source's keys. The source was frozen when that
// step was logged. But if the step is not known to be committed, a later leader may have cancelled the merge, and both shards may have
// gone on. Their newer descriptors then disprove the step, and the log ends before it.

// listDescriptors returns known, and each descriptor that an entry of logs leads to.
func listDescriptors(logs []*Log, known []*pb.ShardDescriptor) []*pb.ShardDescriptor {
	descriptors := slices.Clone(known)
	for _, log := range logs {
		for offset, change := range log.Changes {
			// A source logs UNFREEZE only after the cancellation is committed.
			isProof := change.Index <= log.CommitIndex || change.Command.GetMergeStep().GetKind() == shardpb.MergeStep_KIND_UNFREEZE
			if log.Shard != nil && isProof {
				descriptors = append(descriptors, projectChanges(log.Shard, log.Changes[:offset+1], 0).descriptor)
			}
		}
	}
	return descriptors
}

// findDisprovedFinish returns the offset in log.Changes of the first FINISH step that one of descriptors disproves, or -1.
// base is the descriptor before those changes.
func findDisprovedFinish(log *Log, base *pb.ShardDescriptor, descriptors []*pb.ShardDescriptor) int {
	for offset, change := range log.Changes {
		step := change.Command.GetMergeStep()
		if step.GetKind() != shardpb.MergeStep_KIND_FINISH || change.Index <= log.CommitIndex {
			continue
		}
		target := &pb.ShardDescriptor{Id: base.Id, Start: base.Start, End: step.Source.Start, Generation: step.Generation}
		mergeGeneration := max(target.Generation, step.Source.Generation) + 1
		if slices.ContainsFunc(descriptors, func(other *pb.ShardDescriptor) bool {
			isNewerThan := func(merged *pb.ShardDescriptor) bool {
				return isOverlapping(other, merged) && other.Generation > merged.Generation
			}
			followsMerge := other.MergeGeneration >= mergeGeneration && other.Id != step.Source.Id
			return !followsMerge && (isNewerThan(target) || isNewerThan(step.Source))
		}) {
			return offset
		}
	}
	return -1
}

// describeLostSource returns a new shard for span, of which no member has a copy. The target's log has lost the merge that led to
// merged, and the source's replicas are erased.
func describeLostSource(plan *Plan, merged *pb.ShardDescriptor, span keyspan.Span) *pb.ShardDescriptor {
	lost := proto.CloneOf(merged)
	lost.Id, lost.Start, lost.End = uint64(merged.GetShardID().MakeChildID(plan.NextShardId)), span.Start, span.End
	plan.NextShardId++
	return lost
}

func (tracker *purgeTracker) observeMergeStep(step *shardpb.MergeStep, timestamp uint64) {
	switch step.GetKind() {
	case shardpb.MergeStep_KIND_FREEZE:
		tracker.freezeTimestamp = timestamp
	case shardpb.MergeStep_KIND_UNFREEZE:
		tracker.freezeTimestamp = 0
	case shardpb.MergeStep_KIND_FINISH:
		source, _ := shard.DecodeMetadata(step.SourceMetadata) // The leader has decoded it.
		tracker.span.End, tracker.undoneIDs = step.Source.GetEnd(), tracker.undoneIDs.AddIDs(source.GetUndonePurgeIds())
		targetGaps, sourceGaps := shard.AddForeignPurges(tracker.logGaps, source.GetLogGaps(), step)
		tracker.logGaps = targetGaps.MergeGaps(sourceGaps).RemoveSpansThrough(hlc.MaxTimestamp)
	default:
	}
}

// getKeptTimestamp returns the timestamp through which the log has every committed purge of the shard's keys.
func (tracker *purgeTracker) getKeptTimestamp() uint64 {
	if tracker.freezeTimestamp != 0 {
		return min(tracker.committedTimestamp, tracker.freezeTimestamp)
	}
	return tracker.committedTimestamp
}
