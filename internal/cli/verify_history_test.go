package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// The retries for the stopped node take longer than the history.
func TestVerifyOutlastsTheHistory(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, Settings: []string{"--history=1s", "--erasure-deadline=5s"}})
	runner := newCommandRunner(t, cluster)
	require.NoError(t, cluster.Nodes[2].Stop(t.Context()))
	runner.requireExit(exitSuccess, "put", "t/key", "value")
	require.Contains(t, runner.requireExit(exitUnavailable, "verify", "--prefix", "t/").stdout, "compared 2 replicas of 1 shard, with 1 row")
}
