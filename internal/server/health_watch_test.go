package server_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// Each channel of a health-checking client keeps one watch open, so a user may have more of them than of other calls.
func TestHealthWatchFollowsReadiness(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	node := cluster.Nodes[0]
	for _, stopped := range cluster.Nodes {
		require.NoError(t, stopped.Stop(ctx))
	}
	require.NoError(t, cluster.RemoveWitness(node))
	require.NoError(t, cluster.StartProcess(node))
	waitForPage(t, node, "/readyz", http.StatusServiceUnavailable, "has not caught up")

	client, watches := grpc_health_v1.NewHealthClient(dialNode(t, node)), make([]grpc_health_v1.Health_WatchClient, 2*guard.CheapCallCount)
	for index := range watches {
		var err error
		watches[index], err = client.Watch(ctx, &grpc_health_v1.HealthCheckRequest{Service: "tidemark.v1.KeyValue"})
		require.NoError(t, err)
	}
	requireNextStatus := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
		for _, watch := range watches {
			response, err := watch.Recv()
			require.NoError(t, err)
			require.Equal(t, expected, response.Status)
		}
	}
	requireNextStatus(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	require.NoError(t, cluster.StartNodes(ctx, cluster.Nodes[1:]...))
	requireNextStatus(grpc_health_v1.HealthCheckResponse_SERVING)
}
