package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// levelRecorder denies every call, and records the level that it needed.
type levelRecorder struct {
	backend.Authorizer
	server *Server
	level  security.Level
}

func (recorder *levelRecorder) AdmitMethod(_ context.Context, _ guard.Caller, method string) *pb.Error {
	recorder.level = recorder.server.GetGuard(method).Level
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "denied")
}

func TestPageNeedsTheLevelOfItsHandler(t *testing.T) {
	server := newRegisteredServer(t)
	recorder := &levelRecorder{server: server}
	server.Authorizer = recorder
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
