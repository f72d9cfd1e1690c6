package cli

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// importAfterCutoff writes key between a purge's cutoff and its commit, and leaves the import running.
func importAfterCutoff(runner commandRunner, cluster *local.Cluster, key string) (load *importer, row client.Row, commitPurge func()) {
	row = client.Row{Key: []byte(key), Value: []byte("purged"), Timestamp: runner.putRow("clock", "1").Timestamp}
	cutoff := runner.fixCutoff(key)
	load = newTestImporter(runner.t, cluster, row.Timestamp)
	load.importRows(runner.t, row)
	return load, row, func() { runner.requireExit(exitSuccess, "delete-range", "--prefix", key, "--cutoff", cutoff, "--yes") }
}

// importNewRow runs an import of key whose file is newer than every write.
func (runner commandRunner) importNewRow(key string, flags ...string) commandResult {
	timestamp := uint64(runner.putRow("clock", "3").Timestamp)
	return runner.runWithInput(fmt.Sprintf(`{"key": %q, "value": "new", "timestamp": "%d"}`, key, timestamp),
		append([]string{"import", "-", "--exported-at", fmt.Sprint(timestamp)}, flags...)...)
}

func (runner commandRunner) exportPrefix(prefix string) (path string) {
	path = filepath.Join(runner.t.TempDir(), "backup.jsonl")
	runner.requireExit(exitSuccess, "export", "--prefix", prefix, path)
	return path
}

func TestPurgeAfterAnUndoRemovesEarlierRows(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	// purgeAroundUndo ends load between the cutoff and the commit of a second purge, and returns the remaining rows.
	purgeAroundUndo := func(runner commandRunner, load *importer, prefix string) (rows []string, uncertainError error) {
		cutoff := runner.fixCutoff(prefix)
		load.finishImport(runner.t)
		uncertainError = load.findUncertainRows(runner.t.Context())
		runner.requireExit(exitSuccess, "delete-range", "--prefix", prefix, "--cutoff", cutoff, "--yes")
		return runner.readRows("scan", "--prefix", prefix), uncertainError
	}

	t.Run("a finished import of a newer file", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		load, _, commitPurge := importAfterCutoff(runner, cluster, "b/")
		require.Equal(t, exitSuccess, runner.importNewRow("b/", "--overwrite").exitCode)
		commitPurge()
		rows, err := purgeAroundUndo(runner, load, "b/")
		require.Empty(t, rows)
		require.NoError(t, err)
	})

	t.Run("a finished import of an older file", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		loads, commitPurge := overlapImports(runner, cluster, "d/", "import")
		loads[1].finishImport(t)
		commitPurge()
		rows, err := purgeAroundUndo(runner, loads[0], "d/")
		require.ErrorContains(t, err, "new timestamp to 2 rows (d/purged, d/rewritten)")
		assert.Empty(knownbug.ExpectFailure(t, "undo-renews-finished-rows"), rows)
	})

	t.Run("a restored row", func(t *testing.T) {
		runner, load := importOverlappedRow(t, cluster)
		rows, err := purgeAroundUndo(runner, load, "a/")
		require.ErrorContains(t, err, "new timestamp to 1 row (a/1)")
		assert.Empty(knownbug.ExpectFailure(t, "undo-renews-restored-rows"), rows)
	})
}

func TestBackupRestoresNoUndoneRow(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})

	t.Run("the undo has deleted the key", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		load, _, commitPurge := importAfterCutoff(runner, cluster, "b/")
		beforeCommit := runner.exportPrefix("b/")
		commitPurge()
		afterCommit := runner.exportPrefix("b/")
		load.finishImport(t)
		for _, path := range []string{beforeCommit, afterCommit} {
			for _, flag := range []string{"--skip-rows=0", "--overwrite", "--restore-deleted"} {
				require.Equal(t, importCounts{PurgedCount: 1}, runJSON[importCounts](runner, "import", path, flag), flag)
			}
		}
		require.Equal(t, importCounts{ImportedCount: 1}, runJSON[importCounts](runner, "import", afterCommit, "--restore-purged"))
	})

	t.Run("the undo has restored a live row", func(t *testing.T) {
		runner, load := importOverlappedRow(t, cluster)
		path := runner.exportPrefix("a/")
		load.finishImport(t)
		require.Equal(t, importCounts{PurgedCount: 1}, runJSON[importCounts](runner, "import", path, "--overwrite"))
		require.Equal(t, []string{"a/1=live"}, runner.readRows("scan", "--prefix", "a/"))

		runner.putRow("a/1", "edited")
		runner.requireExit(exitSuccess, "import", path, "--overwrite")
		assert.Equal(knownbug.ExpectFailure(t, "backup-restores-undone-rows"), []string{"a/1=edited"}, runner.readRows("scan", "--prefix", "a/"))
	})

	t.Run("a live row that the undo has lost is loaded", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		row, cutoff := runner.putRow("d/", "exported"), runner.fixCutoff("d/")
		runner.putRow("d/", "live")
		path, load := runner.exportPrefix("d/"), newTestImporter(t, cluster, row.Timestamp)
		load.importRows(t, row)
		runner.requireExit(exitSuccess, "delete-range", "--prefix", "d/", "--cutoff", cutoff, "--yes")
		runner.requireExit(exitSuccess, "seal", "create", "--prefix", "d/")
		require.True(t, load.checkImportedRows(t.Context()))
		require.ErrorIs(t, load.restoreError, client.ErrSealed)
		runner.requireExit(exitSuccess, "seal", "remove", "--prefix", "d/")
		runner.requireExit(exitSuccess, "import", path)
		require.Equal(t, []string{"d/=live"}, runner.readRows("scan", "--prefix", "d/"))
	})
}

func TestImportReportsExistingRowsThatAnotherMayUndo(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})

	t.Run("the purge has committed", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		load, _, commitPurge := importAfterCutoff(runner, cluster, "a/")
		commitPurge()
		result := runner.importNewRow("a/")
		require.Equal(t, exitFailure, result.exitCode)
		require.Contains(t, result.stderr, "another import wrote 1 row (a/)")
		load.finishImport(t)
		require.Equal(t, exitSuccess, runner.importNewRow("a/").exitCode)
		require.Equal(t, []string{"a/=new"}, runner.readRows("scan", "--prefix", "a/"))
	})

	t.Run("the purge commits later", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		load, _, commitPurge := importAfterCutoff(runner, cluster, "b/")
		require.Equal(t, exitSuccess, runner.importNewRow("b/").exitCode)
		commitPurge()
		load.finishImport(t)
		assert.NotEmpty(knownbug.ExpectFailure(t, "import-skips-undone-rows"), runner.readRows("scan", "--prefix", "b/"))
	})
}
