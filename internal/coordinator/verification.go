package coordinator

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// verifyWrite chooses the commit timestamp of a verified write whose parts are prepared, reads the keys of its
// preconditions and adds there, and decides. It leaves no state on the shards that it reads.
func (commit *commit) verifyWrite(highestPrepare hlc.Timestamp) {
	request, job := commit.request, commit.beginStep(prepareTimeout)
	keys := shardpb.ListEvaluatedKeys(request)
	keySpans := make(spanSet, len(keys))
	for index, key := range keys {
		keySpans[index] = keyspan.FromKey(key)
	}
	var rows []*pb.Row
	readKeys := func(timestamp hlc.Timestamp, regions []keyspan.Span, onRead func(highest hlc.Timestamp)) {
		job.visitShards(keySpans, regions, func(key []byte, done func(*coordinatorpb.ShardResponse)) {
			index, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
			query := &coordinatorpb.OperandQuery{Id: request.Id, Keys: keys[index:], CommitTimestamp: uint64(timestamp)}
			buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
				return &coordinatorpb.ShardRequest{ReadOperands: query}
			}
			job.newKeyCall(key, buildRequest, func(response *coordinatorpb.ShardResponse) {
				if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
					commit.led.markUnavailable(key)
				}
				rows = append(rows, response.Operands...)
				done(response)
			}).start()
		}, func(highest hlc.Timestamp, failure *pb.Error) {
			if failure != nil {
				commit.decide(highestPrepare, failure)
			} else {
				onRead(highest)
			}
		})
	}
	if failure := commit.led.findUnavailable(keySpans, commit.preparedHome); failure != nil {
		commit.decide(highestPrepare, failure)
		return
	}
	readKeys(0, commit.preparedHome.GetKeySpan().ListKeysOutside(), func(latest hlc.Timestamp) {
		timestamp := shard.ChooseCommitTimestamp(request, max(latest, highestPrepare, hlc.Timestamp(request.Plan.MinTimestamp)))
		readKeys(timestamp, listAllKeys(), func(hlc.Timestamp) {
			slices.SortFunc(rows, func(left, right *pb.Row) int { return bytes.Compare(left.Key, right.Key) })
			evaluation := shardpb.EvaluateReads(request, keyspan.Span{}, rows, timestamp)
			commit.proposeDecision(&shardpb.Decide{
				Id: request.Id, Commit: evaluation.Failure == nil && !evaluation.HasNewerRow, HighestPrepareTimestamp: uint64(timestamp),
				DefersResolution: true, CommitTimestamp: uint64(timestamp), Counters: evaluation.Counters, ReadFailure: evaluation.Failure,
			})
		})
	})
}

func (handler *shardHandler) readOperands() {
	query, store := handler.request.ReadOperands, handler.coordinator.options.Store
	if query.CommitTimestamp == 0 {
		handler.readState(nil, func(state *shard.State) *coordinatorpb.ShardResponse {
			return &coordinatorpb.ShardResponse{Timestamp: uint64(state.HighestTimestamp)}
		})
		return
	}
	id, commit := shardpb.ConvertRequestID(query.Id), hlc.Timestamp(query.CommitTimestamp)
	store.ReadForCommit(handler.shardID, id, query.Keys, commit, func(descriptor *pb.ShardDescriptor, rows []*pb.Row, failure *pb.Error) {
		handler.finishCovered(descriptor, &coordinatorpb.ShardResponse{Operands: rows, Error: failure})
	})
}
