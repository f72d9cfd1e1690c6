package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportOfAPredecessorsExportsReturnsTheGivenUpWrites(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, ReplicationFactor: 3})
	runner := newCommandRunner(t, cluster)
	runner.putRow("a/general/1", "purged")
	runner.requireExit(exitSuccess, "verify")
	require.NoError(t, cluster.Nodes[0].Stop(t.Context()))
	runner.putRow("a/settings", "old")
	olderPath := runner.exportPrefix("a/")
	cutoff := runner.putRow("clock", "")
	purgeArguments := []string{"delete-range", "--prefix", "a/general/", "--cutoff", cutoff, "--yes"}
	runner.requireExit(exitSuccess, purgeArguments...)
	runner.putRow("a/general/2", "later")
	runner.putRow("a/settings", "new")
	newerPath := runner.exportPrefix("a/")

	killAndRemoveData(t, cluster.Nodes[1:]...)
	startProcesses(t, cluster, cluster.Nodes...)
	runner.waitForOutput("status", "tidemark recover")
	runRecovery(runner)
	runner.requireExit(exitSuccess, purgeArguments...)
	runner.requireRows("a/")

	// The operator follows the refusal's advice for an export that precedes the recovery.
	for _, path := range []string{olderPath, newerPath} {
		rows := runner.readRows("scan", "--prefix", "a/")
		refusal := runner.requireExit(exitInvalidInput, "import", path)
		require.Equal(t, rows, runner.readRows("scan", "--prefix", "a/"))
		runner.requireExit(exitSuccess, "import", path, "--exported-at", findExportedAt(t, refusal.stderr))
	}
	assert.Equal(t, []string{"a/general/2=later", "a/settings=new"}, runner.readRows("scan", "--prefix", "a/"))
}
