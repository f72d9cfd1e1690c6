package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// healthTimeout is how long the loop may take to answer a health check.
const healthTimeout = 5 * time.Second

func (server *Server) newHTTPServer() *http.Server {
	pages := http.NewServeMux()
	pages.Handle("GET /metrics", server.metrics.newHandler())
	registerConsole(pages, server)
	pages.HandleFunc("/debug/pprof/", pprof.Index)
	pages.HandleFunc("/debug/pprof/profile", pprof.Profile)
	pages.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	pages.HandleFunc("/debug/pprof/trace", pprof.Trace)

	root := http.NewServeMux()
	root.Handle("GET /livez", newHealthHandler(server.checkLiveness))
	root.Handle("GET /readyz", newHealthHandler(server.checkReadiness))
	root.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		// The pattern names the handler that will run, however the path is escaped.
		_, pattern := pages.Handler(request)
		if !server.isStarted() {
			http.Error(writer, server.describeStartup(), http.StatusServiceUnavailable)
			return
		}
		failure := server.admitMethod(request.Context(), newCaller(request.TLS), pattern)
		switch {
		case failure == nil:
			pages.ServeHTTP(writer, request)
		case failure.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE:
			http.Error(writer, failure.Message, http.StatusServiceUnavailable)
		default:
			http.Error(writer, failure.Message, http.StatusForbidden)
		}
	})
	return &http.Server{Handler: root, ReadHeaderTimeout: handshakeTimeout, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(server.logger.Handler(), slog.LevelDebug)}
}

func newHealthHandler(check func(context.Context) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

// checkLiveness fails only if a restart could help: the loop has started and does not run callbacks.
func (server *Server) checkLiveness(ctx context.Context) error {
	if !server.isStarted() {
		return nil
	}
	_, err := readOnLoop(ctx, server, func() struct{} { return struct{}{} })
	return err
}

func (server *Server) checkReadiness(ctx context.Context) error {
	if !server.isStarted() {
		return errors.New(server.describeStartup())
	}
	if server.isStopping.Load() {
		return errors.New("the node is shutting down")
	}
	if reason, err := readOnLoop(ctx, server, server.node.Directory.CheckReadiness); reason != nil || err != nil {
		return errors.Join(reason, err)
	}
	status, err := readOnLoop(ctx, server, server.describeReplicas)
	if err == nil && !status.IsReady {
		return errors.New("the node has not caught up with its peers; 'tidemark status' has the details")
	}
	return err
}

// readOnLoop returns the result of read, which runs on the loop, within healthTimeout.
func readOnLoop[T any](ctx context.Context, server *Server, read func() T) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	value, err := callOnLoop(ctx, server, func(done func(T, *pb.Error)) { done(read(), nil) })
	if err != nil {
		err = fmt.Errorf("the event loop does not respond: %w", err)
	}
	return value, err
}

// healthService reports readiness through gRPC's standard health check, for every service name.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	server *Server
}

func (service *healthService) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	response := &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}
	if service.server.checkReadiness(ctx) != nil {
		response.Status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return response, nil
}
