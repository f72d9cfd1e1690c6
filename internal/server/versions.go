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
	server, caller := service.server, getCaller(ctx)
	if server.authorizer != nil {
		if denial := server.authorizer.AuthorizeRequest(caller, &pb.Request{Scan: &pb.ScanRequest{Span: request.Span}}); denial != nil {
			return nil, denial
		}
	}
	return callOnLoop(ctx, server, func(done func(*pb.ScanVersionsResponse, *pb.Error)) {
		server.node.Coordinator.ScanVersions(caller.Name, request, done)
	})
}
