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

// FindSealResult is FindResult for a change of seals, and its first sequence, from that of write.Id on, that has not aborted.
// It takes one round trip for any skippedCount. Without a result, it waits while an opposite change has priority.
func (coordinator *Coordinator) FindSealResult(write *pb.WriteRequest, done func(skippedCount uint64, result *pb.Response, failure *pb.Error)) {
	query := newResultQuery(write.Id, shard.ComputeFingerprint(write))
	query.SealChange = write.SealChange
	coordinator.sendResultQuery(write.GetHomeKey(), query, func(response *coordinatorpb.ShardResponse) {
		done(response.SkippedIdCount, response.Response, response.Error)
	})
}

func newResultQuery(id *pb.RequestId, fingerprint shard.Fingerprint) *coordinatorpb.ResultQuery {
	return &coordinatorpb.ResultQuery{Id: id, OperationHash: fingerprint.OperationHash, ValueHash: fingerprint.ValueHash}
}

func (coordinator *Coordinator) queryResult(write *pb.WriteRequest, fingerprint shard.Fingerprint, done ResultHandler) {
	coordinator.sendResultQuery(write.GetHomeKey(), newResultQuery(write.Id, fingerprint), func(response *coordinatorpb.ShardResponse) {
		done(response.Response, response.Error)
	})
}

func (coordinator *Coordinator) sendResultQuery(homeKey []byte, query *coordinatorpb.ResultQuery, done func(*coordinatorpb.ShardResponse)) {
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{FindResult: query}
	}
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	job.newKeyCall(homeKey, buildRequest, done).start()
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
	query, response := handler.request.FindResult, &coordinatorpb.ShardResponse{}
	fingerprint := shard.Fingerprint{OperationHash: query.OperationHash, ValueHash: query.ValueHash}
	for id := shardpb.ConvertRequestID(query.Id); ; id.Sequence++ {
		result, isFound := handler.coordinator.options.Store.FindResult(handler.shardID, id, fingerprint)
		failure := result.Error
		if result.IsPending { // A logged decision to abort is final.
			failure = result.Pending.Error
		}
		switch {
		case !isFound && query.SealChange != nil:
			response.Error = handler.coordinator.checkSealPriorities(query.Id, query.SealChange)
		case !isFound:
		case query.SealChange != nil && failure.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED:
			response.SkippedIdCount++
			continue
		case result.IsPending:
			response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "the cross-shard write has not finished")
		default:
			response.Response = &pb.Response{Write: result.Write, Error: result.Error}
		}
		return response
	}
}
