package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
)

var roleMethods = guard.Methods{
	pb.Roles_ListRoles_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Roles_WaitForRoles_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Roles_ChangeRole_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
}

type roleService struct {
	pb.UnimplementedRolesServer
	server *Server
}

func (service *roleService) ListRoles(ctx context.Context, _ *pb.ListRolesRequest) (*pb.RoleList, error) {
	return guard.CallOnLoop(ctx, service.server.Loop, service.server.Node.Access.ListRoles)
}

func (service *roleService) WaitForRoles(ctx context.Context, _ *pb.WaitForRolesRequest) (*pb.RoleList, error) {
	list, err := service.ListRoles(ctx, nil)
	if err != nil {
		return nil, err
	}
	if list.IsUnconfirmed {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the directory shard does not answer, so the current roles are unknown")
	}
	return guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.RoleList, *pb.Error)) {
		service.server.Node.Access.WaitForRoles(func(failure *pb.Error) { done(list, failure) })
	})
}

func (service *roleService) ChangeRole(ctx context.Context, change *pb.ChangeRoleRequest) (*pb.RoleList, error) {
	server, gate := service.server, service.server.Node.Access
	list, err := guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.RoleList, *pb.Error)) {
		gate.StoreChange(guard.GetCaller(ctx).Name, change, func(list *pb.RoleList, failure *pb.Error) {
			if failure == nil {
				server.Logger.Info("role changed", "role", change.Role.Name, "action", change.Action, "by", guard.GetCaller(ctx).Name)
			}
			done(list, failure)
		})
	})
	// A role may be missing because of an earlier deletion that some node does not enforce yet.
	isRefusedDeletion := change.Action == pb.ChangeRoleRequest_ACTION_DELETE && pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if isRefusedDeletion && server.Authorizer != nil {
		if _, waitErr := service.WaitForRoles(ctx, &pb.WaitForRolesRequest{}); waitErr != nil {
			return nil, waitErr
		}
	}
	// Old roles can only deny what an addition permits, so no shard logs it.
	if err != nil || server.Authorizer == nil || change.Action == pb.ChangeRoleRequest_ACTION_ADD {
		return list, err
	}
	return guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.RoleList, *pb.Error)) {
		gate.WaitForRoles(func(failure *pb.Error) {
			if failure != nil {
				failure = pb.NewError(failure.Code, "the change is stored, but may not apply everywhere yet: %s; "+
					"repeat 'tidemark role wait' until it succeeds", failure.Message)
			}
			done(list, failure)
		})
	})
}
