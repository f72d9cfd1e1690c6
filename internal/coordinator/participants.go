package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// A write that waits for an unavailable participant blocks the reads of its keys on the healthy
// shards, and its retries would do so without a gap. After one prepare has timed out, writes that
// need the same shard therefore abort at once, until a probe finds that it has a leader again.

// markUnavailable marks the shard that holds key, until it answers a linearizable read.
func (coordinator *Coordinator) markUnavailable(key []byte) {
	shardID := coordinator.options.Routes.Find(key).GetShard().GetShardID()
	if shardID == 0 || coordinator.isUnavailable[shardID] {
		return
	}
	coordinator.isUnavailable[shardID] = true
	buildProbe := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{GetDecision: &pb.RequestId{}}
	}
	probeJob := &job{coordinator: coordinator}
	probeJob.newKeyCall(key, buildProbe, func(*coordinatorpb.ShardResponse) { delete(coordinator.isUnavailable, shardID) }).start()
}

// findUnavailable returns an error if a marked shard, other than that of excluded, holds one of keys.
func (coordinator *Coordinator) findUnavailable(keys spanSet, excluded *pb.ShardDescriptor) *pb.Error {
	if len(coordinator.isUnavailable) == 0 {
		return nil
	}
	for _, span := range keys {
		for _, segment := range coordinator.options.Routes.GetSegments(span) {
			if shardID := segment.Route.GetShard().GetShardID(); coordinator.isUnavailable[shardID] && shardID != excluded.GetShardID() {
				return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d did not answer an earlier prepare", shardID)
			}
		}
	}
	return nil
}
