package cli

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportChecksAPurgeThatHasLeftTheHistorySinceItsListing(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: []string{"--history=2s", "--erasure-deadline=10s"}})
	// importLateRows writes a purged and another row, with receipts that are older than the purge and the history.
	importLateRows := func(runner commandRunner, prefix string, clockError time.Duration) *importer {
		exported := runner.putRow(prefix+"purged/1", "exported")
		load := newTestImporter(runner.t, cluster, exported.Timestamp)
		load.purges.checkedThrough = exported.Timestamp.Add(clockError)
		require.NoError(runner.t, load.refreshReceipts(runner.t.Context()))
		load.purges.receipts.refreshTime = time.Now().Add(time.Hour)
		runner.requireExit(exitSuccess, "delete-range", "--prefix", prefix+"purged/", "--yes")
		later := runner.putRow("later", "1")
		require.Eventually(runner.t, func() bool {
			return runner.runWithInput("", "get", "later", "--at", fmt.Sprint(uint64(later.Timestamp))).exitCode == exitInvalidInput
		}, 2*time.Minute, 50*time.Millisecond)
		load.importRows(runner.t, exported, client.Row{Key: []byte(prefix + "kept"), Value: exported.Value, Timestamp: exported.Timestamp})
		return load
	}

	t.Run("the shard refuses the row, so the import may be killed", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		load := importLateRows(runner, "a/", 0)
		require.Equal(t, []string{"a/kept=exported"}, runner.readRows("scan", "--prefix", "a/"))
		require.Equal(t, importCounts{ImportedCount: 1, PurgedCount: 1}, load.counts)
	})

	t.Run("the import undoes the row if a clock was ahead", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		load := importLateRows(runner, "b/", time.Hour)
		require.True(t, load.checkImportedRows(t.Context()))
		require.Equal(t, []string{"b/kept=exported"}, runner.readRows("scan", "--prefix", "b/"))
	})
}
