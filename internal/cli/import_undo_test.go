package cli

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestUndoKeepsTheKeyOfAFinishedImport(t *testing.T) {
	t.Parallel()
	for name, hasEarlyCutoff := range map[string]bool{"a cutoff before the export": true, "a cutoff after the export": false} {
		t.Run(name, func(t *testing.T) {
			cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
			runner := newCommandRunner(t, cluster)
			row := runner.putRow("a/1", "exported")
			cutoff, exportTimestamp := runner.fixCutoff("a/"), row.Timestamp
			if hasEarlyCutoff {
				exportTimestamp = runner.putRow("b", "later").Timestamp
			}
			first, second := newTestImporter(t, cluster, exportTimestamp), newTestImporter(t, cluster, exportTimestamp)
			first.importRows(t, row)
			require.True(t, first.checkImportedRows(t.Context()))
			second.importRows(t, row)
			runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
			require.True(t, second.checkImportedRows(t.Context()))
			require.NoError(t, second.failure)
			require.Equal(t, []string{"a/1=exported"}, runner.readRows("scan", "--prefix", "a/"))
		})
	}
}

func TestRetentionKeepsTheRowsThatAnImportHasWritten(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	rows := makeImportLines("a/", maxChunkRowCount+10)
	runner.requireExit(exitSuccess, "import", writeTestFile(t, rows))
	finishImport := runner.startImport(rows, runner.fixCutoff("a/"))
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--written-before", "90d", "--yes")
	cutoff := runner.fixCutoff("a/")

	result := finishImport("")
	require.Equal(t, exitInvalidInput, result.exitCode, "nothing orders the last ten rows against the purge")
	unchanged := runJSON[map[string]any](runner, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--dry-run")
	require.EqualValues(t, maxChunkRowCount+10, unchanged["row_count"])
	require.Contains(t, result.stderr, "rows that were imported before its commit remain")
	require.Contains(t, result.stderr, fmt.Sprint("--skip-rows ", maxChunkRowCount))
}

func TestLaterPurgeDoesNotRepeatAnUndo(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	deleted, restored := runner.putRow("a/1", "exported"), runner.putRow("a/2", "exported")
	firstCutoff, secondCutoff := runner.fixCutoff("a/"), runner.fixCutoff("a/")
	runner.putRow("a/2", "live")
	load := newTestImporter(t, cluster, restored.Timestamp)
	load.importRows(t, deleted, restored)
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", firstCutoff, "--yes")
	require.True(t, load.checkImportedRows(t.Context()))

	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", secondCutoff, "--yes")
	require.NoError(t, load.purges.listReceipts(t.Context()))
	require.NotEmpty(t, load.purges.concurrentPurges)
	require.NoError(t, load.cluster.Close()) // Any further request fails.
	require.NoError(t, load.undoOverlappedRows(t.Context()))
	require.Equal(t, []string{"a/2=live"}, runner.readRows("scan", "--prefix", "a/"))
}

// A node admits few version scans per user, so one for each row makes a large undo outlast the history.
func TestUndoRestoresALiveRowWithoutAVersionScan(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner, load := importOverlappedRow(t, cluster)
	var scanCount atomic.Int64
	countScans := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == pb.Purges_ScanVersions_FullMethodName {
			scanCount.Add(1)
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	var err error
	load.cluster, err = client.Dial(t.Context(), client.Options{
		Endpoints: cluster.GetEndpoints(), Timeout: time.Minute, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(countScans)},
	})
	require.NoError(t, err)
	defer load.cluster.Close()
	require.True(t, load.checkImportedRows(t.Context()))
	require.Equal(t, []string{"a/1=live"}, runner.readRows("scan", "--prefix", "a/"))
	require.Zero(t, scanCount.Load())
}
