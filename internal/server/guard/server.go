package guard

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/security"
)

// Options connects a Server to its node.
type Options struct {
	Budgets *Budgets
	// Admit runs before a call's request is received, and Intercept around the handler of a unary call.
	Admit     func(ctx context.Context, method string) *pb.Error
	Intercept grpc.UnaryServerInterceptor
	// CloneRoutes and IsNodeLive run on Loop. Only methods with a GetScope need them.
	Loop        *osenv.Loop
	CloneRoutes func() *routing.Cache
	IsNodeLive  func(identity.NodeID) bool
	// RecordRefusal counts a data request that is refused before it is decoded. Only the type of request is valid.
	RecordRefusal func(request proto.Message, failure *pb.Error)
}

// Server is a gRPC server that accepts only services with guards.
type Server struct {
	grpcServer *grpc.Server
	options    Options
	methods    Methods
}

// NewServer returns a server without services.
func NewServer(options Options, grpcOptions ...grpc.ServerOption) *Server {
	return &Server{grpc.NewServer(append(listGRPCOptions(options.Budgets), grpcOptions...)...), options, Methods{}}
}

func listGRPCOptions(budgets *Budgets) []grpc.ServerOption {
	// Static windows avoid gRPC's bandwidth probes, which cost a round trip for each burst.
	const connectionWindowBytes, maxStreamCount = 16 << 20, 4096
	return []grpc.ServerOption{
		grpc.Creds(routedCredentials{insecure.NewCredentials(), budgets}),
		grpc.ForceServerCodecV2(Codec{}),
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

// Serve accepts connections until the server stops.
func (server *Server) Serve(listener net.Listener) error {
	return server.grpcServer.Serve(listener)
}

// Stop closes every connection.
func (server *Server) Stop() { server.grpcServer.Stop() }

// GracefulStop refuses new calls, and waits for the others.
func (server *Server) GracefulStop() { server.grpcServer.GracefulStop() }

// GetMethods returns the guards of the registered methods. The caller must not change them.
func (server *Server) GetMethods() Methods { return server.methods }

// NewRegistrar returns the registrar for a service, each of whose methods must be in guards.
func (server *Server) NewRegistrar(guards Methods) reflection.GRPCServer {
	return serviceRegistrar{server, guards}
}

type serviceRegistrar struct {
	*Server
	guards Methods
}

// GetServiceInfo implements reflection.GRPCServer.
func (registrar serviceRegistrar) GetServiceInfo() map[string]grpc.ServiceInfo {
	return registrar.grpcServer.GetServiceInfo()
}

// RegisterService implements grpc.ServiceRegistrar. It panics if a method has no guard. Unary methods become
// streams of one message in each direction, which is the same on the wire, and lets the guard send the response.
func (registrar serviceRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	guarded := *service
	guarded.Methods, guarded.Streams = nil, slices.Clone(service.Streams)
	for index, stream := range service.Streams {
		guarded.Streams[index].Handler = registrar.guardHandler(service, stream.StreamName, func(call *guardedCall) error {
			return call.serveStream(implementation, stream.Handler)
		})
	}
	for _, method := range service.Methods {
		handler := registrar.guardHandler(service, method.MethodName, func(call *guardedCall) error {
			return call.serveUnary(implementation, method.Handler, registrar.options.Intercept)
		})
		guarded.Streams = append(guarded.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: handler})
	}
	registrar.grpcServer.RegisterService(&guarded, implementation)
}

func (registrar serviceRegistrar) guardHandler(service *grpc.ServiceDesc, name string, serve func(*guardedCall) error) grpc.StreamHandler {
	server, method := registrar.Server, "/"+service.ServiceName+"/"+name
	guard, isListed := registrar.guards[method]
	if !isListed {
		panic(fmt.Sprintf("the guards of %s have no entry for %s", service.ServiceName, method))
	}
	guard.IsRead = guard.IsRead || pb.IsReadOnlyMethod(method)
	guard.IsDiagnostic = guard.IsDiagnostic || guard.IsRead && guard.Level > security.LevelUser
	server.methods[method] = guard
	return func(_ any, stream grpc.ServerStream) error {
		ctx := stream.Context()
		call := &guardedCall{ServerStream: stream, server: server, connection: GetConnection(ctx), method: method, guard: guard}
		if failure := server.options.Admit(ctx, method); failure != nil {
			call.connection.RecordMessage(0) // Refused calls keep no expired slot.
			return failure
		}
		return serve(call)
	}
}

// routedCredentials tells gRPC about the TLS session that the router has established, and
// meters the connection.
type routedCredentials struct {
	credentials.TransportCredentials
	budgets *Budgets
}

func (routed routedCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	var state *tls.ConnectionState
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		state = new(secured.ConnectionState())
	}
	caller := NewCaller(state)
	release, refusal := routed.budgets.AdmitConnection(caller, grpcConnectionBytes)
	if refusal != nil {
		return nil, nil, refusal
	}
	metered := newMeteredConnection(connection, routed.budgets.Inbound, &routed.budgets.Responses)
	metered.user = caller.Name
	context.AfterFunc(metered.lifetime, release)
	if state != nil {
		return metered, credentials.TLSInfo{State: *state}, nil
	}
	return routed.TransportCredentials.ServerHandshake(metered)
}
