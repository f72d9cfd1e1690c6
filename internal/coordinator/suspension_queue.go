package coordinator

import (
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/routing"
)

// The leader of a read's first shard runs the rounds of its suspension, so their duration depends only on the links between
// the read's leaders. The reads of one set of shards share each attempt, and the next one waits for at least as long as the
// shards were suspended. However many such reads arrive, they suspend a shard for at most half of the time.

// The timeout of a suspension is minSuspensionTimeout plus suspensionRoundTripCount round trips, or plus
// suspensionTimeoutFactor times the duration of the previous attempt.
const (
	minSuspensionTimeout     = 50 * time.Millisecond
	suspensionRoundTripCount = 4
	suspensionTimeoutFactor  = 3
)

// suspensionQueue holds the reads of one set of shards that wait for the next attempt.
type suspensionQueue struct {
	led *ledShard
	// key is that of the queue in led.suspensionQueues.
	key     string
	timeout time.Duration
	reads   []queuedRead
}

type queuedRead struct {
	handler   *shardHandler
	spans     spanSet
	startTime time.Duration
}

// findTimestampBySuspension returns the timestamp of a latest read of spans, above which all of their shards then stamp.
func (job *job) findTimestampBySuspension(spans spanSet, respond Responder, done func(readTimestamp uint64)) {
	job.coordinator.stats.SuspendingReadCount++
	step := &coordinatorpb.SuspensionStep{Kind: coordinatorpb.SuspensionStep_KIND_COORDINATE}
	for _, span := range spans {
		step.Spans = append(step.Spans, pb.NewSpan(span))
	}
	firstKey := keyspan.FromKey(spans[0].Start)
	call := job.newKeyCall(firstKey.Start, nil, func(response *coordinatorpb.ShardResponse) {
		switch {
		case response.Error != nil:
			respond(convertResponse(response))
		case response.IsOrdered:
			done(response.Timestamp)
		default: // The leader runs the previous release, and has yet to learn the cluster version.
			respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the read's first shard has an earlier cluster version")})
		}
	})
	call.buildRequest = func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{Key: firstKey.Start, End: firstKey.End, SuspensionStep: step}
	}
	call.start()
}

// coordinateSuspension serves KIND_COORDINATE on local, the replica of the handler's shard.
func (handler *shardHandler) coordinateSuspension(local *replica.Replica) {
	if local.IsReadyLeader() {
		handler.coordinator.getOrCreateLedShard(handler.shardID).enqueueRead(handler)
	} else {
		handler.finishNotLeading()
	}
}

func (handler *shardHandler) finishNotLeading() {
	handler.finish(&coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER,
		"node %d is not the leader of shard %d", handler.coordinator.options.NodeID, handler.shardID)})
}

func (led *ledShard) enqueueRead(handler *shardHandler) {
	job := led.queryJob
	read := queuedRead{handler, convertSpans(handler.request.SuspensionStep.Spans), job.getTime()}
	key := encodeShardIDs(job.getRoutes(), read.spans)
	if queue := led.suspensionQueues[key]; queue != nil {
		queue.reads = append(queue.reads, read)
		return
	}
	queue := &suspensionQueue{led: led, key: key, reads: []queuedRead{read},
		timeout: minSuspensionTimeout + suspensionRoundTripCount*led.coordinator.options.Liveness.GetRoundTrip()}
	led.suspensionQueues[key] = queue
	queue.startAttempt()
}

// encodeShardIDs identifies the shards of spans. An outdated route only lets a read share an attempt with more shards.
func encodeShardIDs(routes *routing.Cache, spans spanSet) string {
	var encoded []byte
	var previousID uint64
	for _, span := range spans {
		for _, route := range routes.List(span) {
			if route.Shard.Id != previousID {
				encoded, previousID = binary.AppendUvarint(encoded, route.Shard.Id), route.Shard.Id
			}
		}
	}
	return string(encoded)
}

// startAttempt serves the reads that have arrived before it, or deletes an empty queue.
func (queue *suspensionQueue) startAttempt() {
	led, reads := queue.led, queue.reads
	queue.reads = nil
	if len(reads) == 0 || led.queryJob.isCancelled {
		delete(led.suspensionQueues, queue.key)
		for _, read := range reads {
			read.handler.finishNotLeading()
		}
		return
	}
	var spans []keyspan.Span
	for _, read := range reads {
		spans = append(spans, read.spans...)
	}
	job := led.newJob(requestTimeout)
	job.transferTime = queue.timeout // A step that is repeated on another path fails the attempt.
	attempt, startTime := &suspendedRead{job: job}, job.getTime()
	attempt.runRounds(newSpanSet(spans), queue.timeout, func(readTimestamp hlc.Timestamp, failure *pb.Error) {
		duration := job.getTime() - startTime
		backoff := min(duration, queue.timeout)
		queue.timeout = min(minSuspensionTimeout+suspensionTimeoutFactor*duration, replica.MaxSuspensionTimeout)
		if failure != nil {
			attempt.cancelSuspensions()
			backoff = max(backoff, strictReadBackoff)
		}
		unfinished := slices.DeleteFunc(reads, func(read queuedRead) bool { return read.finishAttempt(job, readTimestamp, failure) })
		queue.reads = append(unfinished, queue.reads...)
		led.coordinator.options.Loop.Schedule(backoff, queue.startAttempt)
	})
}

// finishAttempt responds, or returns false if the read needs another attempt.
func (read queuedRead) finishAttempt(job *job, readTimestamp hlc.Timestamp, failure *pb.Error) (isFinished bool) {
	response := &coordinatorpb.ShardResponse{}
	switch {
	case failure == nil:
		response.Timestamp, response.IsOrdered = uint64(readTimestamp), true
	case failure.Code != pb.ErrorCode_ERROR_CODE_ABORTED && !routing.IsRouteFailure(failure):
		response.Error = proto.CloneOf(failure)
	case job.hasExpired(read.startTime):
		response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the leaders of the read did not agree on a timestamp within %s: %s", job.timeout, failure.Message)
	default:
		return false
	}
	read.handler.finish(response)
	return true
}
