package coordinator

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// A strict read asks each leader twice, and begins the second round after the first has ended. If no key changed between
// a leader's two answers, the rows at the read timestamp are those of the instant between the rounds. Otherwise it starts again.
// Every other latest read makes one such attempt, and then suspends the commits of its shards.

// strictReadBackoff separates the attempts of a strict read. After maxPageTime, the retries are left to the caller.
const strictReadBackoff = 2 * time.Millisecond

// findStrictTimestamp finds the timestamp of a latest read of spans. Unless isStrict, a failed attempt is followed by a suspension.
func (job *job) findStrictTimestamp(spans spanSet, isStrict bool, respond Responder, done func(readTimestamp uint64)) {
	hull, startTime := keyspan.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}, job.getTime()
	var makeAttempt func()
	makeAttempt = func() {
		attempt := *job
		attempt.collectLeaderReports(spans, hull, respond, func(readTimestamp uint64, reports []leaderReport) {
			if len(reports) == 1 {
				done(readTimestamp)
				return
			}
			getThrough := func(keyspan.Span) uint64 { return readTimestamp }
			attempt.checkUnchanged(spans, reports, getThrough, func(failure *pb.Error) {
				attempt.isCancelled = true
				switch {
				case failure == nil:
					done(readTimestamp)
				case failure.Code != pb.ErrorCode_ERROR_CODE_ABORTED:
					respond(&pb.Response{Error: failure})
				case !isStrict:
					job.findTimestampBySuspension(spans, respond, done)
				case job.getTime()-startTime < maxPageTime:
					job.coordinator.scheduleRetry(strictReadBackoff, makeAttempt)
				default:
					respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT,
						"the keys of the strict read changed during each attempt; read fewer keys, or without strict")})
				}
			})
		})
	}
	makeAttempt()
}

// checkUnchanged fails with ABORTED if a key of spans has changed since its report. Each shard first reaches the
// result of getThrough for its report's span. done must cancel the job after a failure.
func (job *job) checkUnchanged(spans spanSet, reports []leaderReport, getThrough func(keyspan.Span) uint64, done func(*pb.Error)) {
	remainingCount := len(reports)
	for _, report := range reports {
		visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
			query, region := &coordinatorpb.ChangeQuery{Since: report.timestamp, Through: getThrough(report.span)}, keyspan.Span{Start: key, End: report.span.End}
			for _, span := range spans.findOverlapping(region) {
				query.Spans = append(query.Spans, pb.NewSpan(span.Intersect(region)))
			}
			job.newKeyCall(key, func(routing.Segment) *coordinatorpb.ShardRequest {
				return &coordinatorpb.ShardRequest{CheckUnchanged: query}
			}, done).start()
		}
		job.visitShards(spans, []keyspan.Span{report.span}, visit, func(_ hlc.Timestamp, failure *pb.Error) {
			remainingCount--
			if failure != nil || remainingCount == 0 {
				done(failure)
			}
		})
	}
}

func (handler *shardHandler) checkUnchanged(descriptor *pb.ShardDescriptor) {
	query, shardSpan := handler.request.CheckUnchanged, descriptor.GetKeySpan()
	spans := convertSpans(query.Spans).findOverlapping(shardSpan)
	for index, span := range spans {
		spans[index] = span.Intersect(shardSpan)
	}
	store := handler.coordinator.options.Store
	store.Inspector.HasChanges(handler.shardID, spans, hlc.Timestamp(query.Since), hlc.Timestamp(query.Through), func(hasChanges bool, failure *pb.Error) {
		if hasChanges {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "shard %d has a write above timestamp %d", handler.shardID, query.Since)
		}
		handler.finishCovered(descriptor, &coordinatorpb.ShardResponse{Error: failure})
	})
}
