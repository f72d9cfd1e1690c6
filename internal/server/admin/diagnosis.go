package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
)

var diagnosisMethods = guard.Methods{
	pb.Diagnosis_ListBusiestPrefixes_FullMethodName: {
		Level: security.LevelMonitor, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.PageCallCount,
	},
}

type diagnosisService struct {
	pb.UnimplementedDiagnosisServer
	server *Server
}

func (service *diagnosisService) ListBusiestPrefixes(ctx context.Context, request *pb.ListBusiestPrefixesRequest,
) (*pb.ListBusiestPrefixesResponse, error) {
	return service.server.ListBusiestPrefixes(ctx, request)
}

// ListBusiestPrefixes implements the method of that name.
func (server *Server) ListBusiestPrefixes(ctx context.Context, request *pb.ListBusiestPrefixesRequest) (*pb.ListBusiestPrefixesResponse, error) {
	return guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.ListBusiestPrefixesResponse, *pb.Error)) {
		server.Node.HotSpans.ListBusiestPrefixes(request, done)
	})
}
