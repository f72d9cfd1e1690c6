package server

import (
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// newRegisteredServer returns a server that has every service, and a node that does not run.
func newRegisteredServer(t *testing.T) *Server {
	server, err := openServer(Config{DataDirectory: t.TempDir(), MemoryBytes: minMemoryBytes, Logger: slog.New(slog.DiscardHandler)}, nil)
	require.NoError(t, err)
	server.Loop, err = osenv.NewLoop()
	require.NoError(t, err)
	server.Node = &node.Node{}
	server.registerServices(nil)
	go server.Loop.Run()
	t.Cleanup(server.Loop.Stop)
	server.MarkStarted()
	return server
}

func TestEveryDefinedMethodIsRegistered(t *testing.T) {
	registered := newRegisteredServer(t).GRPCServer.GetMethods()
	var expected []string
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				expected = append(expected, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(methodIndex).Name()))
			}
		}
		return true
	})
	require.ElementsMatch(t, expected, slices.Collect(maps.Keys(registered)))
	readOnlyName := regexp.MustCompile(`^/grpc\.|/(Get|MultiGet|MultiScan|List|Check|Scan|Verify|Watch|WaitFor)\w*$`)
	for name, method := range registered {
		assert.Positive(t, method.MaxRequestBytes, name)
		assert.Equal(t, readOnlyName.MatchString(name), method.IsRead, "idempotency_level of %s", name)
		isData := strings.HasPrefix(name, "/tidemark.v1.KeyValue/") && name != pb.KeyValue_GetRoutes_FullMethodName
		assert.Equal(t, isData, method.MaxUserCallCount == guard.AdmittedPerRequest, "MaxUserCallCount of %s", name)
	}
}

func TestMethodLevelsMatchTheManual(t *testing.T) {
	server := newRegisteredServer(t)
	for method := range server.GRPCServer.GetMethods() {
		expected := security.LevelAdmin
		switch service, _, _ := strings.Cut(method[1:], "/"); {
		case strings.HasPrefix(service, "grpc."):
			expected = security.LevelAuthenticated
		case service == "tidemark.v1.Diagnosis", strings.HasSuffix(method, "Status") || method == pb.Purges_GetSettings_FullMethodName:
			expected = security.LevelMonitor
		case method == pb.Formation_Probe_FullMethodName || method == pb.Formation_Join_FullMethodName:
			expected = security.LevelNode
		case service == "tidemark.v1.KeyValue", service == "tidemark.v1.Feed", service == "tidemark.v1.Loads", service == "tidemark.v1.Retention",
			service == "tidemark.v1.Undos", service == "tidemark.v1.Purges" && method != pb.Purges_ChangeSettings_FullMethodName:
			expected = security.LevelUser
		}
		assert.Equal(t, expected, server.GetGuard(method).Level, method)
	}
}
