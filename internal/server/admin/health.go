package admin

import (
	"context"
	"errors"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

var healthMethods = guard.Methods{
	grpc_health_v1.Health_Check_FullMethodName: {
		Level: security.LevelAuthenticated, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
		IsRead: true,
	},
	grpc_health_v1.Health_List_FullMethodName: {
		Level: security.LevelAuthenticated, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
		IsRead: true,
	},
	grpc_health_v1.Health_Watch_FullMethodName: {
		Level: security.LevelAuthenticated, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.UnqueuedCallCount,
		IsRead: true,
	},
}

// healthService reports readiness through gRPC's standard health check, for every service name.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	poller healthPoller
}

func (service *healthService) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	return &grpc_health_v1.HealthCheckResponse{Status: service.poller.getStatus(ctx)}, nil
}

func (service *healthService) Watch(_ *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	return service.poller.serveWatch(stream)
}

func (server *Server) getServingStatus(ctx context.Context) grpc_health_v1.HealthCheckResponse_ServingStatus {
	if server.CheckReadiness(ctx) != nil {
		return grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return grpc_health_v1.HealthCheckResponse_SERVING
}

// CheckLiveness fails only if a restart could help: the loop has started and does not run callbacks.
func (server *Server) CheckLiveness(ctx context.Context) error {
	if !server.IsStarted() {
		return nil
	}
	_, err := backend.ReadOnLoop(ctx, server.Loop, func() struct{} { return struct{}{} })
	return err
}

// CheckReadiness returns the reason why the node should get no client traffic, or nil.
func (server *Server) CheckReadiness(ctx context.Context) error {
	if !server.IsStarted() {
		return errors.New(server.DescribeStartup())
	}
	if server.IsStopping.Load() {
		return errors.New("the node is shutting down")
	}
	if reason, err := backend.ReadOnLoop(ctx, server.Loop, server.Node.Directory.CheckReadiness); reason != nil || err != nil {
		return errors.Join(reason, err)
	}
	status, err := backend.ReadOnLoop(ctx, server.Loop, server.DescribeReplicas)
	if err == nil && !status.IsReady {
		return errors.New("the node has not caught up with its peers; 'tidemark status' has the details")
	}
	return err
}
