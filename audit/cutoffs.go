package main

import (
	"context"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// cutoffTimeout is the time from a request's arrival within which its default cutoff is fixed.
const cutoffTimeout = 250 * time.Millisecond

// cutoffRecord is a default cutoff that was requested at startTime, and had to be fixed by deadline.
type cutoffRecord struct {
	span                span
	cutoff              uint64
	startTime, deadline time.Duration
}

// recordCutoff requests a default cutoff, and waits long enough to get one that was fixed late.
// A second request in the same batch is answered at once, which bounds the time of their arrival.
func (run *auditRun) recordCutoff() {
	tenant := rand.IntN(tenantCount)
	requested := cutoffRecord{span: span{makeKey(tenant, 0), makeKey(tenant+rand.IntN(3), keysPerTenant)}, startTime: run.record.getTime()}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	stream, err := pb.NewKeyValueClient(run.pickNode().connection).Stream(ctx)
	if err != nil {
		return
	}
	_ = stream.Send(&pb.RequestBatch{Requests: []*pb.Request{ // Recv returns the stream's error.
		{Tag: 1, GetTimestamp: &pb.GetTimestampRequest{Spans: convertSpans(requested.span)}},
		{Tag: 2, GetRoute: &pb.GetRouteRequest{Key: []byte(requested.span.start)}},
	}})
	for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
		if requested.deadline == 0 {
			requested.deadline = run.record.getTime() + cutoffTimeout
		}
		for _, response := range batch.Responses {
			switch {
			case response.Tag != 1:
				continue
			case response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT:
				run.countEvents(cutoffTimeoutEvent, 1)
			case response.Error == nil:
				requested.cutoff, requested.deadline = response.GetTimestamp.Timestamp, min(requested.deadline, run.record.getTime())
				run.record.addCutoff(requested)
			}
			return
		}
	}
}

func (checker checker) checkCutoffTime(requested cutoffRecord) {
	var previous uint64
	following := ^previous
	for _, key := range checker.listKeys(requested.span) {
		history := checker.histories[key]
		previous = max(previous, history.getAcknowledgedBefore(requested.startTime))
		following = min(following, history.getLowestCommitSentAfter(requested.deadline))
	}
	checker.checkPromise(promiseCutoffTime, previous <= requested.cutoff && requested.cutoff < following,
		"cutoff %+v: expected at least %d, which was acknowledged earlier, and less than %d, which was sent after the deadline",
		requested, previous, following)
}
