package backend

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/server/metrics"
)

var reflectionMethods = guard.Methods{
	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName: {
		Level: security.LevelAuthenticated, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
		IsRead: true,
	},
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: {
		Level: security.LevelAuthenticated, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
		IsRead: true,
	},
}

// NewStartupServer returns a server for the time until the node runs. It refuses every service that is not registered.
func (backend *Backend) NewStartupServer() (startupServer *guard.Server) {
	refuse := func(any, grpc.ServerStream) error { return status.Error(codes.Unavailable, backend.DescribeStartup()) }
	return guard.NewServer(guard.Options{
		Budgets: backend.Budgets,
		Admit: func(ctx context.Context, method string) *pb.Error {
			return backend.AdmitStartupCall(ctx, method, startupServer.GetMethods()[method].Level)
		},
		Intercept: func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			return guard.HandleWithValidText(ctx, request, startupServer.GetMethods()[info.FullMethod], handle)
		},
	}, grpc.UnknownServiceHandler(refuse))
}

// CreateGRPCServer sets GRPCServer to a server that has only the reflection service. Loop must be set.
func (backend *Backend) CreateGRPCServer() {
	// Workers keep their stacks, which a new goroutine for each unary call would have to grow.
	const workerCount = 256
	backend.GRPCServer = guard.NewServer(guard.Options{
		Budgets: backend.Budgets, Admit: backend.admitCall, Intercept: backend.interceptUnary, Loop: backend.Loop,
		CloneRoutes: func() *routing.Cache { return backend.Node.Routes.Clone() },
		IsNodeLive:  func(node identity.NodeID) bool { return backend.Node.Liveness.IsLive(node) },
		RecordRefusal: func(request proto.Message, failure *pb.Error) {
			backend.Metrics.RecordRequest(metrics.GetUnaryOperation(request), failure, 0)
		},
	}, grpc.NumStreamWorkers(workerCount))
	reflection.Register(backend.GRPCServer.NewRegistrar(reflectionMethods))
}

// monitorPages lists the HTTP patterns that need only security.LevelMonitor. The pattern "/" serves the console's files.
var monitorPages = []string{"/", "GET /metrics", "GET /console/state", "GET /console/purges"}

// GetGuard returns the guards of a gRPC method or HTTP pattern. Any that is not listed needs security.LevelAdmin.
func (backend *Backend) GetGuard(method string) guard.Method {
	if registered, isGRPC := backend.GRPCServer.GetMethods()[method]; isGRPC {
		return registered
	}
	if slices.Contains(monitorPages, method) {
		return guard.Method{Level: security.LevelMonitor, IsDiagnostic: true}
	}
	return guard.Method{Level: security.LevelAdmin, IsDiagnostic: true}
}
