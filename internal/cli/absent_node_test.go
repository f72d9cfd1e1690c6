package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestStoppedNodeDelaysOnlyTheErasureOfItsShards(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{
		NodeCount: 4, ReplicationFactor: 3, SplitKeys: [][]byte{[]byte("m")},
		Settings: []string{"--history=1s", "--erasure-deadline=5s", "--disable-balancing=true"},
	})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "shard", "move", "2", "--from", "3", "--to", "4", "--timeout", "2m")
	runner.requireExit(exitSuccess, "put", "a/1", "value")
	runner.requireExit(exitSuccess, "put", "z/1", "value")
	stopped := cluster.Nodes[3]
	require.NoError(t, stopped.Kill())

	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "own", "--yes", "--cutoff-timeout", "1m")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "z/", "--name", "other", "--yes", "--cutoff-timeout", "1m")
	runner.requireExit(exitSuccess, "purge", "wait", "other", "--timeout", "2m")
	require.Equal(t, "committed", runJSON[struct{ State string }](runner, "purge", "status", "own").State)
	require.NoError(t, cluster.StartNodes(t.Context(), stopped))
	runner.requireExit(exitSuccess, "purge", "wait", "own", "--timeout", "2m")
}
