package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/version"
)

func TestNodeRefusesTheRecoveryOfACommandBelowItsClusterVersion(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner, node := newCommandRunner(t, cluster), cluster.Nodes[0]
	runner.putRow("a/1", "value")
	clusterID := sendRecoveryRequest(t, node, &recovery.Request{}).GetClusterID()
	connection, err := node.Dial()
	require.NoError(t, err)
	defer connection.Close()

	for _, senderVersion := range []uint32{0, version.LatestClusterVersion - 1} {
		for _, freezes := range []bool{false, true} {
			request := &recovery.Request{ClusterId: clusterID, Freeze: freezes, MaxClusterVersion: senderVersion}
			_, err := recoverypb.NewRecoveryClient(connection).Step(t.Context(), request)
			require.ErrorContains(t, err, "with the command of release", "%v", request)
		}
	}
	require.Zero(t, sendRecoveryRequest(t, node, &recovery.Request{}).FreezeToken)
	runner.putRow("a/2", "value")
}
