package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// A data shard that a recovery has left without a log never serves in the successor. A change of retention skips it,
// because the shards around it could otherwise never agree about their policies again.

// SkipLostSpans returns the keys of spans that are in no lost shard, in order. If there are none, it returns spans.
func (coordinator *Coordinator) SkipLostSpans(spans ...*pb.Span) (kept []*pb.Span) {
	if len(coordinator.options.LostSpans) == 0 {
		return spans
	}
	remaining := spanSet(listRemainingSpans(coordinator.options.LostSpans))
	for _, span := range convertSpans(spans) {
		for _, region := range remaining.findOverlapping(span) {
			kept = append(kept, pb.NewSpan(region.Intersect(span)))
		}
	}
	if len(kept) == 0 {
		return spans
	}
	return kept
}

func (coordinator *Coordinator) isLostKey(key []byte) bool {
	return len(spanSet(coordinator.options.LostSpans).findOverlapping(keyspan.FromKey(key))) > 0
}
