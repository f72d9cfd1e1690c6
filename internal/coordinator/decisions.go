package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
)

// WaitForDecisions calls done once each write that was answered with an unknown outcome before the
// call has committed or never will, unless it is sent again. It reads every shard through its leader.
func (coordinator *Coordinator) WaitForDecisions(done func(*pb.Error)) {
	coordinator.checkDecisions(1, func(highestUndecided hlc.Timestamp, failure *pb.Error) {
		if failure != nil || highestUndecided == 0 {
			done(failure)
			return
		}
		coordinator.checkDecisions(highestUndecided, func(_ hlc.Timestamp, failure *pb.Error) { done(failure) })
	})
}

func (coordinator *Coordinator) checkDecisions(through hlc.Timestamp, done func(highestUndecided hlc.Timestamp, failure *pb.Error)) {
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{CheckDecidedThrough: uint64(through)}
	}
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		job.newKeyCall(key, buildRequest, done).start()
	}
	job.visitShards(spanSet{{}}, listAllKeys(), visit, func(highestUndecided hlc.Timestamp, failure *pb.Error) {
		job.isCancelled = true
		done(highestUndecided, failure)
	})
}

func (handler *shardHandler) checkDecided(state *shard.State) *coordinatorpb.ShardResponse {
	response := &coordinatorpb.ShardResponse{}
	for _, pending := range state.Pending {
		switch {
		case pending.IsDecided():
		case pending.Timestamp <= handler.request.CheckDecidedThrough:
			return &coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"shard %d has an undecided cross-shard write", state.Descriptor.Id)}
		default:
			response.Timestamp = max(response.Timestamp, pending.Timestamp)
		}
	}
	return response
}
