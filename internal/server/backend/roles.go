package backend

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// EnforceRoles sets Authorizer to one that uses the node's gate.
func (backend *Backend) EnforceRoles() {
	backend.Authorizer = roleAuthorizer{backend.Node.Access, backend}
}

type roleAuthorizer struct {
	gate    *access.Gate
	backend *Backend
}

func (authorizer roleAuthorizer) AuthorizeMethod(caller guard.Caller, method string) *pb.Error {
	required := authorizer.backend.GetGuard(method).Level
	if required == security.LevelAuthenticated {
		return nil
	}
	policy, failure := authorizer.gate.GetPolicy(caller.Name)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeLevel(caller.Name, required, method)
}

func (authorizer roleAuthorizer) AuthorizeRequest(caller guard.Caller, request *pb.Request) *pb.Error {
	policy, failure := authorizer.gate.GetPolicy(caller.Name)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeRequest(caller.Name, request)
}

func (authorizer roleAuthorizer) AuthorizeHold(caller guard.Caller, span keyspan.Span) *pb.Error {
	policy, failure := authorizer.gate.GetPolicy(caller.Name)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeHold(caller.Name, span)
}

func (authorizer roleAuthorizer) AuthorizeSeal(caller guard.Caller, span keyspan.Span) *pb.Error {
	policy, failure := authorizer.gate.GetPolicy(caller.Name)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeSeal(caller.Name, span)
}

// AdmitMethod implements Authorizer.
func (authorizer roleAuthorizer) AdmitMethod(ctx context.Context, caller guard.Caller, method string) *pb.Error {
	registered := authorizer.backend.GetGuard(method)
	if registered.IgnoresRoles {
		return authorizer.backend.AdmitStartupCall(ctx, method, registered.Level)
	}
	gate, failure := authorizer.gate, authorizer.AuthorizeMethod(caller, method)
	_, isGRPC := authorizer.backend.GRPCServer.GetMethods()[method]
	isData := isGRPC && registered.MaxUserCallCount == guard.AdmittedPerRequest // The gate confirms the roles for each request.
	if access.IsUnrestricted(caller.Name) || registered.Level == security.LevelAuthenticated ||
		failure.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || isData && failure == nil {
		return failure
	}
	unconfirmed, err := guard.CallOnLoop(ctx, authorizer.backend.Loop, func(done func(*pb.Error, *pb.Error)) {
		if failure != nil || registered.IsDiagnostic {
			gate.RefreshRoles(func(refreshFailure *pb.Error) {
				if refreshFailure != nil {
					done(failure, nil)
				} else {
					done(nil, nil)
				}
			})
		} else {
			gate.ConfirmRoles(func(unconfirmed *pb.Error) { done(unconfirmed, nil) })
		}
	})
	switch {
	case err != nil:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "confirm the roles for %s: %v", method, err)
	case unconfirmed != nil:
		return unconfirmed
	}
	return authorizer.AuthorizeMethod(caller, method)
}

// AdmitMethod is Authorizer.AdmitMethod, and returns nil without an Authorizer.
func (backend *Backend) AdmitMethod(ctx context.Context, caller guard.Caller, method string) *pb.Error {
	if backend.Authorizer == nil {
		return nil
	}
	return backend.Authorizer.AdmitMethod(ctx, caller, method)
}
