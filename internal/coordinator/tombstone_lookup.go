package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// FindTombstone calls done with the ID, the cutoff and one span of the latest range delete in the shard of key whose
// request ID has sequence. That is nil if there is none, or its tombstone was dropped.
func (coordinator *Coordinator) FindTombstone(key []byte, sequence uint64, done func(*pb.WriteRequest, *pb.Error)) {
	coordinator.querySequence(key, sequence, func(response *coordinatorpb.ShardResponse) { done(response.Tombstone, response.Error) })
}

// FindNamedRun calls done with the last named purge whose request ID has sequence, or with nil if the shard of homeKey remembers none.
func (coordinator *Coordinator) FindNamedRun(homeKey []byte, sequence uint64, done func(*shardpb.NamedRun, *pb.Error)) {
	coordinator.querySequence(homeKey, sequence, func(response *coordinatorpb.ShardResponse) { done(response.NamedRun, response.Error) })
}

func (coordinator *Coordinator) querySequence(key []byte, sequence uint64, done func(*coordinatorpb.ShardResponse)) {
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	job.newKeyCall(key, func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{FindTombstoneSequence: sequence}
	}, done).start()
}

func (handler *shardHandler) findTombstone(state *shard.State) *coordinatorpb.ShardResponse {
	sequence := handler.request.FindTombstoneSequence
	write, failure := handler.coordinator.options.Store.FindTombstone(handler.shardID, sequence)
	return &coordinatorpb.ShardResponse{Tombstone: write, NamedRun: state.FindNamedRun(sequence), Error: failure}
}
