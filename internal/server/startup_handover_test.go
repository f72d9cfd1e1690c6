package server_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestStartedNodeServesEveryNewConnection(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	node := cluster.Nodes[0]
	for range 20 {
		require.NoError(t, node.Kill())
		require.NoError(t, cluster.StartProcess(node))
		require.Eventually(t, func() bool {
			response, err := http.Get("http://" + node.Address + "/readyz")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return err == nil && !strings.Contains(string(body), "the node is starting") && !strings.Contains(string(body), "has just started")
		}, time.Minute, 50*time.Microsecond)
		connection := dialNode(t, node)
		_, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}
}
