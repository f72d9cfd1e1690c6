package coordinator

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A hash of a write's values may not outlive their erasure, because a short value can be found from it.
// A repeated write that has no such hash is compared with the stored versions instead.

// comparisonReadCount is how many reads of one comparison are in flight.
const comparisonReadCount = 64

// FindOtherValue reports whether a key of mutations has a version at commit whose value differs from its put.
// It ignores the versions that no read can return any more.
func (coordinator *Coordinator) FindOtherValue(mutations []*pb.Mutation, commit uint64, done func(isFound bool, failure *pb.Error)) {
	puts := slices.DeleteFunc(slices.Clone(mutations), (*pb.Mutation).GetDelete)
	coordinator.comparePuts(puts, commit, done)
}

func (coordinator *Coordinator) comparePuts(puts []*pb.Mutation, commit uint64, done func(bool, *pb.Error)) {
	if len(puts) == 0 {
		done(false, nil)
		return
	}
	compared := puts[:min(len(puts), comparisonReadCount)]
	remainingCount, isFound := len(compared), false
	var firstFailure *pb.Error
	for _, put := range compared {
		coordinator.readOldestRow(put.Key, commit, commit, func(row *pb.Row, failure *pb.Error) {
			isFound = isFound || row.GetTimestamp() == commit && !bytes.Equal(row.Value, put.Value)
			firstFailure = cmp.Or(firstFailure, failure)
			switch remainingCount--; {
			case remainingCount > 0:
			case isFound || firstFailure != nil:
				done(isFound, firstFailure)
			default:
				coordinator.comparePuts(puts[len(compared):], commit, done)
			}
		})
	}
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
	coordinator.FindOtherValue(write.Mutations, result.CommitTimestamp, func(isFound bool, failure *pb.Error) {
		switch {
		case isFound: // The version may also be that of another write with the same timestamp, so the outcome is unknown.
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
