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

// verification chooses the commit timestamp of a verified write whose parts are prepared, reads the keys of its
// preconditions and adds there, and decides. It leaves no state on the shards that it reads. Both steps wait for the
// other writes of the counterGroup.
type verification struct {
	commit         *commit
	job            *job
	member         *groupMember
	keys           [][]byte
	keySpans       spanSet
	highestPrepare hlc.Timestamp
	// timestamp is below the commit timestamp after the first step, and is that timestamp in the second.
	timestamp hlc.Timestamp
	rows      []*pb.Row
}

func (commit *commit) verifyWrite(highestPrepare hlc.Timestamp) {
	started := &verification{
		commit: commit, job: commit.beginStep(prepareTimeout), member: commit.member, keys: shardpb.ListEvaluatedKeys(commit.request),
		highestPrepare: highestPrepare,
	}
	if started.member == nil {
		started.member = &groupMember{group: new(counterGroup)}
		started.member.group.members = []*groupMember{started.member}
	}
	started.keySpans = make(spanSet, len(started.keys))
	for index, key := range started.keys {
		started.keySpans[index] = keyspan.FromKey(key)
	}
	if failure := commit.led.findUnavailable(started.keySpans, commit.preparedHome); failure != nil {
		commit.decide(highestPrepare, failure)
		return
	}
	started.queryShards(commit.preparedHome.GetKeySpan().ListKeysOutside(), func(latest hlc.Timestamp) {
		started.timestamp = max(latest, highestPrepare, hlc.Timestamp(commit.request.Plan.MinTimestamp))
		started.member.finishStep(started)
	})
}

func (verification *verification) readRows() {
	verification.queryShards(listAllKeys(), func(hlc.Timestamp) { verification.member.finishStep(verification) })
}

// queryShards sends an OperandQuery to each shard that has one of the keys in regions. After a failure, it aborts the write.
func (verification *verification) queryShards(regions []keyspan.Span, done func(highest hlc.Timestamp)) {
	commit, job, group := verification.commit, verification.job, verification.member.group
	job.visitShards(verification.keySpans, regions, func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		index, _ := slices.BinarySearchFunc(verification.keys, key, bytes.Compare)
		query := &coordinatorpb.OperandQuery{Id: commit.request.Id, Keys: verification.keys[index:], CommitTimestamp: uint64(verification.timestamp)}
		if group.id != 0 {
			query.CounterGroup, query.GroupTimestamp = group.id, uint64(group.firstTimestamp)
		}
		buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
			return &coordinatorpb.ShardRequest{ReadOperands: query}
		}
		job.newKeyCall(key, buildRequest, func(response *coordinatorpb.ShardResponse) {
			if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
				commit.led.markUnavailable(key)
			}
			verification.rows = append(verification.rows, response.Operands...)
			done(response)
		}).start()
	}, func(highest hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			commit.decide(verification.highestPrepare, failure)
		} else {
			done(highest)
		}
	})
}

// makeDecision evaluates the write on rows, which it sorts.
func (verification *verification) makeDecision(rows []*pb.Row) *shardpb.Decide {
	slices.SortFunc(rows, func(left, right *pb.Row) int { return bytes.Compare(left.Key, right.Key) })
	request, timestamp := verification.commit.request, verification.timestamp
	evaluation := shardpb.EvaluateReads(request, keyspan.Span{}, rows, timestamp)
	return &shardpb.Decide{
		Id: request.Id, Commit: evaluation.Failure == nil && !evaluation.HasNewerRow, HighestPrepareTimestamp: uint64(timestamp),
		DefersResolution: true, CommitTimestamp: uint64(timestamp), Counters: evaluation.Counters, ReadFailure: evaluation.Failure,
	}
}

func (handler *shardHandler) readOperands() {
	query, store := handler.request.ReadOperands, handler.coordinator.options.Store
	if query.CommitTimestamp == 0 {
		handler.readState(nil, func(state *shard.State) *coordinatorpb.ShardResponse {
			return &coordinatorpb.ShardResponse{Timestamp: uint64(state.HighestTimestamp)}
		})
		return
	}
	write := shard.VerifiedWrite{
		ID: shardpb.ConvertRequestID(query.Id), Commit: hlc.Timestamp(query.CommitTimestamp),
		CounterGroup: query.CounterGroup, GroupTimestamp: hlc.Timestamp(query.GroupTimestamp),
	}
	store.ReadForCommit(handler.shardID, write, query.Keys, func(descriptor *pb.ShardDescriptor, rows []*pb.Row, failure *pb.Error) {
		handler.finishCovered(descriptor, &coordinatorpb.ShardResponse{Operands: rows, Error: failure})
	})
}
