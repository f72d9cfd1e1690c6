// Package admin implements the Admin, Fleet, Purges, Loads, Undos, Retention, Roles, RateLimits and Health services.
// Each service's file declares its guards.
package admin

import (
	"sync/atomic"

	"google.golang.org/grpc/health/grpc_health_v1"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/backend"
)

// Server reports the state of the node, its cluster and its purges. Its own methods authorize no caller.
type Server struct {
	*backend.Backend
	// givenUpPurges is nil until WatchGivenUpPurges has listed them.
	givenUpPurges atomic.Pointer[[]*pb.Purge]
}

// RegisterServices runs after the node has recovered, and before its loop and gRPC server start.
func (server *Server) RegisterServices() {
	newRegistrar := server.GRPCServer.NewRegistrar
	pb.RegisterAdminServer(newRegistrar(adminMethods), &adminService{server: server})
	pb.RegisterFleetServer(newRegistrar(fleetMethods), &fleetService{server: server, directory: server.Node.Directory})
	purges := &purgeService{server: server, catalog: server.NewPurgeCatalog()}
	pb.RegisterPurgesServer(newRegistrar(purgeMethods), purges)
	pb.RegisterLoadsServer(newRegistrar(loadMethods), &loadService{server: server, purges: purges})
	pb.RegisterUndosServer(newRegistrar(undoMethods), &undoService{server: server})
	pb.RegisterRetentionServer(newRegistrar(retentionMethods), &retentionService{server: server, purges: purges})
	pb.RegisterFeedServer(newRegistrar(feedMethods), &feedService{server: server})
	pb.RegisterBackupsServer(newRegistrar(backupMethods), &backupService{server: server})
	pb.RegisterDiagnosisServer(newRegistrar(diagnosisMethods), &diagnosisService{server: server})
	pb.RegisterRolesServer(newRegistrar(roleMethods), &roleService{server: server})
	pb.RegisterRateLimitsServer(newRegistrar(rateLimitMethods), &rateLimitService{server: server})
	grpc_health_v1.RegisterHealthServer(newRegistrar(healthMethods), &healthService{poller: healthPoller{getStatus: server.getServingStatus}})
}
