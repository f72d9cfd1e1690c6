package coordinator

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A hash of a write's values may not outlive their erasure, because a short value can be found from it.
// A repeated write that has no such hash is compared with the stored versions instead.

// comparisonReadCount is how many reads of one comparison are in flight.
const comparisonReadCount = 64

// FindOtherValue reports whether the write id, which committed at commit, stored another value than a put of mutations.
// It ignores the versions that no read can return, such as one that has lost a tie.
func (coordinator *Coordinator) FindOtherValue(mutations []*pb.Mutation, id *pb.RequestId, commit uint64, done func(isFound bool, failure *pb.Error)) {
	puts := slices.DeleteFunc(slices.Clone(mutations), (*pb.Mutation).GetDelete)
	coordinator.comparePuts(puts, &coordinatorpb.CommittedWrite{Id: id, CommitTimestamp: commit}, done)
}

func (coordinator *Coordinator) comparePuts(puts []*pb.Mutation, write *coordinatorpb.CommittedWrite, done func(bool, *pb.Error)) {
	if len(puts) == 0 {
		done(false, nil)
		return
	}
	compared := puts[:min(len(puts), comparisonReadCount)]
	remainingCount, isFound := len(compared), false
	var firstFailure *pb.Error
	for _, put := range compared {
		coordinator.comparePut(put, write, func(isDifferent bool, failure *pb.Error) {
			isFound = isFound || isDifferent
			firstFailure = cmp.Or(firstFailure, failure)
			switch remainingCount--; {
			case remainingCount > 0:
			case isFound || firstFailure != nil:
				done(isFound, firstFailure)
			default:
				coordinator.comparePuts(puts[len(compared):], write, done)
			}
		})
	}
}

func (coordinator *Coordinator) comparePut(put *pb.Mutation, write *coordinatorpb.CommittedWrite, done func(isDifferent bool, failure *pb.Error)) {
	commit := write.CommitTimestamp
	coordinator.readOldestRow(put.Key, commit, commit, func(row *pb.Row, failure *pb.Error) {
		if row.GetTimestamp() != commit || bytes.Equal(row.Value, put.Value) {
			done(false, failure)
			return
		}
		// The row may be that of another write with the same timestamp.
		buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
			return &coordinatorpb.ShardRequest{HasVersionOf: write}
		}
		job := &job{coordinator: coordinator, timeout: requestTimeout}
		job.newKeyCall(put.Key, buildRequest, func(response *coordinatorpb.ShardResponse) { done(response.HasVersion, response.Error) }).start()
	})
}

func (handler *shardHandler) findVersion(descriptor *pb.ShardDescriptor) {
	write := handler.request.HasVersionOf
	handler.coordinator.options.Store.HasVersion(handler.shardID, handler.request.Key, hlc.Timestamp(write.CommitTimestamp),
		shardpb.ConvertRequestID(write.Id), func(hasVersion bool, failure *pb.Error) {
			handler.finishCovered(descriptor, &coordinatorpb.ShardResponse{HasVersion: hasVersion, Error: failure})
		})
}

// readOldestRow reads key at commit, or else at the GC threshold. If that advances meanwhile, it reads the latest row.
func (coordinator *Coordinator) readOldestRow(key []byte, commit, readTimestamp uint64, done func(*pb.Row, *pb.Error)) {
	coordinator.Serve(&pb.Request{Get: &pb.GetRequest{Key: key, ReadTimestamp: readTimestamp}}, func(response *pb.Response) {
		switch {
		case response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
			done(response.Get.GetRow(), response.Error)
		case readTimestamp == commit:
			coordinator.readOldestRow(key, commit, response.Error.Timestamp, done)
		default:
			coordinator.readOldestRow(key, commit, 0, done)
		}
	})
}

// VerifyRetry responds with result unless write has other values than the write that it belongs to.
func (coordinator *Coordinator) VerifyRetry(write *pb.WriteRequest, result *pb.WriteResponse, respond Responder) {
	coordinator.FindOtherValue(write.Mutations, write.Id, result.CommitTimestamp, func(isFound bool, failure *pb.Error) {
		switch {
		case isFound:
			respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED,
				"a write with sequence %d has committed, and other values are stored at its timestamp; a retry must repeat the whole write",
				write.Id.GetSequence())})
		case failure != nil:
			respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				"compare the retry with the stored values: %s", failure.Message)})
		default:
			respond(&pb.Response{Write: result})
		}
	})
}
