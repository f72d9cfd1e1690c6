package recovery

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A write of receipts crosses system shards, of which a recovery may keep only some. The plan says which writes to check.

// systemWriteTracker follows the writes of a system shard's log without applying it.
type systemWriteTracker struct {
	span keyspan.Span
	// unresolved has, for each cross-shard write that may be unresolved, a timestamp below its commit.
	unresolved                        map[tombstone.RequestID]uint64
	committedTimestamp, highestCutoff uint64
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
	for _, command := range commands {
		switch write, order := command.GetWrite(), command.GetOrder(); {
		case write != nil && isWithinSpan(write, tracker.span):
			tracker.highestCutoff = max(tracker.highestCutoff, write.Cutoff)
		case write != nil || command.GetPrepare() != nil:
			tracker.addPart(cmp.Or(write, command.GetPrepare().GetPart()), tracker.committedTimestamp)
		case len(command.GetSplit().GetKeys()) > 0:
			tracker.span = tracker.span.Intersect(keyspan.Span{End: command.GetSplit().Keys[0]})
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

// isWithinSpan reports whether write needs no other shard than that of span.
func isWithinSpan(write *pb.WriteRequest, span keyspan.Span) bool {
	return !slices.ContainsFunc(span.ListKeysOutside(), func(outside keyspan.Span) bool { return shardpb.ClipWrite(write, outside) != nil })
}

// describeWrites sets the fields of contents that belong to a system shard.
func (tracker *systemWriteTracker) describeWrites(contents *recoverypb.Contents) {
	contents.ResolvedTimestamp, contents.HighestCutoff = tracker.committedTimestamp, tracker.highestCutoff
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
		}
	}
}
