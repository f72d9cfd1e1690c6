package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// ScanVersions is admitted as a scan of its span, because scans at earlier timestamps return the same rows.
func (service *purgeService) ScanVersions(ctx context.Context, request *pb.ScanVersionsRequest) (*pb.ScanVersionsResponse, error) {
	if failure := request.Validate(); failure != nil {
		return nil, failure
	}
	server, caller := service.server, guard.GetCaller(ctx)
	if server.Authorizer != nil {
		if denial := server.Authorizer.AuthorizeRequest(caller, &pb.Request{Scan: &pb.ScanRequest{Span: request.Span}}); denial != nil {
			return nil, denial
		}
	}
	return guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.ScanVersionsResponse, *pb.Error)) {
		server.Node.Coordinator.ScanVersions(caller.Name, request, done)
	})
}

// getVersionsScope returns only the first key, because a page lies within one shard.
func getVersionsScope(request any) guard.Scope {
	return guard.Scope{Spans: []*pb.Span{pb.NewSpan(keyspan.FromKey(request.(*pb.ScanVersionsRequest).Span.GetStart()))}}
}
