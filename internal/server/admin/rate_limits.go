package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
)

var rateLimitMethods = guard.Methods{
	pb.RateLimits_ListRateLimits_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.RateLimits_SetRateLimit_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.RateLimits_RemoveRateLimit_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
}

type rateLimitService struct {
	pb.UnimplementedRateLimitsServer
	server *Server
}

func (service *rateLimitService) ListRateLimits(ctx context.Context, _ *pb.ListRateLimitsRequest) (*pb.RateLimitList, error) {
	return guard.CallOnLoop(ctx, service.server.Loop, service.server.Node.RateLimits.ListLimits)
}

func (service *rateLimitService) SetRateLimit(ctx context.Context, request *pb.SetRateLimitRequest) (*pb.RateLimitList, error) {
	return service.changeLimit(ctx, request.Limit.GetRowsPerSecond(), func(done func(*pb.RateLimitList, *pb.Error)) {
		service.server.Node.RateLimits.SetLimit(guard.GetCaller(ctx).Name, request, done)
	})
}

func (service *rateLimitService) RemoveRateLimit(ctx context.Context, request *pb.RemoveRateLimitRequest) (*pb.RateLimitList, error) {
	return service.changeLimit(ctx, 0, func(done func(*pb.RateLimitList, *pb.Error)) {
		service.server.Node.RateLimits.RemoveLimit(guard.GetCaller(ctx).Name, request, done)
	})
}

// changeLimit runs change on the loop, and logs its success. rowsPerSecond is zero for a removal.
func (service *rateLimitService) changeLimit(ctx context.Context, rowsPerSecond uint64, change func(func(*pb.RateLimitList, *pb.Error)),
) (*pb.RateLimitList, error) {
	list, err := guard.CallOnLoop(ctx, service.server.Loop, change)
	if err == nil {
		service.server.Logger.Info("rate limit changed", "rows_per_second", rowsPerSecond, "by", guard.GetCaller(ctx).Name)
	}
	return list, err
}
