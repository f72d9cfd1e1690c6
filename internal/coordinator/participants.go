package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// A write that waits for an unavailable participant blocks the reads of its keys on the healthy
// shards, and its retries would do so without a gap. After one prepare has timed out, writes that
// need the same shard therefore abort at once, until a probe finds that it has a leader again.

// markUnavailable marks the shard that holds key, until it answers a linearizable read.
func (led *ledShard) markUnavailable(key []byte) {
	coordinator := led.coordinator
	shardID := coordinator.getRoutes(led.id.IsSystem()).Find(key).GetShard().GetShardID()
	if shardID == 0 || coordinator.isUnavailable[shardID] {
		return
	}
	coordinator.isUnavailable[shardID] = true
	led.newJob(0).probeLeader(key, func() { delete(coordinator.isUnavailable, shardID) })
}

// findUnavailable returns an error if a marked shard, other than that of excluded, holds one of keys.
func (led *ledShard) findUnavailable(keys keySet, excluded *pb.ShardDescriptor) *pb.Error {
	coordinator := led.coordinator
	if len(coordinator.isUnavailable) == 0 {
		return nil
	}
	for key, isFound := keys.findFirstKey(keyspan.Span{}); isFound; {
		segment := coordinator.getRoutes(led.id.IsSystem()).FindSegment(key)
		if shardID := segment.Route.GetShard().GetShardID(); coordinator.isUnavailable[shardID] && shardID != excluded.GetShardID() {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d did not answer an earlier prepare", shardID)
		}
		if segment.Span.IsUnbounded() {
			break
		}
		key, isFound = keys.findFirstKey(keyspan.Span{Start: segment.Span.End})
	}
	return nil
}
