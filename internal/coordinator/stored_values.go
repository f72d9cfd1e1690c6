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

const (
	// comparisonReadCount is how many reads of one comparison are in flight, and comparisonKeyCount how many keys they have.
	comparisonReadCount = 64
	comparisonKeyCount  = 8 * pb.MaxMultiGetKeyCount
)

// CutoffFinder calls done with the highest cutoff of the purges of key that committed in (after, through], or with zero.
// It omits those that are undone or given up, and sets hasOmitted if there is one.
type CutoffFinder func(key []byte, after, through hlc.Timestamp, done func(cutoff hlc.Timestamp, hasOmitted bool, failure *pb.Error))

// comparedWrite is the write of one FindOtherValue.
type comparedWrite struct {
	*coordinatorpb.CommittedWrite
	findCutoff CutoffFinder
}

// FindOtherValue reports whether write stored another value than a put of mutations.
// It ignores the versions that no read can return, such as one that has lost a tie. Unless findCutoff is nil,
// it also ignores the row of a key that was purged since: only a load can have stored that, maybe with another value.
// With has_version_ids it ignores every loaded row, unless an undo may have returned the write's own.
func (coordinator *Coordinator) FindOtherValue(mutations []*pb.Mutation, write *coordinatorpb.CommittedWrite, findCutoff CutoffFinder,
	done func(isFound bool, failure *pb.Error),
) {
	var puts []*pb.Mutation
	for _, mutation := range mutations {
		if key, value := shardpb.ComputeMutation(mutation, hlc.Timestamp(write.CommitTimestamp), nil); !mutation.Delete && !mutation.IsAdd() {
			puts = append(puts, &pb.Mutation{Key: key, Value: value})
		}
	}
	slices.SortFunc(puts, func(left, right *pb.Mutation) int { return bytes.Compare(left.Key, right.Key) })
	coordinator.compareGroups(puts, comparedWrite{write, findCutoff}, done)
}

// compareGroups is comparePuts for sorted puts. It first excludes those that a multi-get shows not to differ.
func (coordinator *Coordinator) compareGroups(puts []*pb.Mutation, write comparedWrite, done func(bool, *pb.Error)) {
	if len(puts) <= comparisonReadCount {
		coordinator.comparePuts(puts, write, done)
		return
	}
	var groups [][]*pb.Mutation
	for keyCount := 0; len(puts) > 0 && len(groups) < comparisonReadCount && keyCount < comparisonKeyCount; {
		// A group stays within one shard, because each has its own GC threshold.
		span, length := coordinator.FindRoute(puts[0].Key, false).GetShard().GetKeySpan(), 1
		for length < min(len(puts), pb.MaxMultiGetKeyCount) && span.ContainsKey(puts[length].Key) {
			length++
		}
		groups, puts, keyCount = append(groups, puts[:length]), puts[length:], keyCount+length
	}
	remainingCount := len(groups)
	var candidates []*pb.Mutation
	for _, group := range groups {
		coordinator.findCandidates(group, write.CommitTimestamp, func(found []*pb.Mutation) {
			candidates = append(candidates, found...)
			if remainingCount--; remainingCount > 0 {
				return
			}
			coordinator.comparePuts(candidates, write, func(isFound bool, failure *pb.Error) {
				if isFound || failure != nil {
					done(isFound, failure)
				} else {
					coordinator.compareGroups(puts, write, done)
				}
			})
		})
	}
}

// findCandidates returns the sorted puts whose key has a row at commit with another value. It returns
// all of them if the multi-get fails, as it does for rows above its size limit.
func (coordinator *Coordinator) findCandidates(puts []*pb.Mutation, commit uint64, done func([]*pb.Mutation)) {
	keys := make([][]byte, len(puts))
	for index, put := range puts {
		keys[index] = put.Key
	}
	buildRequest := func(readTimestamp uint64) *pb.Request {
		return &pb.Request{MultiGet: &pb.MultiGetRequest{Keys: keys, ReadTimestamp: readTimestamp}}
	}
	coordinator.readOldestRows(buildRequest, commit, commit, func(response *pb.Response) {
		var page pb.ScanResponse
		if response.Error != nil || page.UnmarshalVT(response.Scan.GetEncodedRows()) != nil {
			done(puts)
			return
		}
		var candidates []*pb.Mutation
		for _, row := range page.Rows {
			if index, isFound := slices.BinarySearchFunc(keys, row.Key, bytes.Compare); isFound && hasOtherValue(row, puts[index], commit) {
				candidates = append(candidates, puts[index])
			}
		}
		done(candidates)
	})
}

func hasOtherValue(row *pb.Row, put *pb.Mutation, commit uint64) bool {
	return row.GetTimestamp() == commit && !bytes.Equal(row.Value, put.Value)
}

func (coordinator *Coordinator) comparePuts(puts []*pb.Mutation, write comparedWrite, done func(bool, *pb.Error)) {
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

func (coordinator *Coordinator) comparePut(put *pb.Mutation, write comparedWrite, done func(isDifferent bool, failure *pb.Error)) {
	commit := write.CommitTimestamp
	buildGet := func(readTimestamp uint64) *pb.Request {
		return &pb.Request{Get: &pb.GetRequest{Key: put.Key, ReadTimestamp: readTimestamp}}
	}
	coordinator.readOldestRows(buildGet, commit, commit, func(response *pb.Response) {
		if !hasOtherValue(response.Get.GetRow(), put, commit) {
			done(false, response.Error)
			return
		}
		// The row may be that of another write with the same timestamp, or of a load.
		checkVersion := func(requiresID bool) {
			buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
				return &coordinatorpb.ShardRequest{HasVersionOf: &coordinatorpb.CommittedWrite{Id: write.Id, CommitTimestamp: commit, HasVersionIds: requiresID}}
			}
			job := &job{coordinator: coordinator, timeout: requestTimeout}
			job.newKeyCall(put.Key, buildRequest, func(response *coordinatorpb.ShardResponse) { done(response.HasVersion, response.Error) }).start()
		}
		readTimestamp := response.Get.ReadTimestamp
		if readTimestamp <= commit || write.findCutoff == nil {
			checkVersion(false)
			return
		}
		write.findCutoff(put.Key, hlc.Timestamp(commit), hlc.Timestamp(readTimestamp), func(cutoff hlc.Timestamp, hasOmitted bool, failure *pb.Error) {
			if failure != nil || uint64(cutoff) >= commit {
				done(false, failure)
			} else {
				checkVersion(write.HasVersionIds && !hasOmitted)
			}
		})
	})
}

func (handler *shardHandler) findVersion(descriptor *pb.ShardDescriptor) {
	write := handler.request.HasVersionOf
	handler.coordinator.options.Store.Inspector.HasVersion(handler.shardID, handler.request.Key, hlc.Timestamp(write.CommitTimestamp),
		shardpb.ConvertRequestID(write.Id), write.HasVersionIds, func(hasVersion bool, failure *pb.Error) {
			handler.finishCovered(descriptor, &coordinatorpb.ShardResponse{HasVersion: hasVersion, Error: failure})
		})
}

// readOldestRows reads at commit, or else at the GC threshold. If that advances meanwhile, it reads the latest rows.
func (coordinator *Coordinator) readOldestRows(buildRequest func(readTimestamp uint64) *pb.Request, commit, readTimestamp uint64, done Responder) {
	coordinator.Serve(buildRequest(readTimestamp), func(response *pb.Response) {
		switch {
		case response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
			done(response)
		case readTimestamp == commit:
			coordinator.readOldestRows(buildRequest, commit, response.Error.Timestamp, done)
		default:
			coordinator.readOldestRows(buildRequest, commit, 0, done)
		}
	})
}

// VerifyRetry responds with result unless write has other values than the write that it belongs to.
func (coordinator *Coordinator) VerifyRetry(write *pb.WriteRequest, result *pb.WriteResponse, respond Responder) {
	committed := &coordinatorpb.CommittedWrite{Id: write.Id, CommitTimestamp: result.CommitTimestamp}
	coordinator.FindOtherValue(write.Mutations, committed, nil, func(isFound bool, failure *pb.Error) {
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
