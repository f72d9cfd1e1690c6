package server_test

import (
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func waitForLogText(t *testing.T, node *local.Node, expected string) {
	t.Helper()
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(node.LogPath)
		return err == nil && strings.Contains(string(content), expected)
	}, time.Minute, 5*time.Millisecond, "the log lacks %q", expected)
}

func TestUnreachableOrDecommissionedNodeIsNotReady(t *testing.T) {
	t.Parallel()
	unrelated, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer unrelated.Close()
	go func() {
		for connection, err := unrelated.Accept(); err == nil; connection, err = unrelated.Accept() {
			_ = connection.Close()
		}
	}()
	var extraArguments []string
	cluster := localtest.StartCluster(t, local.Options{
		Settings: []string{"--disable-balancing=true"},
		ConfigureProcess: func(_ *local.Node, process *local.Process) {
			process.Arguments = append(process.Arguments, extraArguments...)
		},
	})
	added, err := cluster.AddNodes(1)
	require.NoError(t, err)
	extraArguments = []string{"--advertise=" + unrelated.Addr().String()}
	require.NoError(t, cluster.StartProcess(added[0]))
	cause := "cannot reach node 6 at its --advertise address " + unrelated.Addr().String()
	waitForPage(t, added[0], "/readyz", http.StatusServiceUnavailable, cause)
	fleet := pb.NewFleetClient(dialNode(t, cluster.Nodes[0]))
	_, err = fleet.MoveReplica(t.Context(), &pb.MoveReplicaRequest{ShardId: 2, FromNodeId: 1, ToNodeId: 6})
	require.ErrorContains(t, err, cause)
	require.Eventually(t, func() bool { // The list comes from a node's copy of the records.
		listed, err := fleet.ListNodes(t.Context(), &pb.ListNodesRequest{})
		return err == nil && len(listed.Nodes) == 6 && !listed.Nodes[5].IsReachable
	}, time.Minute, 20*time.Millisecond)

	require.NoError(t, added[0].Kill())
	extraArguments = nil
	require.NoError(t, cluster.StartNodes(t.Context(), added[0]))
	_, err = fleet.SetNodeState(t.Context(), &pb.SetNodeStateRequest{NodeId: 6, State: pb.NodeState_NODE_STATE_DECOMMISSIONING})
	require.NoError(t, err)
	waitForPage(t, added[0], "/readyz", http.StatusServiceUnavailable, "node 6 is decommissioned")
	require.NoError(t, added[0].Kill())
	require.NoError(t, os.Remove(added[0].LogPath))
	require.NoError(t, cluster.StartProcess(added[0]))
	waitForPage(t, added[0], "/readyz", http.StatusServiceUnavailable, "node 6 is decommissioned")
	waitForLogText(t, added[0], "NODE_STATE_DECOMMISSIONED")
}
