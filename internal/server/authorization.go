package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/security"
)

// Caller identifies a client. It is zero on a plaintext connection.
type Caller struct {
	// Name is the certificate's common name.
	Name        string
	Certificate *x509.Certificate
}

// Authorizer decides what a caller may do. It is called on any goroutine.
type Authorizer interface {
	// AuthorizeMethod checks a full gRPC method name, or the pattern of an HTTP handler.
	AuthorizeMethod(caller Caller, method string) *pb.Error
	// AdmitMethod is AuthorizeMethod at the start of a call. It blocks while the node updates its roles.
	AdmitMethod(ctx context.Context, caller Caller, method string) *pb.Error
	// AuthorizeRequest checks a valid request without serving it.
	AuthorizeRequest(caller Caller, request *pb.Request) *pb.Error
	// AuthorizeHold checks the creation or release of a hold.
	AuthorizeHold(caller Caller, span keyspan.Span) *pb.Error
	// AuthorizeSeal checks the seal permission.
	AuthorizeSeal(caller Caller, span keyspan.Span) *pb.Error
}

func newCaller(state *tls.ConnectionState) Caller {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Caller{}
	}
	certificate := state.PeerCertificates[0]
	return Caller{Name: certificate.Subject.CommonName, Certificate: certificate}
}

// getCaller returns the caller of a gRPC method.
func getCaller(ctx context.Context) Caller {
	if remote, found := peer.FromContext(ctx); found {
		if info, isTLS := remote.AuthInfo.(credentials.TLSInfo); isTLS {
			return newCaller(&info.State)
		}
	}
	return Caller{}
}

func (server *Server) authorizeMethod(caller Caller, method string) *pb.Error {
	if server.authorizer == nil {
		return nil
	}
	return server.authorizer.AuthorizeMethod(caller, method)
}

// interceptUnary validates the text of an authorized request, and fences it if it is a change.
func (server *Server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	// The caller may have lost its role while the call waited. The gate checks a data request again.
	if methodGuards[info.FullMethod].maxUserCallCount != admittedPerRequest {
		if failure := server.authorizeMethod(getCaller(ctx), info.FullMethod); failure != nil {
			return nil, failure
		}
	}
	return handleWithValidText(ctx, request, info.FullMethod, func(ctx context.Context, request any) (any, error) {
		return server.interceptChange(ctx, request, info, handle)
	})
}

// admitStartupCall guards the formation service before the roles are loaded.
func (server *Server) admitStartupCall(ctx context.Context, method string) *pb.Error {
	if server.config.Credentials == nil {
		return nil
	}
	return security.NewPolicy(nil).AuthorizeLevel(getCaller(ctx).Name, getRequiredLevel(method), method)
}

func (server *Server) getRecipient() recipient.Identity {
	stored := server.identity.Load()
	return recipient.Identity{ClusterID: stored.ClusterID, NodeID: stored.NodeID}
}

// admitCall refuses a gRPC call that is meant for another node, or that its caller may not make.
func (server *Server) admitCall(ctx context.Context, method string) *pb.Error {
	if failure := recipient.CheckCall(ctx, server.getRecipient()); failure != nil {
		return failure
	}
	return server.admitMethod(ctx, getCaller(ctx), method)
}
