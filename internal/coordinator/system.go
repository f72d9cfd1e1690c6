package coordinator

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// ServeSystem is Serve for the system key space, which no request of a client reaches.
//
// A page of a latest scan ends at the end of its shard. It therefore needs no other shard, and the pages share no timestamp.
func (coordinator *Coordinator) ServeSystem(request *pb.Request, respond Responder) {
	if request.Scan == nil || request.Scan.ReadTimestamp != 0 {
		coordinator.serve(request, true, respond)
		return
	}
	scan, span := proto.CloneOf(request.Scan), request.Scan.Span.GetKeySpan()
	part := coordinator.options.SystemRoutes.FindEdge(span, scan.Reverse).Span
	scan.Span = pb.NewSpan(part)
	coordinator.serve(&pb.Request{Scan: scan}, true, func(response *pb.Response) {
		if page := response.Scan; page != nil {
			response = &pb.Response{Scan: &pb.ScanPage{
				EncodedRows: page.EncodedRows, RowCount: page.RowCount, ReadTimestamp: page.ReadTimestamp,
				RemainingSpan: routing.GetRemainingSpan(span, part, page.RemainingSpan, scan.Reverse),
			}}
		}
		respond(response)
	})
}
