package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli/importer"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportOfFilesOlderThanTheHistory(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("j")}})
	runner := newCommandRunner(t, cluster)
	export, headerless := runner.exportRows("a/", 4), writeTestFile(t, makeImportLines("b/", 1))
	runner.requireImport(importCounts{Loaded: 1}, headerless)
	job := runJSON[jobRecord](runner, "import-job", "create", "--prefix", "j/", "--name", "migration")
	for _, key := range []string{"a/00000", "b/00000", "j/00000"} {
		runner.requireExit(exitSuccess, "delete", key)
	}
	runner.requireExit(exitSuccess, "batch", writeTestFile(t, `{"op": "delete", "key": "a/00001"}`), "--name", "erase-key")
	runner.runPurgeAndWait("--start", "a/00002", "--end", "a/00003", "--name", "mistake")
	last := runner.runPurgeAndWait("--start", "j/00001", "--end", "j/00002")
	restartWithShortHistory(t, cluster)
	runner.requireExit(exitSuccess, "purge", "wait", last.PurgeID) // The job delays no receipt.
	runner.waitUntilForgotten("a/00003", fmt.Sprint(last.CommitTimestamp))

	t.Run("forgotten point deletes stop the load, and receipts still apply", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		require.Contains(t, runner.requireExit(exitInvalidInput, "import", export).stderr, "--allow-lost-deletes")
		require.Len(t, runner.readRows("scan", "--prefix", "a/"), 1)
		runner.requireImport(importCounts{Loaded: 1, Purged: 2, Superseded: 1}, export, "--allow-lost-deletes")
	})

	t.Run("only a backup undoes an erased purge", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		require.Contains(t, runner.requireExit(exitInvalidInput, "purge", "undo", "mistake", "--yes").stderr, "import --undo")
		require.Equal(t, "erased", runJSON[purgeRecord](runner, "purge", "wait", "mistake").State)
		runner.requireExit(exitSuccess, "import", export, "--allow-lost-deletes", "--undo", "mistake")
		runner.requireExit(exitSuccess, "get", "a/00002")
		require.Equal(t, "undone", runJSON[purgeRecord](runner, "purge", "status", "mistake").State)
	})

	t.Run("import-restores-deleted-rows", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		require.Contains(t, runner.requireExit(exitInvalidInput, "import", headerless).stderr, "--exported-at")
		runner.requireRows("b/")
	})

	t.Run("a job remembers its point deletes", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		path := writeTestFile(t, makeImportLines("j/", 3))
		runner.requireImport(importCounts{Loaded: 1, Deleted: 1, Purged: 1}, path, "--job", "migration")
		require.Contains(t, runner.requireExit(exitInvalidInput, "import", headerless, "--job", "migration").stderr, "line 1: the key")
		require.Equal(t, job.AsOf, runJSON[jobRecord](runner, "import-job", "create", "--prefix", "j/", "--name", "migration").AsOf)
		renewed := runJSON[jobRecord](runner, "import-job", "renew", "migration", "--expires", "7d")
		require.Equal(t, job.AsOf, renewed.AsOf)
		require.Greater(t, renewed.ExpirationTimestamp, job.ExpirationTimestamp)
		require.Equal(t, renewed, runJSON[jobRecord](runner, "import-job", "renew", "migration"))
		require.Equal(t, renewed, runJSON[jobRecord](runner, "import-job", "create", "--prefix", "j/", "--name", "migration"))
		shortened := runJSON[jobRecord](runner, "import-job", "renew", "migration", "--expires", "1h")
		require.Less(t, shortened.ExpirationTimestamp, job.ExpirationTimestamp)
		runner.requireExit(exitInvalidInput, "import-job", "renew", "migration", "--expires", "0s")
		require.Contains(t, runner.requireExit(exitSuccess, "import-job", "list").stdout, "migration")
		runner.requireExit(exitSuccess, "import-job", "end", "migration")
		runner.requireExit(exitFailure, "import-job", "end", "migration")
		runner.requireExit(exitInvalidInput, "import-job", "renew", "migration")
		require.Contains(t, runner.requireExit(exitInvalidInput, "import", path, "--job", "migration").stderr, "no job has the name")
	})
}

func TestTemporaryJobLetsAnImportOutlastTheHistory(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	lines := makeImportLines("a/", importer.FirstBatchRowCount)
	finishImport := runner.startImport(lines, "a/00000", "--exported-at", "now", "--timeout", "2m")
	runner.waitUntil(func() bool {
		return strings.Contains(runner.runWithInput("", "import-job", "list").stdout, "import-") &&
			strings.Contains(runner.runWithInput("", "count", "--prefix", "a/", "--output", "json").stdout, " 4096,")
	})
	deleted := runJSON[writeOutput](runner, "delete", "b/00000")
	restartWithShortHistory(t, cluster)
	runner.waitUntilForgotten("b/00000", deleted.CommitTimestamp)
	finishImport(makeImportLines("b/", 2)).requireCounts(t, exitSuccess, importCounts{Loaded: importer.FirstBatchRowCount + 1, Deleted: 1})
	require.NotContains(t, runner.requireExit(exitSuccess, "import-job", "list").stdout, "import-")
}

func TestImportAppliesThePurgesOfItsSourceCluster(t *testing.T) {
	t.Parallel()
	source := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	target := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	path := source.exportRows("c/", 1)
	source.runPurgeAndWait("--prefix", "c/")
	require.Contains(t, target.requireExit(exitSuccess, "import", path).stderr, "does not name this cluster")
	assert.Empty(knownbug.ExpectFailure(t, "import-restores-deleted-rows"), target.readRows("scan", "--prefix", "c/"))
}
