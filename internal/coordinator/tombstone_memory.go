package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
)

// CheckTombstoneMemory calls done with the refusal that a leader would give the range deletes of write for their memory, or with nil.
func (coordinator *Coordinator) CheckTombstoneMemory(write *pb.WriteRequest, done func(*pb.Error)) {
	if replica.EstimateLargePurgeBytes(write.RangeDeletes, keyspan.Span{}) == 0 {
		done(nil)
		return
	}
	job, homeKey := &job{coordinator: coordinator, timeout: requestTimeout}, write.GetHomeKey()
	job.visitSpans(write.RangeDeletes, func(spans []*pb.Span) *coordinatorpb.ShardRequest {
		if len(spans) > 0 && spans[0].GetKeySpan().ContainsKey(homeKey) { // The home shard gets the spans unmerged.
			spans = write.RangeDeletes
		}
		part := &pb.WriteRequest{RangeDeletes: spans, Purge: &pb.PurgeOptions{Principal: write.Purge.GetPrincipal()}}
		return &coordinatorpb.ShardRequest{CheckTombstoneMemory: part}
	}, func(_ hlc.Timestamp, failure *pb.Error) { done(failure) })
}

func (handler *shardHandler) checkTombstoneMemory(*shard.State) *coordinatorpb.ShardResponse {
	return &coordinatorpb.ShardResponse{Error: handler.coordinator.options.Store.CheckTombstoneMemory(handler.shardID, handler.request.CheckTombstoneMemory)}
}
