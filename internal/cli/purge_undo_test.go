package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestPurgeUndo(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("a/f")}})
	undoPurge := func(runner commandRunner, name string) importCounts {
		return runJSON[importCounts](runner, "purge", "undo", name, "--yes")
	}

	t.Run("other deletions and later writes stay", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		for _, key := range []string{"a/deleted", "a/erased/1", "a/rewritten"} {
			runner.putRow(key, "old")
		}
		origin := runner.putRow("a/kept", "old")
		runner.runPurgeAndWait("--prefix", "a/", "--name", "mistake")
		runner.runPurgeAndWait("--prefix", "a/erased/", "--name", "erasure-request")
		runner.requireExit(exitSuccess, "delete", "a/deleted")
		runner.putRow("a/rewritten", "new")

		require.EqualValues(t, 4, runJSON[map[string]any](runner, "purge", "undo", "mistake", "--dry-run")["row_count"])
		runner.requireExit(exitInvalidInput, "purge", "undo", "mistake")
		require.Equal(t, "committed", runJSON[purgeRecord](runner, "purge", "status", "mistake").State)

		require.Equal(t, importCounts{Loaded: 1, Superseded: 1, Deleted: 1, Purged: 1}, undoPurge(runner, "mistake"))
		runner.requireRows("a/", "a/kept=old", "a/rewritten=new")
		require.Equal(t, importCounts{Superseded: 2, Deleted: 1, Purged: 1}, undoPurge(runner, "mistake"))
		require.Contains(t, runner.requireExit(exitSuccess, "purge", "status", "mistake").stdout, "undone")
		runner.requireExit(exitCheckFailed, "purge", "wait", "mistake")
		require.NotContains(t, runner.requireExit(exitSuccess, "hold", "list").stdout, "undo-")

		runner.runPurgeAndWait("--prefix", "a/", "--cutoff", origin)
		require.Zero(t, undoPurge(runner, "mistake").Loaded)
		runner.requireRows("a/", "a/rewritten=new")
	})

	t.Run("a row of two purges needs both undos", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		runner.putRow("b/1", "value")
		runner.runPurgeAndWait("--prefix", "b/", "--name", "first")
		runner.runPurgeAndWait("--prefix", "b/", "--name", "second")
		require.Equal(t, importCounts{Purged: 1}, undoPurge(runner, "first"))
		require.Equal(t, importCounts{}, undoPurge(runner, "second"))
		require.Equal(t, importCounts{Loaded: 1}, undoPurge(runner, "first"))
	})

	t.Run("a named batch of point deletes", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		runner.putRow("c/1", "value")
		runner.requireExit(exitSuccess, "batch", writeTestFile(t, `{"op": "delete", "key": "c/1"}`), "--name", "erase-key")
		require.Equal(t, importCounts{Loaded: 1}, undoPurge(runner, "erase-key"))
		runner.requireRows("c/", "c/1=value")

		store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()})
		require.NoError(t, err)
		defer store.Close()
		_, err = store.WaitForErasure(t.Context(), runJSON[purgeRecord](runner, "purge", "status", "erase-key").PurgeID)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
	})

	t.Run("a tenant returns to a backup", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		for _, key := range []string{"d/edited", "d/erased/1"} {
			runner.putRow(key, "old")
		}
		path := runner.exportPrefix("d/")
		for _, key := range []string{"d/edited", "d/added"} {
			runner.putRow(key, "new")
		}
		runner.runPurgeAndWait("--prefix", "d/erased/")
		runner.runPurgeAndWait("--prefix", "d/", "--name", "restore")
		runner.requireExit(exitInvalidInput, "import", writeTestFile(t, "not JSON"), "--undo", "restore")
		require.Equal(t, "committed", runJSON[purgeRecord](runner, "purge", "status", "restore").State)
		runner.requireImport(importCounts{Loaded: 1, Purged: 1}, path, "--undo", "restore")
		runner.requireRows("d/", "d/edited=old")
		rerun := runner.requireExit(exitSuccess, "delete-range", "--prefix", "d/", "--name", "restore", "--yes")
		require.Contains(t, rerun.stderr, "was undone")
	})

	t.Run("a receipt stays if no row can return", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		runner.putRow("e/1/a", "value")
		runner.putRow("e/2/a", "value")
		runner.runPurgeAndWait("--prefix", "e/", "--seal", "--name", "offboard")
		runner.requireExit(exitSealed, "purge", "undo", "offboard", "--yes")
		otherExport := runner.exportRows("f/", 1)
		require.Contains(t, runner.requireExit(exitSuccess, "import", otherExport, "--undo", "offboard").stderr, "not marked undone")
		require.Equal(t, "committed", runJSON[purgeRecord](runner, "purge", "status", "offboard").State)

		runner.requireExit(exitSuccess, "seal", "remove", "offboard", "--prefix", "e/1/")
		require.EqualValues(t, 1, runJSON[map[string]any](runner, "purge", "undo", "offboard", "--dry-run")["sealed_count"])
		result := runner.runWithInput("", "purge", "undo", "offboard", "--yes", "--output", "json")
		result.requireCounts(t, exitSealed, importCounts{Loaded: 1, Sealed: 1})
	})
}
