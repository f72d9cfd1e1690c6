package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	attemptTimeout    = time.Second
	requestIDLifetime = 10 * time.Minute
	// callTimeout outlasts every fault with its recovery.
	callTimeout = recoveryTimeout + 30*time.Second
)

// makeValue returns 100 to 1,100 bytes that identify the write and the key. A third end in zeros
// and a third in text, so that log entries and table blocks are compressed in each way.
func makeValue(writeID uint64, key string) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], writeID)
	copy(seed[8:], key)
	value := make([]byte, 100+writeID%1000)
	source := rand.NewChaCha8(seed)
	_, _ = source.Read(value) // It never fails.
	switch binary.LittleEndian.PutUint64(value, writeID); value[8] % 3 {
	case 0:
		clear(value[80:])
	case 1:
		fillWithText(value[80:], rand.New(source))
	}
	return value
}

// getSearchPattern returns the middle of a value's random bytes, which only entropy coding changes.
func getSearchPattern(value []byte) []byte { return value[28:60] }

func convertRow(returned *pb.Row) row {
	converted := row{key: string(returned.Key), timestamp: returned.Timestamp}
	if len(returned.Value) >= 8 {
		if writeID := binary.LittleEndian.Uint64(returned.Value); bytes.Equal(returned.Value, makeValue(writeID, converted.key)) {
			converted.writeID = writeID
		}
	}
	return converted
}

func convertSpans(spans ...span) (converted []*pb.Span) {
	for _, bounds := range spans {
		converted = append(converted, &pb.Span{Start: []byte(bounds.start), End: []byte(bounds.end)})
	}
	return converted
}

// getFailure returns the Error that err carries, or nil.
func getFailure(err error) *pb.Error {
	if failure, isFailure := errors.AsType[*pb.Error](err); isFailure {
		return failure
	}
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*pb.Error); isFailure {
			return failure
		}
	}
	return nil
}

func newRequestID() *pb.RequestId {
	return &pb.RequestId{ClientId: rand.Uint64() | 1, Sequence: 1, Timestamp: uint64(time.Now().UnixNano())}
}

func makeWriteRequest(write *writeRecord, id *pb.RequestId) *pb.WriteRequest {
	request := &pb.WriteRequest{Id: id, LowestUnansweredSequence: id.Sequence, RangeDeletes: convertSpans(write.rangeDeletes...), Cutoff: write.sentCutoff}
	for _, key := range write.puts {
		request.Mutations = append(request.Mutations, &pb.Mutation{Key: []byte(key), Value: makeValue(write.id, key)})
	}
	for _, key := range write.deletes {
		request.Mutations = append(request.Mutations, &pb.Mutation{Key: []byte(key), Delete: true})
	}
	request.HomePosition = uint32(write.id % uint64(len(request.Mutations)+1))
	if condition := write.precondition; condition != nil {
		request.Precondition = &pb.Precondition{Key: []byte(condition.key), IfTimestamp: condition.timestamp, IfAbsent: condition.timestamp == 0}
	}
	if write.name != "" || write.hasSeal {
		request.Purge = &pb.PurgeOptions{Name: write.name, Seal: write.hasSeal, KeepsClaim: write.name != "" && !write.hasSeal, RunId: write.id}
	}
	return request
}

// attemptWrite returns an unknown outcome unless the answer is final.
func (run *auditRun) attemptWrite(request *pb.WriteRequest, timeout time.Duration) (writeResult, error) {
	isDirect := rand.IntN(4) == 0 && (request.Cutoff != 0 || len(request.RangeDeletes) == 0)
	response, _, err := sendRequest(run.pickNode(), &pb.Request{Write: request, Direct: isDirect}, timeout)
	switch failure := getFailure(err); {
	case err == nil:
		return writeResult{outcome: outcomeAcknowledged, commit: response.Write.CommitTimestamp, cutoff: response.Write.Cutoff, purgeID: response.Write.PurgeId}, nil
	case failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED:
		return writeResult{outcome: outcomePreconditionFailed, actualTimestamp: failure.Timestamp}, nil
	case failure.GetCode() == pb.ErrorCode_ERROR_CODE_SEALED:
		return writeResult{outcome: outcomeSealed}, nil
	}
	return writeResult{}, err
}

// finishWrite follows "Retrying a write" in docs/api.md. renewID replaces the ID after ABORTED;
// without it, ABORTED is final.
func (run *auditRun) finishWrite(request *pb.WriteRequest, renewID func() *pb.RequestId) writeResult {
	if request.Purge.GetSeal() && request.Purge.Fence == nil {
		request.Purge.Fence = run.fetchSealFence(request.RangeDeletes...)
	}
	if request.Purge.GetKeepsClaim() {
		claim := proto.CloneOf(request)
		claim.Id, claim.LowestUnansweredSequence, claim.Purge.ClaimsOnly, claim.Purge.KeepsClaim = newRequestID(), 0, true, false
		earlier := run.finishWrite(claim, newRequestID)
		if earlier.outcome != outcomeAcknowledged || earlier.commit != 0 {
			return earlier
		}
	}
	for deadline := time.Now().Add(callTimeout); ; time.Sleep(2 * time.Millisecond) {
		result, err := run.attemptWrite(request, attemptTimeout)
		switch code := getFailure(err).GetCode(); {
		case err == nil, code == pb.ErrorCode_ERROR_CODE_ABORTED && renewID == nil:
			return result
		case code == pb.ErrorCode_ERROR_CODE_ABORTED:
			run.countEvents("aborted attempts", 1)
			request.Id = renewID()
			request.LowestUnansweredSequence = request.Id.Sequence
		case code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, code == pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED,
			code == pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, time.Now().After(deadline), run.hasFailed.Load():
			run.checkPromise(promiseRecovery, false, "a valid write got no final answer: %v", err)
			return result
		case code == pb.ErrorCode_ERROR_CODE_UNSPECIFIED, code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
			run.countEvents("attempts retried without a known outcome", 1)
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// cutoffTimeoutEvent counts the purges whose default cutoff was not fixed in time.
const cutoffTimeoutEvent = "cutoff timeouts"

// fetchCutoff returns a default cutoff of spans. Like an application that repeats a refused purge, it accepts a later one.
func (run *auditRun) fetchCutoff(spans []span) uint64 {
	request := &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: convertSpans(spans...)}}
	for deadline := time.Now().Add(callTimeout); ; time.Sleep(2 * time.Millisecond) {
		response, _, err := sendRequest(run.pickNode(), request, attemptTimeout)
		switch code := getFailure(err).GetCode(); {
		case err == nil:
			return response.GetTimestamp.Timestamp
		case code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, time.Now().After(deadline), run.hasFailed.Load():
			run.checkPromise(promiseRecovery, false, "a valid purge got no cutoff: %v", err)
			return 0
		case code == pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT:
			run.countEvents(cutoffTimeoutEvent, 1)
		}
	}
}

// runRead makes one attempt for each page, and records read if all succeed. A span of one key is a get.
func (run *auditRun) runRead(read readRecord, pageLimit int) (*readRecord, error) {
	read.rows, read.pageTimestamps, read.startTime = nil, nil, run.record.getTime()
	timestamp, session := read.requestedTimestamp, read.session
	for remaining := convertSpans(read.span)[0]; remaining != nil && (read.limit == 0 || len(read.rows) < read.limit); {
		request := &pb.Request{Direct: read.directNode != nil}
		if read.limit > 0 {
			pageLimit = min(pageLimit, read.limit-len(read.rows))
		}
		if read.span.end == read.span.start+"\x00" {
			request.Get = &pb.GetRequest{Key: remaining.Start, ReadTimestamp: timestamp, ReplicaNodeId: read.replicaNode, Session: session}
		} else {
			request.Scan = &pb.ScanRequest{
				Span: remaining, ReadTimestamp: timestamp, ReplicaNodeId: read.replicaNode, Reverse: read.isReverse, Limit: uint32(pageLimit), Session: session,
			}
		}
		response, page, err := sendRequest(cmp.Or(read.directNode, run.pickNode()), request, 3*attemptTimeout)
		if err != nil {
			run.checkHistory(timestamp, err)
			return nil, fmt.Errorf("read %q at %d on node %d: %w", read.span, timestamp, read.replicaNode, err)
		}
		if get := response.Get; get != nil {
			if page = (&pb.ScanResponse{ReadTimestamp: get.ReadTimestamp}); get.Row != nil {
				page.Rows = []*pb.Row{get.Row}
			}
		}
		for _, returned := range page.Rows {
			read.rows = append(read.rows, convertRow(returned))
		}
		read.pageTimestamps, timestamp, remaining = append(read.pageTimestamps, page.ReadTimestamp), page.ReadTimestamp, page.RemainingSpan
		session = nil
	}
	read.endTime = run.record.getTime()
	run.record.addRead(&read)
	return &read, nil
}

// checkHistory requires that a read is refused as too old only after --history.
func (run *auditRun) checkHistory(timestamp uint64, err error) {
	if failure := getFailure(err); failure.GetCode() == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD {
		run.checkPromise(promiseLimits, timestamp < failure.Timestamp && failure.Timestamp <= uint64(time.Now().Add(-history).UnixNano()),
			"a read at %d was refused with GC threshold %d at time %d", timestamp, failure.Timestamp, time.Now().UnixNano())
	}
}
