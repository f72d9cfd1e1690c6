package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

func (server *Server) listGRPCOptions() []grpc.ServerOption {
	// Static windows avoid gRPC's bandwidth probes, which cost a round trip for each burst.
	const connectionWindowBytes, maxStreamCount = 16 << 20, 4096
	return []grpc.ServerOption{
		grpc.Creds(server.newRoutedCredentials()),
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(bufferpool.Shared),
		grpc.MaxRecvMsgSize(pb.MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxStreamCount),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(256 << 10),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
}

// newStartupServer serves Formation, and refuses everything else, until the node runs.
func (server *Server) newStartupServer() *guardedRegistrar {
	refuse := grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return status.Error(codes.Unavailable, server.describeStartup()) })
	intercept := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		return handleWithValidText(ctx, request, info.FullMethod, handle)
	}
	grpcServer := &guardedRegistrar{grpc.NewServer(append(server.listGRPCOptions(), refuse)...), server, server.admitStartupCall, intercept}
	pb.RegisterFormationServer(grpcServer, &formationService{server: server})
	recoverypb.RegisterRecoveryServer(grpcServer, &server.recovery)
	return grpcServer
}

func (server *Server) newGRPCServer() *guardedRegistrar {
	// Workers keep their stacks, which a new goroutine for each unary call would have to grow.
	const workerCount = 256
	options := append(server.listGRPCOptions(), grpc.NumStreamWorkers(workerCount))
	grpcServer := &guardedRegistrar{grpc.NewServer(options...), server, server.admitCall, server.interceptUnary}
	pb.RegisterFormationServer(grpcServer, &formationService{server: server, hasNode: true})
	recoverypb.RegisterRecoveryServer(grpcServer, &server.recovery)
	reflection.Register(grpcServer)
	return grpcServer
}

// registerServices runs after the node has recovered, and before its loop and gRPC server start.
func (server *Server) registerServices() {
	pb.RegisterKeyValueServer(server.grpcServer, &keyValueService{server: server})
	pb.RegisterAdminServer(server.grpcServer, &adminService{server: server})
	pb.RegisterFleetServer(server.grpcServer, &fleetService{server: server, directory: server.node.Directory})
	purges := &purgeService{server: server, catalog: server.newPurgeCatalog()}
	pb.RegisterPurgesServer(server.grpcServer, purges)
	pb.RegisterLoadsServer(server.grpcServer, &loadService{server: server, purges: purges})
	pb.RegisterRolesServer(server.grpcServer, &roleService{server: server})
	grpc_health_v1.RegisterHealthServer(server.grpcServer, &healthService{server: server})
}
