package recovery

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A write of receipts crosses system shards, of which a recovery may keep only some. The plan says which writes to check.
// For a data shard it says from which timestamp the successor's backups may differ from the predecessor's.

// systemWriteTracker follows the writes of a log without applying it.
type systemWriteTracker struct {
	span keyspan.Span
	// unresolved has, for each cross-shard write that may be unresolved, a timestamp below its commit.
	unresolved                        map[tombstone.RequestID]uint64
	committedTimestamp, highestCutoff uint64
	// sourceFreezeTimestamps has those of the sources of uncommitted merges, which may have been unfrozen instead.
	sourceFreezeTimestamps []uint64
}

func newSystemWriteTracker(state *shard.State) *systemWriteTracker {
	tracker := &systemWriteTracker{
		span: state.Descriptor.GetKeySpan(), unresolved: map[tombstone.RequestID]uint64{},
		committedTimestamp: uint64(state.HighestTimestamp), highestCutoff: uint64(state.HighestCutoff),
	}
	for _, prepared := range state.Prepared {
		tracker.addPart(prepared.Part, prepared.Timestamp-1)
	}
	return tracker
}

func (tracker *systemWriteTracker) addPart(part *pb.WriteRequest, belowCommit uint64) {
	id := shardpb.ConvertRequestID(part.GetId())
	if _, isKnown := tracker.unresolved[id]; !isKnown {
		tracker.unresolved[id] = belowCommit
	}
	tracker.highestCutoff = max(tracker.highestCutoff, part.GetCutoff())
}

func (tracker *systemWriteTracker) observeEntry(commands []*shardpb.Command, timestamp uint64, isCommitted bool) {
	for index, command := range commands {
		switch write, order := command.GetWrite(), command.GetOrder(); {
		case write != nil && isWithinSpan(write, tracker.span, timestamp-uint64(len(commands)-1-index)):
			tracker.highestCutoff = max(tracker.highestCutoff, write.Cutoff)
		case write != nil || command.GetPrepare() != nil:
			tracker.addPart(cmp.Or(write, command.GetPrepare().GetPart()), tracker.committedTimestamp)
		case len(command.GetSplit().GetKeys()) > 0:
			tracker.span = tracker.span.Intersect(keyspan.Span{End: command.GetSplit().Keys[0]})
		case command.GetMergeStep().GetKind() == shardpb.MergeStep_KIND_FINISH:
			tracker.observeMerge(command.GetMergeStep(), isCommitted)
		case !isCommitted:
		case order.GetParticipantSpan() != nil && order.ParticipantSpan.GetKeySpan().ContainsSpan(tracker.span):
			delete(tracker.unresolved, shardpb.ConvertRequestID(order.Resolve.GetId()))
		default:
			delete(tracker.unresolved, shardpb.ConvertRequestID(cmp.Or(command.GetResolve().GetId(), command.GetFinish().GetId())))
		}
	}
	if isCommitted {
		tracker.committedTimestamp = max(tracker.committedTimestamp, timestamp)
	}
}

func (tracker *systemWriteTracker) observeMerge(step *shardpb.MergeStep, isCommitted bool) {
	tracker.span.End = step.Source.GetEnd()
	if !isCommitted {
		source, _ := shard.DecodeMetadata(step.SourceMetadata) // The leader has decoded it.
		tracker.sourceFreezeTimestamps = append(tracker.sourceFreezeTimestamps, source.GetMerge().GetFreezeTimestamp())
	}
}

// isWithinSpan reports whether write, in a command with timestamp, needs no other shard than that of span.
func isWithinSpan(write *pb.WriteRequest, span keyspan.Span, timestamp uint64) bool {
	home := shard.State{Descriptor: &pb.ShardDescriptor{Start: span.Start, End: span.End}}
	return home.ContainsWriteAt(write, hlc.Timestamp(timestamp)) &&
		!slices.ContainsFunc(span.ListKeysOutside(), func(outside keyspan.Span) bool { return shardpb.ClipWrite(write, outside) != nil })
}

// describeWrites follows the setting of contents.CommittedTimestamp, which a freeze lowers.
func (tracker *systemWriteTracker) describeWrites(contents *recoverypb.Contents) {
	contents.ResolvedTimestamp = slices.Min(append(slices.Clip(tracker.sourceFreezeTimestamps), contents.CommittedTimestamp))
	contents.HighestCutoff = tracker.highestCutoff
	for _, timestamp := range tracker.unresolved {
		contents.ResolvedTimestamp = min(contents.ResolvedTimestamp, timestamp)
	}
}

func recordSystemWrites(plan *Plan, sources []*source) {
	plan.SystemResolvedThrough = plan.StartTimestamp
	for _, source := range sources {
		if isSystem(source.plan.Shard) {
			plan.SystemResolvedThrough = min(plan.SystemResolvedThrough, source.contents.ResolvedTimestamp)
			plan.SystemCutoff = max(plan.SystemCutoff, source.contents.HighestCutoff)
		} else {
			source.plan.ResolvedThrough = source.contents.ResolvedTimestamp
		}
	}
}
