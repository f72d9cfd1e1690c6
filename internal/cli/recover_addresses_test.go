package cli

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/recovery"
)

func TestRecoverIncludesARunningNodeWithANewAddress(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner, moved := newCommandRunner(t, cluster), cluster.Nodes[4]
	require.NoError(t, errors.Join(cluster.Kill(), cluster.RemoveWitnesses()))
	added, err := cluster.AddNodes(1) // It only reserves a port.
	require.NoError(t, err)
	moved.Address = added[0].Address
	startProcesses(t, cluster, cluster.Nodes[1:5]...)
	runner.waitForOutput("status", "4 of 5 answer", "tidemark recover")
	declined := runner.runWithInput("no\n", "recover")
	require.Contains(t, declined.stderr, "Missing nodes: [1]")

	// An interrupted run has frozen the nodes, which restarts them. The moved node freezes first.
	clusterID := sendRecoveryRequest(t, moved, &recovery.Request{}).GetClusterID()
	for _, node := range slices.Backward(cluster.Nodes[1:5]) {
		sendRecoveryRequest(t, node, &recovery.Request{ClusterId: clusterID, Freeze: true})
	}
	require.Eventually(t, func() bool {
		return strings.Contains(runner.runWithInput("no\n", "recover").stderr, "Missing nodes: [1]")
	}, time.Minute, recoveryPollInterval)
	require.Contains(t, runner.requireExit(exitSuccess, "recover", "--yes").stderr, "gets 4 nodes")
}
