package backend

import (
	"context"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// Authorizer decides what a caller may do. It is called on any goroutine.
type Authorizer interface {
	// AuthorizeMethod checks a full gRPC method name, or the pattern of an HTTP handler.
	AuthorizeMethod(caller guard.Caller, method string) *pb.Error
	// AdmitMethod is AuthorizeMethod at the start of a call. It blocks while the node updates its roles.
	AdmitMethod(ctx context.Context, caller guard.Caller, method string) *pb.Error
	// AuthorizeRequest checks a valid request without serving it.
	AuthorizeRequest(caller guard.Caller, request *pb.Request) *pb.Error
	// AuthorizeHold checks the creation or release of a hold.
	AuthorizeHold(caller guard.Caller, span keyspan.Span) *pb.Error
	// AuthorizeSeal checks the seal permission.
	AuthorizeSeal(caller guard.Caller, span keyspan.Span) *pb.Error
}

// AuthorizeMethod is Authorizer.AuthorizeMethod, and returns nil without an Authorizer.
func (backend *Backend) AuthorizeMethod(caller guard.Caller, method string) *pb.Error {
	if backend.Authorizer == nil {
		return nil
	}
	return backend.Authorizer.AuthorizeMethod(caller, method)
}

// interceptUnary validates the text of an authorized request, and fences it if it is a change.
func (backend *Backend) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	registered := backend.GetGuard(info.FullMethod)
	// The caller may have lost its role while the call waited. The gate checks a data request again.
	if registered.MaxUserCallCount != guard.AdmittedPerRequest {
		if failure := backend.AuthorizeMethod(guard.GetCaller(ctx), info.FullMethod); failure != nil {
			return nil, failure
		}
	}
	return guard.HandleWithValidText(ctx, request, registered, func(ctx context.Context, request any) (any, error) {
		return backend.interceptChange(ctx, request, info, handle)
	})
}

// AdmitStartupCall guards the formation service before the roles are loaded.
func (backend *Backend) AdmitStartupCall(ctx context.Context, method string, level security.Level) *pb.Error {
	if backend.Credentials == nil {
		return nil
	}
	return security.NewPolicy(nil).AuthorizeLevel(guard.GetCaller(ctx).Name, level, method)
}

// admitCall refuses a gRPC call that is meant for another node, or that its caller may not make.
func (backend *Backend) admitCall(ctx context.Context, method string) *pb.Error {
	if failure := recipient.CheckCall(ctx, backend.GetIdentity()); failure != nil {
		return failure
	}
	return backend.AdmitMethod(ctx, guard.GetCaller(ctx), method)
}
