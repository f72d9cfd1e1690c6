package server

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
)

func (server *Server) newGRPCServer() *grpc.Server {
	// Static windows avoid gRPC's bandwidth probes, which cost a round trip for each burst.
	const connectionWindowBytes, maxStreamCount = 16 << 20, 4096
	// Workers keep their stacks, which a new goroutine for each unary call would have to grow.
	const workerCount = 256
	grpcServer := grpc.NewServer(
		grpc.Creds(server.newRoutedCredentials()),
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(bufferpool.Shared),
		grpc.MaxRecvMsgSize(pb.MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxStreamCount),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.NumStreamWorkers(workerCount),
		grpc.WriteBufferSize(256<<10),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.ChainUnaryInterceptor(server.interceptUnary, server.interceptChange),
		grpc.StreamInterceptor(server.interceptStream),
	)
	pb.RegisterFormationServer(grpcServer, &formationService{server: server, hasNode: true})
	reflection.Register(grpcServer)
	return grpcServer
}

// registerServices runs after the node has recovered, and before its loop and gRPC server start.
func (server *Server) registerServices() {
	server.grpcServer.RegisterService(newMeteredService(), &keyValueService{server: server})
	pb.RegisterAdminServer(server.grpcServer, &adminService{server: server})
	pb.RegisterFleetServer(server.grpcServer, &fleetService{server: server, directory: server.node.Directory})
	pb.RegisterPurgesServer(server.grpcServer, &purgeService{server: server, catalog: server.newPurgeCatalog()})
	pb.RegisterRolesServer(server.grpcServer, &roleService{server: server})
	grpc_health_v1.RegisterHealthServer(server.grpcServer, &healthService{server: server})
}
