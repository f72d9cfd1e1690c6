package server

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/security"
)

// isDiagnostic reports whether a gRPC method or HTTP pattern must work without any quorum. None returns a value or changes anything.
func isDiagnostic(method string) bool {
	guard, isGRPC := methodGuards[method]
	return !isGRPC || guard.isRead && guard.level > security.LevelUser || method == pb.KeyValue_GetRoutes_FullMethodName
}

// AdmitMethod implements Authorizer.
func (authorizer roleAuthorizer) AdmitMethod(ctx context.Context, caller Caller, method string) *pb.Error {
	// The roles can be unavailable, and that error would make "tidemark recover" count the node as missing.
	if method == recoverypb.Recovery_Step_FullMethodName {
		return authorizer.server.admitStartupCall(ctx, method)
	}
	gate, failure := authorizer.gate, authorizer.AuthorizeMethod(caller, method)
	guard, isGRPC := methodGuards[method]
	isData := isGRPC && guard.maxUserCallCount == admittedPerRequest // The gate confirms the roles for each request.
	if access.IsUnrestricted(caller.Name) || getRequiredLevel(method) == security.LevelAuthenticated ||
		failure.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || isData && failure == nil {
		return failure
	}
	unconfirmed, err := callOnLoop(ctx, authorizer.server, func(done func(*pb.Error, *pb.Error)) {
		if failure != nil || isDiagnostic(method) {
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

func (server *Server) admitMethod(ctx context.Context, caller Caller, method string) *pb.Error {
	if server.authorizer == nil {
		return nil
	}
	return server.authorizer.AdmitMethod(ctx, caller, method)
}
