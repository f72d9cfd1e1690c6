package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestConsoleRemovesAnUndonePurgeFromTheOverdueOnes(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: []string{"--history=1s", "--erasure-deadline=5s"}})
	runner := newCommandRunner(t, cluster)
	runner.putRow("a/1", "value")
	runner.requireExit(exitSuccess, "hold", "create", "--prefix", "a/", "--name", "case")
	purgeID := runner.runPurgeAndWait("--prefix", "a/").PurgeID
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, fetchErasureReport(collect, cluster.Nodes[0]).overduePurgeIDs, purgeID)
	}, time.Minute, 100*time.Millisecond)

	runner.requireExit(exitSuccess, "purge", "undo", purgeID, "--yes")
	assert.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NotContains(collect, fetchErasureReport(collect, cluster.Nodes[0]).overduePurgeIDs, purgeID)
	}, 10*time.Second, 100*time.Millisecond)
}
