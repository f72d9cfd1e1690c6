package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
)

// FindTombstone calls done with the ID, the cutoff and one span of the latest range delete in the shard of key whose
// request ID has sequence. That is nil if there is none, or its tombstone was dropped.
func (coordinator *Coordinator) FindTombstone(key []byte, sequence uint64, done func(*pb.WriteRequest, *pb.Error)) {
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	job.newKeyCall(key, func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{FindTombstoneSequence: sequence}
	}, func(response *coordinatorpb.ShardResponse) { done(response.Tombstone, response.Error) }).start()
}

func (handler *shardHandler) findTombstone(*shard.State) *coordinatorpb.ShardResponse {
	write, failure := handler.coordinator.options.Store.FindTombstone(handler.shardID, handler.request.FindTombstoneSequence)
	return &coordinatorpb.ShardResponse{Tombstone: write, Error: failure}
}
