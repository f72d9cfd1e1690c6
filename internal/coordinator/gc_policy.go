package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// LogGCPolicy calls done once every shard that overlaps span has applied policy or a newer one, with
// the highest GC threshold that they had at that moment.
func (coordinator *Coordinator) LogGCPolicy(span keyspan.Span, policy *shardpb.GCPolicy, done func(hlc.Timestamp, *pb.Error)) {
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	// A shard may be wider than its cached route says, so only the shard can clip the policy.
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{Command: &shardpb.Command{Kind: &shardpb.Command_SetGcPolicy{SetGcPolicy: policy}}}
	}
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		job.newKeyCall(key, buildRequest, done).start()
	}
	job.visitShards(spanSet{span}, listAllKeys(), visit, func(threshold hlc.Timestamp, failure *pb.Error) {
		job.isCancelled = true
		done(threshold, failure)
	})
}
