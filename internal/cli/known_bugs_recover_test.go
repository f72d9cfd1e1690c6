package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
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
	require.Contains(t, declined.stderr, "Missing nodes: [1")
	assert.Contains(knownbug.ExpectFailure(t, "recover-excludes-moved-node"), declined.stderr, "Missing nodes: [1]")
}
