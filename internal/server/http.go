package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/console"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/server/portmux"
)

func (server *Server) newHTTPServer() *http.Server {
	pages := http.NewServeMux()
	pages.Handle("GET /metrics", server.Metrics.NewHandler())
	console.RegisterPages(pages, server.admin)
	pages.HandleFunc("/debug/pprof/", pprof.Index)
	pages.HandleFunc("/debug/pprof/profile", pprof.Profile)
	pages.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	pages.HandleFunc("/debug/pprof/trace", pprof.Trace)

	root := http.NewServeMux()
	root.Handle("GET /livez", newHealthHandler(server.admin.CheckLiveness))
	root.Handle("GET /readyz", newHealthHandler(server.admin.CheckReadiness))
	root.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		// The pattern names the handler that will run, however the path is escaped.
		_, pattern := pages.Handler(request)
		if !server.IsStarted() {
			http.Error(writer, server.DescribeStartup(), http.StatusServiceUnavailable)
			return
		}
		failure := server.AdmitMethod(request.Context(), guard.NewCaller(request.TLS), pattern)
		switch {
		case failure == nil:
			pages.ServeHTTP(writer, request)
		case failure.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE:
			http.Error(writer, failure.Message, http.StatusServiceUnavailable)
		default:
			http.Error(writer, failure.Message, http.StatusForbidden)
		}
	})
	return &http.Server{Handler: root, ReadHeaderTimeout: portmux.HandshakeTimeout, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(server.Logger.Handler(), slog.LevelDebug)}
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
