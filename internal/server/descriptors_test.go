package server_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestIdleClientsLeaveDescriptorsForFilesAndPeers(t *testing.T) {
	t.Parallel()
	const descriptorLimit, clientCount = 256, 300
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, ConfigureProcess: func(_ *local.Node, process *local.Process) {
		process.Arguments = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit), "sh"}, process.Arguments...)
	}})
	node, peer := cluster.Nodes[0], cluster.Nodes[1]
	fleet := pb.NewFleetClient(dialNode(t, node))
	_, err := fleet.SplitShard(t.Context(), &pb.SplitShardRequest{Key: []byte("a")})
	require.NoError(t, err)

	servedCount, deadline := 0, time.Now().Add(time.Minute)
	for index := range 2 * clientCount {
		socket, err := net.Dial("tcp", node.Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(deadline))
		if index%2 == 0 {
			continue // This connection never sends a byte.
		}
		if _, err := io.WriteString(socket, framed.Prefix); err == nil && framed.NewConnection(socket).ReadGreeting() == nil {
			servedCount++
		}
	}
	require.Positive(t, servedCount)
	processID, err := node.GetProcessID()
	require.NoError(t, err)
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processID))
	require.NoError(t, err)
	require.Less(t, len(descriptors), descriptorLimit*4/5)

	require.NoError(t, cluster.Nodes[2].Kill()) // Each quorum then needs the node and its restarted peer.
	require.NoError(t, peer.Kill())
	require.NoError(t, cluster.StartNodes(newStartContext(t), peer))
	_, err = fleet.SplitShard(t.Context(), &pb.SplitShardRequest{Key: []byte("b")})
	require.NoError(t, err)
	log, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "refusing client connections")
}
