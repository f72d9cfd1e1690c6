package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/routing"
)

// RefreshRoutes calls done once the cached routes of spans are at least as new as each shard's descriptor
// was before the call. It makes a linearizable read of each shard, whose response has the route if that differs.
func (coordinator *Coordinator) RefreshRoutes(spans []*pb.Span, done func(*pb.Error)) {
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	buildProbe := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{GetDecision: &pb.RequestId{}}
	}
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		job.newKeyCall(key, buildProbe, done).start()
	}
	job.visitShards(convertSpans(spans), listAllKeys(), visit, func(_ hlc.Timestamp, failure *pb.Error) {
		job.isCancelled = true
		done(failure)
	})
}
