package server

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// ScanVersions is admitted as a scan of its span, because scans at earlier timestamps return the same rows.
func (service *purgeService) ScanVersions(ctx context.Context, request *pb.ScanVersionsRequest) (*pb.ScanVersionsResponse, error) {
	if failure := request.Validate(); failure != nil {
		return nil, failure
	}
	node, user, scan := service.server.node, getCaller(ctx).Name, &pb.Request{Scan: &pb.ScanRequest{Span: request.Span}}
	return callOnLoop(ctx, service.server, func(done func(*pb.ScanVersionsResponse, *pb.Error)) {
		var page *pb.ScanVersionsResponse
		readPage := func(_ *pb.Request, respond func(*pb.Response)) {
			node.Coordinator.ScanVersions(request, func(result *pb.ScanVersionsResponse, failure *pb.Error) {
				page = result
				respond(&pb.Response{Error: failure})
			})
		}
		node.Access.Serve(user, scan, func(response *pb.Response) { done(page, response.Error) }, readPage)
	})
}
