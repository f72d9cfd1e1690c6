package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportReportsARestoredCopyThatAnotherMayUndo(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	row, firstCutoff := runner.putRow("a/", "exported"), runner.fixCutoff("a/")
	runner.putRow("a/", "live")
	load, secondCutoff := newTestImporter(t, cluster, row.Timestamp), runner.fixCutoff("a/")
	load.importRows(t, row)
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", firstCutoff, "--yes")
	require.NoError(t, load.purges.listReceipts(t.Context()))
	require.NoError(t, load.undoOverlappedRows(t.Context()))
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", secondCutoff, "--yes")
	require.Equal(t, []string{"a/=live"}, runner.readRows("scan", "--prefix", "a/"), "the undo's copy is above secondCutoff")

	result := runner.importNewRow("a/")
	load.finishImport(t)
	require.Contains(t, []int{exitSuccess, exitFailure}, result.exitCode, result.stderr)
	require.Empty(t, runner.readRows("scan", "--prefix", "a/"))
	assert.Equal(knownbug.ExpectFailure(t, "import-skips-restored-copy"), exitFailure, result.exitCode, "the key that the import counted as present is absent")
}

func TestBackupLoadedBeforeAnUndoLeavesNoPurgedRow(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	load, _, commitPurge := importAfterCutoff(runner, cluster, "a/")
	path := runner.exportPrefix("a/")
	commitPurge()
	runner.requireExit(exitSuccess, "import", path, "--overwrite")
	load.finishImport(t)
	require.NoError(t, load.findUncertainRows(t.Context()))
	assert.Empty(knownbug.ExpectFailure(t, "backup-overwrite-before-undo"), runner.readRows("scan", "--prefix", "a/"))
}
