package cli

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportOfAPredecessorsExportAppliesTheDeletionsOfBothClusters(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner := newCommandRunner(t, cluster)
	path := runner.exportRows("a/", 4)
	runner.requireExit(exitSuccess, "delete", "a/00000")
	runner.runPurgeAndWait("--start", "a/00001", "--end", "a/00002")
	require.NoError(t, cluster.Kill())
	require.NoError(t, cluster.RemoveWitnesses())
	for _, node := range cluster.Nodes[:4] {
		require.NoError(t, cluster.StartProcess(node))
	}
	runner.waitForOutput("status", "UNAVAILABLE", "4 of 5 answer", "'tidemark recover'; missing on node 5;")
	recoveryTime := time.Now().Format(time.RFC3339Nano)
	runner.requireExit(exitSuccess, "recover", "--yes")

	runner.runPurgeAndWait("--start", "a/00002", "--end", "a/00003")
	runner.requireImport(importCounts{Deleted: 1, Purged: 2, Superseded: 1}, path)
	runner.requireExit(exitSuccess, "get", "a/00003")

	// A remainder of the predecessor has run on, and exports the row that only the successor has purged.
	header := regexp.MustCompile(`.*"read_timestamp":"`).FindString(readTestFile(t, path)) + runner.fixCutoff("a/") + `"}}`
	late := writeTestFile(t, header+"\n"+`{"key": "a/00002", "value": ""}`+"\n"+`{"tidemark_export_end": {"row_count": 1}}`)
	runner.requireExit(exitInvalidInput, "import", late)
	runner.requireImport(importCounts{Purged: 1}, late, "--exported-at", recoveryTime)
}
