package cli

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportOrdersItsRowsAgainstPointDeletes(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})

	t.Run("an export", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		path := runner.exportRows("a/", 3)
		runner.requireExit(exitSuccess, "delete", "a/00000")
		runner.runPurgeAndWait("--start", "a/00001", "--end", "a/00002")
		require.Equal(t, importCounts{ImportedCount: 1, PurgedCount: 2}, runJSON[importCounts](runner, "import", path, "--overwrite"))
		require.Equal(t, importCounts{ImportedCount: 1, ExistingCount: 1, PurgedCount: 1}, runJSON[importCounts](runner, "import", path, "--restore-deleted"))
		require.Empty(t, runner.readRows("scan", "--start", "a/00001", "--end", "a/00002"))
	})

	t.Run("a file without a header", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		path := writeTestFile(t, `{"key": "b/1", "value": "1"}`)
		runner.requireExit(exitSuccess, "import", path)
		deleted := runJSON[writeOutput](runner, "delete", "b/1")
		require.Contains(t, runner.requireExit(exitInvalidInput, "import", path).stderr, "--restore-deleted")
		require.Equal(t, importCounts{PurgedCount: 1}, runJSON[importCounts](runner, "import", path, "--skip-purged"))
		require.Equal(t, importCounts{ImportedCount: 1}, runJSON[importCounts](runner, "import", path, "--exported-at", deleted.CommitTimestamp))
	})

	t.Run("the delete of an undo does not count", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		cutoff := runner.fixCutoff("c/")
		row, load := runner.putRow("d", "later"), newTestImporter(t, cluster, 0)
		load.importRows(t, client.Row{Key: []byte("c/1")})
		runner.requireExit(exitSuccess, "delete-range", "--prefix", "c/", "--cutoff", cutoff, "--yes")
		require.True(t, load.checkImportedRows(t.Context()))
		require.Empty(t, runner.readRows("scan", "--prefix", "c/"))
		path := writeTestFile(t, fmt.Sprintf(`{"key": "c/1", "value": "1", "timestamp": "%d"}`, row.Timestamp))
		require.Equal(t, importCounts{ImportedCount: 1}, runJSON[importCounts](runner, "import", path, "--exported-at", fmt.Sprint(uint64(row.Timestamp))))
	})
}

func TestImportStopsAtAnAbsentRowOfAnExportOlderThanTheHistory(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	path := runner.exportRows("a/", 2)
	headerless := writeTestFile(t, makeImportLines("b/", 1))
	runner.requireExit(exitSuccess, "import", headerless)
	runner.requireExit(exitSuccess, "delete", "b/00000")
	deleted := runJSON[writeOutput](runner, "delete", "a/00000")
	require.NoError(t, cluster.Kill())
	localtest.StartCluster(t, local.Options{Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), Settings: []string{"--history=2s", "--erasure-deadline=10s"}})
	require.Eventually(t, func() bool {
		return runner.runWithInput("", "get", "a/00001", "--at", deleted.CommitTimestamp).exitCode == exitInvalidInput
	}, 2*time.Minute, 50*time.Millisecond)

	require.Contains(t, runner.requireExit(exitInvalidInput, "import", path).stderr, "older than the history")
	require.Equal(t, importCounts{ExistingCount: 1, PurgedCount: 1}, runJSON[importCounts](runner, "import", path, "--skip-purged"))
	require.Equal(t, importCounts{ExistingCount: 1, ImportedCount: 1}, runJSON[importCounts](runner, "import", path, "--restore-deleted"))

	runner.requireExit(exitSuccess, "import", headerless)
	assert.Empty(knownbug.ExpectFailure(t, "import-restores-deleted-rows"), runner.readRows("scan", "--prefix", "b/"))
}
