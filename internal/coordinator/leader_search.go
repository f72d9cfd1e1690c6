package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// FindLeader updates the route of key's data shard, and calls done once its leader has answered or the search has timed out.
func (coordinator *Coordinator) FindLeader(key []byte, done func()) {
	(&job{coordinator: coordinator, timeout: requestTimeout}).probeLeader(key, done)
}

// probeLeader makes a linearizable read on the shard that holds key.
func (job *job) probeLeader(key []byte, done func()) {
	buildProbe := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{GetDecision: &pb.RequestId{}}
	}
	job.newKeyCall(key, buildProbe, func(*coordinatorpb.ShardResponse) { done() }).start()
}

// replaceStaleRoute starts a lookup of key, unless its cached route is newer than staleGeneration.
func (coordinator *Coordinator) replaceStaleRoute(isSystem bool, key []byte, staleGeneration uint64) {
	onStaleRoute := coordinator.options.Store.OnStaleRoute
	if !isSystem && onStaleRoute != nil && coordinator.options.Routes.Find(key).GetShard().GetGeneration() <= staleGeneration {
		onStaleRoute(key)
	}
}
