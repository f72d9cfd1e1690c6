package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestMetricsCountTheReplicasThatANodeHasLost(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	node := cluster.Nodes[0]
	require.NoError(t, cluster.Kill())
	require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "tables", "MANIFEST")))
	require.NoError(t, cluster.StartProcess(node))
	admin := pb.NewAdminClient(dialNode(t, node))
	require.EventuallyWithT(t, func(check *assert.CollectT) {
		status, err := admin.GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
		require.NoError(check, err)
		require.Equal(check, []uint64{1, 2}, status.LostShardIds)
		require.Equal(check, []float64{0, 2, 2}, []float64{status.Counters["ready"], status.Counters["unverified_replicas"], status.Counters["leaderless_replicas"]})
	}, time.Minute, 50*time.Millisecond)
}
