package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// serveUsage adds up the estimates of the shards' leaders.
func (job *job) serveUsage(request *pb.GetUsageRequest, respond Responder) {
	span, total := request.Span.GetKeySpan(), &pb.GetUsageResponse{}
	read := partitionedRead{
		job: job, keys: spanSet{span},
		buildRequest: func(part keyspan.Span) *pb.Request {
			return &pb.Request{Direct: true, GetUsage: &pb.GetUsageRequest{Span: pb.NewSpan(part)}}
		},
		addResult: func(_ keyspan.Span, response *coordinatorpb.ShardResponse) *pb.Error {
			total.RowCount += response.Response.GetUsage.RowCount
			total.ByteCount += response.Response.GetUsage.ByteCount
			return nil
		},
	}
	read.readSpan(span, respond, func() { respond(&pb.Response{GetUsage: total}) })
}
