package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPurgeStaysUndoneAfterARecoveryLosesItsMark(t *testing.T) {
	t.Parallel()
	runner, cluster := startClusterWithSeparateDirectory(t)
	runner.putRow("row/1", "value")
	backup := writeTestFile(t, runner.requireExit(exitSuccess, "export", "--prefix", "row/").stdout)
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "row/", "--name", "mistake", "--yes")
	runner.requireExit(exitSuccess, "purge", "wait", "mistake", "--timeout", "2m")
	runner.requireExit(exitSuccess, "verify")
	require.NoError(t, cluster.Nodes[0].Stop(t.Context()))
	runner.requireExit(exitSuccess, "import", backup, "--undo", "mistake", "--allow-lost-deletes")

	killAndRemoveData(t, cluster.Nodes[1:3]...)
	startProcesses(t, cluster, cluster.Nodes[:3]...)
	runRecovery(runner)
	runner.requireExit(exitSuccess, "recover", "finish", "--yes")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "other/", "--name", "later", "--yes")
	runner.requireExit(exitSuccess, "purge", "wait", "later", "--timeout", "2m")

	runner.requireRows("row/", "row/1=value")
	require.Equal(t, "undone", runJSON[purgeRecord](runner, "purge", "status", "mistake").State)
	runner.requireExit(exitCheckFailed, "purge", "wait", "mistake")
}
