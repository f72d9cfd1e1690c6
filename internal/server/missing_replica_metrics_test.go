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

func TestMetricsCountADestroyedVoterAsMissing(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 5})
	lost, others := cluster.Nodes[4], cluster.Nodes[:4]
	status, err := pb.NewAdminClient(dialNode(t, lost)).GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
	require.NoError(t, err)
	require.NoError(t, lost.Kill())
	fleet := pb.NewFleetClient(dialNode(t, others[0]))
	require.EventuallyWithT(t, func(check *assert.CollectT) {
		_, err := fleet.SetNodeState(t.Context(), &pb.SetNodeStateRequest{NodeId: status.NodeId, State: pb.NodeState_NODE_STATE_DESTROYED})
		require.NoError(check, err)
	}, time.Minute, 200*time.Millisecond)
	var admins []pb.AdminClient
	for _, node := range others {
		admins = append(admins, pb.NewAdminClient(dialNode(t, node)))
	}
	require.EventuallyWithT(t, func(check *assert.CollectT) {
		var shardCount float64
		for _, admin := range admins {
			members, err := admin.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
			require.NoError(check, err)
			require.Len(check, members.Nodes, len(others))
			status, err := admin.GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
			require.NoError(check, err)
			shardCount += status.Counters["under_replicated_shards"]
		}
		require.EqualValues(check, 2, shardCount)
	}, time.Minute, 50*time.Millisecond)
}
