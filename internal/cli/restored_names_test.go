package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestRestoreListsPartialBatchesAndRefusesNewNamesUntilItIsFinished(t *testing.T) {
	t.Parallel()
	url, path := "file://"+t.TempDir(), filepath.Join(t.TempDir(), "batch")
	lines := `{"op":"delete_range","prefix":"members/"}` + "\n" + `{"op":"put","key":"members/bob","value":"admin"}` + "\n"
	require.NoError(t, os.WriteFile(path, []byte(lines), 0o600))
	source := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: quickErasureSettings}))
	source.requireExit(exitSuccess, "put", "members/alice", "admin")
	source.requireExit(exitSuccess, "backup", "create", url)
	source.requireExit(exitSuccess, "batch", path, "--name", "replace")
	batch := runJSON[purgeRecord](source, "purge", "wait", "replace", "--timeout", "2m")

	target := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	require.Regexp(t, "Partial batch: +"+batch.PurgeID, target.requireExit(exitSuccess, "backup", "restore", url, "--drill", "--yes").stdout)
	require.Contains(t, target.requireExit(exitInvalidInput, "batch", path, "--name", "replace").stderr, "its puts may be lost")
	purge := []string{"delete-range", "--prefix", "acme/", "--name", "new", "--yes"}
	require.Contains(t, target.requireExit(exitInvalidInput, purge...).stderr, "tidemark recover finish")
	target.waitForOutput("status", "tidemark recover finish")
	target.requireExit(exitSuccess, "recover", "finish", "--yes")
	target.requireExit(exitSuccess, purge...)
}

func TestCallerThatIgnoresTheLedgerStateSeesNoErasureBeforeTheLedgerHasThePurge(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "repository")
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: quickErasureSettings})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "backup", "create", "file://"+directory)
	require.NoError(t, os.Rename(directory, directory+"-absent"))
	purgeID := runner.runPurge("--prefix", "acme/").PurgeID
	connection, err := grpc.NewClient(cluster.Nodes[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	purges := pb.NewPurgesClient(connection)
	waitForErasure := func(readsLedgerState bool, expected pb.LedgerState) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			purge, err := purges.GetPurge(t.Context(), &pb.GetPurgeRequest{Id: purgeID, ReadsLedgerState: readsLedgerState})
			require.NoError(collect, err)
			require.Equal(collect, []any{pb.PurgeState_PURGE_STATE_ERASED, expected}, []any{purge.State, purge.LedgerState})
		}, 2*time.Minute, 100*time.Millisecond)
	}
	waitForErasure(true, pb.LedgerState_LEDGER_STATE_PENDING)
	purge, err := purges.GetPurge(t.Context(), &pb.GetPurgeRequest{Id: purgeID})
	require.NoError(t, err)
	list, err := purges.ListPurges(t.Context(), &pb.ListPurgesRequest{})
	require.NoError(t, err)
	for _, reported := range []*pb.Purge{purge, list.Purges[0]} {
		require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, reported.State)
		require.Contains(t, reported.Delays[0].Message, "ledger")
	}
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+"-absent", directory))
	waitForErasure(false, pb.LedgerState_LEDGER_STATE_RECORDED)
}

func TestMetricOfARestoredClusterCountsAGivenUpPurge(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	runner, cluster := startClusterWithSeparateDirectory(t)
	runner.requireExit(exitSuccess, "put", "row/1", "value")
	runner.requireExit(exitSuccess, "verify")
	require.NoError(t, cluster.Nodes[3].Stop(t.Context()))
	givenUp := runner.runPurge("--prefix", "row/")
	runner.waitForOutput("purge list", givenUp.PurgeID)
	killAndRemoveData(t, cluster.Nodes[4:]...)
	startProcesses(t, cluster, cluster.Nodes[3:]...)
	runner.waitForOutput("status", "tidemark recover")
	runRecovery(runner)
	runner.requireExit(exitSuccess, "recover", "finish", "--yes")
	runner.requireExit(exitSuccess, "backup", "create", url)
	runner.requireExit(exitSuccess, "purge", "wait", runner.runPurge("--prefix", "other/").PurgeID, "--timeout", "2m")

	restored := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: quickErasureSettings})
	target := newCommandRunner(t, restored)
	target.requireExit(exitSuccess, "backup", "restore", url, "--drill", "--yes")
	target.requireExit(exitSuccess, "purge", "wait", target.runPurge("--prefix", "later/").PurgeID, "--timeout", "2m")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		report := fetchErasureReport(collect, restored.Nodes[0])
		require.Contains(collect, report.overduePurgeIDs, givenUp.PurgeID)
		require.Less(collect, report.metricWatermark, time.Unix(0, int64(givenUp.CommitTimestamp)).Add(500*time.Millisecond))
	}, time.Minute, 100*time.Millisecond)
}
