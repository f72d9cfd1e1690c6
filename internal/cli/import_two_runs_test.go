package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// overlapImports starts two imports, which overwrite a purged and a live row between a purge's cutoff and its commit.
func overlapImports(runner commandRunner, cluster *local.Cluster, prefix, value string) (loads [2]*importer, commitPurge func()) {
	rows := []client.Row{runner.putRow(prefix+"purged", "exported"), runner.putRow(prefix+"rewritten", "exported")}
	cutoff := runner.fixCutoff(prefix)
	runner.putRow(prefix+"rewritten", "live")
	for index := range loads {
		rows[0].Value, rows[1].Value = fmt.Append(nil, value, index), fmt.Append(nil, value, index)
		loads[index] = newTestImporter(runner.t, cluster, rows[1].Timestamp)
		loads[index].importRows(runner.t, rows...)
	}
	return loads, func() {
		runner.requireExit(exitSuccess, "delete-range", "--prefix", prefix, "--cutoff", cutoff, "--yes")
	}
}

func (load *importer) finishImport(t *testing.T) {
	require.True(t, load.checkImportedRows(t.Context()))
	require.NoError(t, load.failure)
	require.NoError(t, load.restoreError)
}

func TestOverlappingImportsLeaveOnlyTheLiveRow(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	// A node encodes the response with a large value by hand.
	for _, value := range []string{"small", strings.Repeat("large", 20_000)} {
		for firstIndex := range 2 {
			prefix := fmt.Sprintf("%s-%d/", value[:5], firstIndex)
			t.Run(prefix, func(t *testing.T) {
				runner := newCommandRunner(t, cluster)
				loads, commitPurge := overlapImports(runner, cluster, prefix, value)
				commitPurge()
				for _, load := range []*importer{loads[firstIndex], loads[1-firstIndex]} {
					load.finishImport(t)
					require.Equal(t, importCounts{PurgedCount: 2}, load.counts)
				}
				require.Equal(t, []string{prefix + "rewritten=live"}, runner.readRows("scan", "--prefix", prefix))
			})
		}
	}
}

func TestUndoKeepsTheRowsOfALaterImportThatHasFinished(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	loads, commitPurge := overlapImports(runner, cluster, "a/", "import")
	loads[1].finishImport(t)
	commitPurge()
	loads[0].finishImport(t)
	require.Equal(t, []string{"a/purged=import1", "a/rewritten=import1"}, runner.readRows("scan", "--prefix", "a/"))
}

func TestImportReportsAnUndoThatItCannotRecord(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	loads, commitPurge := overlapImports(runner, cluster, "a/", "import")
	commitPurge()
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "a/")
	require.True(t, loads[0].checkImportedRows(t.Context()))
	require.ErrorIs(t, loads[0].restoreError, client.ErrSealed)
	require.Equal(t, []string{"a/purged=import1", "a/rewritten=import1"}, runner.readRows("scan", "--prefix", "a/"))
}

func TestUndoOfARepeatedKeyNeedsNoPutInASealedSpan(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	row := runner.putRow("a/1", "exported")
	cutoff, load := runner.fixCutoff("a/"), newTestImporter(t, cluster, row.Timestamp)
	load.importRows(t, row, row, row)
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "a/")
	load.finishImport(t)
	require.Empty(t, runner.readRows("scan", "--prefix", "a/"))
	require.Equal(t, importCounts{PurgedCount: 3}, load.counts)
}
