package server

import (
	"context"
	"fmt"
	"net"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/security"
)

// certificateReloadInterval is the time between two reads of the certificate files.
const certificateReloadInterval = 2 * time.Second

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

// enforceRoles makes a server with TLS pass every request through the node's gate.
func (server *Server) enforceRoles() {
	if server.config.Credentials == nil {
		return
	}
	gate, serve := server.node.Access, server.serve
	server.authorizer = roleAuthorizer{gate, server}
	server.serve = func(request *pb.Request, respond func(*pb.Response)) { gate.ServeClient(request, respond, serve) }
}

type roleAuthorizer struct {
	gate   *access.Gate
	server *Server
}

func (authorizer roleAuthorizer) AuthorizeMethod(caller Caller, method string) *pb.Error {
	required := getRequiredLevel(method)
	if required == security.LevelAuthenticated {
		return nil
	}
	policy, failure := authorizer.gate.GetPolicy(caller.Name)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeLevel(caller.Name, required, method)
}

func (authorizer roleAuthorizer) AuthorizeRequest(caller Caller, request *pb.Request) *pb.Error {
	policy, failure := authorizer.gate.GetPolicy(caller.Name)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeRequest(caller.Name, request)
}

func (authorizer roleAuthorizer) AuthorizeHold(caller Caller, span keyspan.Span) *pb.Error {
	policy, failure := authorizer.gate.GetPolicy(caller.Name)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeHold(caller.Name, span)
}

func (authorizer roleAuthorizer) AuthorizeSeal(caller Caller, span keyspan.Span) *pb.Error {
	policy, failure := authorizer.gate.GetPolicy(caller.Name)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeSeal(caller.Name, span)
}

type roleService struct {
	pb.UnimplementedRolesServer
	server *Server
}

func (service *roleService) ListRoles(ctx context.Context, _ *pb.ListRolesRequest) (*pb.RoleList, error) {
	return callOnLoop(ctx, service.server, service.server.node.Access.ListRoles)
}

func (service *roleService) WaitForRoles(ctx context.Context, _ *pb.WaitForRolesRequest) (*pb.RoleList, error) {
	list, err := service.ListRoles(ctx, nil)
	if err != nil {
		return nil, err
	}
	if list.IsUnconfirmed {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the directory shard does not answer, so the current roles are unknown")
	}
	return callOnLoop(ctx, service.server, func(done func(*pb.RoleList, *pb.Error)) {
		service.server.node.Access.WaitForRoles(func(failure *pb.Error) { done(list, failure) })
	})
}

func (service *roleService) ChangeRole(ctx context.Context, change *pb.ChangeRoleRequest) (*pb.RoleList, error) {
	server, gate := service.server, service.server.node.Access
	list, err := callOnLoop(ctx, server, func(done func(*pb.RoleList, *pb.Error)) {
		gate.StoreChange(getCaller(ctx).Name, change, func(list *pb.RoleList, failure *pb.Error) {
			if failure == nil {
				server.logger.Info("role changed", "role", change.Role.Name, "action", change.Action, "by", getCaller(ctx).Name)
			}
			done(list, failure)
		})
	})
	// A role may be missing because of an earlier deletion that some node does not enforce yet.
	isRefusedDeletion := change.Action == pb.ChangeRoleRequest_ACTION_DELETE && pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if isRefusedDeletion && server.authorizer != nil {
		if _, waitErr := service.WaitForRoles(ctx, &pb.WaitForRolesRequest{}); waitErr != nil {
			return nil, waitErr
		}
	}
	// Old roles can only deny what an addition permits, so no shard logs it.
	if err != nil || server.authorizer == nil || change.Action == pb.ChangeRoleRequest_ACTION_ADD {
		return list, err
	}
	return callOnLoop(ctx, server, func(done func(*pb.RoleList, *pb.Error)) {
		gate.WaitForRoles(func(failure *pb.Error) {
			if failure != nil {
				failure = pb.NewError(failure.Code, "the change is stored, but may not apply everywhere yet: %s; "+
					"repeat 'tidemark role wait' until it succeeds", failure.Message)
			}
			done(list, failure)
		})
	})
}
