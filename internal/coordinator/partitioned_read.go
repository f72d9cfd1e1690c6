package coordinator

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// maxConcurrentParts bounds the pages that one partitionedRead has in flight.
const maxConcurrentParts = 16

// partitionedRead reads several shards concurrently. Each key lies in exactly one part, whatever splits occur.
type partitionedRead struct {
	job  *job
	keys keySet
	// maxActiveCount replaces maxConcurrentParts, unless it is zero.
	maxActiveCount int
	// buildRequest returns a direct request for part, which starts at one of keys.
	buildRequest func(part keyspan.Span) *pb.Request
	// addResult takes a successful response. An error ends the read.
	addResult func(part keyspan.Span, response *coordinatorpb.ShardResponse) *pb.Error
}

// readSpan reads the keys in span, and then calls done. It passes a failure to respond instead.
func (read *partitionedRead) readSpan(span keyspan.Span, respond Responder, done func()) {
	finish := func(_ hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			read.job.isCancelled = true
			respond(&pb.Response{Error: failure})
			return
		}
		done()
	}
	(&fanOut{
		job: read.job, keys: read.keys, regions: []keyspan.Span{span}, visit: read.readPart,
		maxActiveCount: cmp.Or(read.maxActiveCount, maxConcurrentParts), done: finish,
	}).advance()
}

// readPart reads the start of planned, and never passes its end.
func (read *partitionedRead) readPart(planned keyspan.Span, done func(*coordinatorpb.ShardResponse)) {
	var part keyspan.Span
	buildRequest := func(segment routing.Segment) *coordinatorpb.ShardRequest {
		part = planned.Intersect(segment.Span)
		return &coordinatorpb.ShardRequest{Request: read.buildRequest(part)}
	}
	read.job.newKeyCall(planned.Start, buildRequest, func(response *coordinatorpb.ShardResponse) {
		result := &coordinatorpb.ShardResponse{Error: response.Error, CoveredEnd: part.End}
		if remaining := response.Response.GetScan().GetRemainingSpan(); remaining != nil {
			result.CoveredEnd = remaining.Start
		}
		if result.Error == nil {
			result.Error = read.addResult(part, response)
		}
		done(result)
	}).start()
}
