package coordinator

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// RefreshRoutes calls done once the cached routes of spans are at least as new as each shard's descriptor was before the call.
func (coordinator *Coordinator) RefreshRoutes(spans []*pb.Span, done func(*pb.Error)) {
	coordinator.ReadRequestPolicy(spans, func(_ ConfirmedPolicy, failure *pb.Error) { done(failure) })
}
