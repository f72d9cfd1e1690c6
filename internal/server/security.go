package server

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// certificateReloadInterval is the time between two reads of the certificate files.
const certificateReloadInterval = 2 * time.Second

// requiredLevels maps the prefix of a gRPC method or HTTP path to the level that may use it.
// No prefix begins another, and whatever is not listed needs security.LevelAdmin.
var requiredLevels = map[string]security.Level{
	"/grpc.health.v1.Health/":             security.LevelAuthenticated,
	"/grpc.reflection.":                   security.LevelAuthenticated,
	"/tidemark.v1.KeyValue/":              security.LevelUser,
	"/tidemark.v1.Admin/GetNodeStatus":    security.LevelMonitor,
	"/tidemark.v1.Admin/GetClusterStatus": security.LevelMonitor,
	"/tidemark.v1.Fleet/List":             security.LevelMonitor,
	"/tidemark.v1.Purges/GetPurge":        security.LevelUser,
	"/tidemark.v1.Purges/ListPurges":      security.LevelUser,
	"/tidemark.v1.Purges/CheckPurge":      security.LevelUser,
	"/tidemark.v1.Purges/GetSettings":     security.LevelMonitor,
	"/metrics":                            security.LevelMonitor,
	"/console":                            security.LevelMonitor,
	"/tidemark.v1.Formation/":             security.LevelNode,
}

func getRequiredLevel(method string) security.Level {
	if method == "/" {
		return security.LevelMonitor
	}
	for prefix, level := range requiredLevels {
		if strings.HasPrefix(method, prefix) {
			return level
		}
	}
	return security.LevelAdmin
}

// openListener refuses to serve other machines without TLS, unless the operator asks for it.
func (config *Config) openListener() (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.ListenAddress)
	if err != nil {
		return nil, err
	}
	if config.Credentials == nil && !address.IP.IsLoopback() {
		if !config.IsInsecure {
			return nil, fmt.Errorf("%s is not a loopback address; pass --certs-dir for TLS, "+
				"or --insecure to let anyone who can connect read and delete all data", config.ListenAddress)
		}
		config.Logger.Warn("running without TLS: anyone who can connect may read and delete all data", "address", config.ListenAddress)
	}
	return net.Listen("tcp", address.String())
}

func init() {
	registerService(func(server *Server) {
		service := &roleService{server: server}
		server.node.Directory.WatchSetting(security.RolesSetting, service.loadPolicy)
		pb.RegisterRolesServer(server.grpcServer, service)
		if server.config.Credentials != nil {
			server.authorizer = service
		}
	})
}

// roleService changes the replicated roles, and enforces the node's copy of them.
type roleService struct {
	pb.UnimplementedRolesServer
	server *Server
	policy atomic.Pointer[security.Policy]
}

func decodeRoles(encoded []byte) (*pb.RoleList, *pb.Error) {
	list := &pb.RoleList{}
	if err := list.UnmarshalVT(encoded); err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNSPECIFIED, "decode the stored roles: %v", err)
	}
	return list, nil
}

func (service *roleService) loadPolicy(encoded []byte) {
	list, failure := decodeRoles(encoded)
	if failure != nil {
		service.server.logger.Error("only the user admin has permissions", "error", failure)
	}
	service.policy.Store(security.NewPolicy(list))
}

func (service *roleService) AuthorizeMethod(caller Caller, method string) *pb.Error {
	return service.policy.Load().AuthorizeLevel(caller.Name, getRequiredLevel(method), method)
}

func (service *roleService) AuthorizeRequest(caller Caller, request *pb.Request) *pb.Error {
	return service.policy.Load().AuthorizeRequest(caller.Name, request)
}

func (service *roleService) ListRoles(ctx context.Context, _ *pb.ListRolesRequest) (*pb.RoleList, error) {
	return callOnLoop(ctx, service.server, func(done func(*pb.RoleList, *pb.Error)) {
		done(decodeRoles(service.server.node.Directory.GetSetting(security.RolesSetting)))
	})
}

func (service *roleService) ChangeRole(ctx context.Context, change *pb.ChangeRoleRequest) (*pb.RoleList, error) {
	var result *pb.RoleList
	update := func(old []byte) ([]byte, *pb.Error) {
		list, failure := decodeRoles(old)
		if failure != nil {
			return nil, failure
		}
		// A repeated deletion may find the role missing because its first attempt succeeded.
		if err := security.ApplyChange(list, change); err != nil && (result == nil || change.Action != pb.ChangeRoleRequest_ACTION_DELETE) {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
		}
		result = list
		encoded, _ := list.MarshalVT() // Encoding into an exactly sized buffer cannot fail.
		return encoded, nil
	}
	return callOnLoop(ctx, service.server, func(done func(*pb.RoleList, *pb.Error)) {
		service.server.node.Directory.UpdateSetting(security.RolesSetting, update, func(failure *pb.Error) {
			if failure == nil {
				service.server.logger.Info("role changed", "role", change.Role.Name, "action", change.Action, "by", getCaller(ctx).Name)
			}
			done(result, failure)
		})
	})
}
