package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ResultHandler gets the answer that a write's home shard gives to every attempt with its ID, or nil
// if it has none yet. failure is set instead if the shard did not say.
type ResultHandler = func(result *pb.Response, failure *pb.Error)

// FindResult reads the result of a write that has an ID, without sending it. It waits for a
// cross-shard write that is in progress.
func (coordinator *Coordinator) FindResult(write *pb.WriteRequest, done ResultHandler) {
	coordinator.queryResult(write, shard.ComputeFingerprint(write), done)
}

func (coordinator *Coordinator) queryResult(write *pb.WriteRequest, fingerprint shard.Fingerprint, done ResultHandler) {
	query := &coordinatorpb.ResultQuery{Id: write.Id, OperationHash: fingerprint.OperationHash, ValueHash: fingerprint.ValueHash}
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{FindResult: query}
	}
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	job.newKeyCall(write.GetHomeKey(), buildRequest, func(response *coordinatorpb.ShardResponse) {
		done(response.Response, response.Error)
	}).start()
}

// CancelWrite aborts a write unless its home shard has logged it, and then reads its result, which is not nil.
// The logged write may have other values.
func (coordinator *Coordinator) CancelWrite(write *pb.WriteRequest, done ResultHandler) {
	buildRequest := func(segment routing.Segment) *coordinatorpb.ShardRequest {
		home := segment.Route.GetShard()
		cancel := &shardpb.Cancel{Id: write.Id, ShardId: home.GetId(), Generation: home.GetGeneration()}
		return &coordinatorpb.ShardRequest{Command: &shardpb.Command{Kind: &shardpb.Command_Cancel{Cancel: cancel}}}
	}
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	job.newKeyCall(write.GetHomeKey(), buildRequest, func(response *coordinatorpb.ShardResponse) {
		if response.Error != nil {
			done(nil, response.Error)
		} else {
			coordinator.queryResult(write, shard.Fingerprint{OperationHash: shard.ComputeFingerprint(write).OperationHash}, done)
		}
	}).start()
}

func (handler *shardHandler) findResult(*shard.State) *coordinatorpb.ShardResponse {
	query := handler.request.FindResult
	result, isFound := handler.coordinator.options.Store.FindResult(handler.shardID, shardpb.ConvertRequestID(query.Id),
		shard.Fingerprint{OperationHash: query.OperationHash, ValueHash: query.ValueHash})
	switch {
	case !isFound:
		return &coordinatorpb.ShardResponse{}
	case result.IsPending:
		return &coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "the cross-shard write has not finished")}
	}
	return &coordinatorpb.ShardResponse{Response: &pb.Response{Write: result.Write, Error: result.Error}}
}
