package server

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// levelRecorder denies every call, and records the level that it needed.
type levelRecorder struct {
	Authorizer
	level security.Level
}

func (recorder *levelRecorder) AdmitMethod(_ context.Context, _ Caller, method string) *pb.Error {
	recorder.level = getRequiredLevel(method)
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "denied")
}

func TestPageNeedsTheLevelOfItsHandler(t *testing.T) {
	server, _ := startGRPCServer(t, 1<<20, nil)
	recorder := &levelRecorder{}
	server.authorizer, server.logger = recorder, slog.New(slog.DiscardHandler)
	handler := server.newHTTPServer().Handler
	for path, expected := range map[string]security.Level{
		"/": security.LevelMonitor, "/index.html": security.LevelMonitor, "/console.js": security.LevelMonitor,
		"/console/state": security.LevelMonitor, "/console/purges": security.LevelMonitor, "/metrics": security.LevelMonitor,
		"/grpc.reflection./%2e%2e/console.js": security.LevelMonitor, "/grpc.health.v1.Health/Check": security.LevelMonitor,
		"/debug/pprof/heap": security.LevelAdmin, "/%64ebug/pprof/trace": security.LevelAdmin,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		assert.Equal(t, http.StatusForbidden, response.Code, path)
		assert.Equal(t, expected, recorder.level, path)
	}
}
