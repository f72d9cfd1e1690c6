package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func (runner commandRunner) listUndoRecords(arguments ...string) []undoRecord {
	return runJSON[struct{ Undos []undoRecord }](runner, append([]string{"undo", "list"}, arguments...)...).Undos
}

// startRevokedUndo returns the ID of an undo of 600 rows whose command has failed, because "app" may no longer write them.
func startRevokedUndo(t *testing.T) (secureCluster, string) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete", "a/")
	cluster.exportRows("a/", 600)
	cluster.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "mistake", "--yes")
	results := cluster.startLimitedUndo("mistake")
	cluster.requireExit(exitSuccess, "role", "revoke", "tenant", "write", "--prefix", "a/")
	cluster.removeUndoLimit()
	result := <-results
	require.Equal(t, exitOutcomeUnknown, result.exitCode, result.stderr)
	undos := cluster.listUndoRecords()
	require.Len(t, undos, 1)
	require.Contains(t, undos[0].Failure, "no write permission")
	require.Contains(t, result.stderr, undos[0].ID)
	require.Contains(t, result.stderr, "marked undone: "+undos[0].PurgeIDs[0])
	require.Less(t, len(cluster.readRows("scan", "--prefix", "a/")), 600)
	return cluster, undos[0].ID
}

func TestUndoContinuesWithoutItsCommandAfterARevocationAndARestart(t *testing.T) {
	cluster, _ := startRevokedUndo(t)
	cluster.expireHistory()
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "write", "--prefix", "a/")
	cluster.waitUntil(func() bool { return len(cluster.listUndoRecords()) == 0 })
	require.Len(t, cluster.readRows("scan", "--prefix", "a/"), 600)
}

func TestRerunOfAnUndoReplacesItsFailingJob(t *testing.T) {
	cluster, _ := startRevokedUndo(t)
	cluster.expireHistory()
	cluster.requireExit(exitSuccess, "purge", "undo", "mistake", "--yes")
	require.Len(t, cluster.readRows("scan", "--prefix", "a/"), 600)
	require.NotContains(t, cluster.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
}

func TestOnlyItsUserOrAnAdministratorEndsTheHoldOfAnUndo(t *testing.T) {
	cluster, id := startRevokedUndo(t)
	cluster.requireExit(exitSuccess, "role", "grant", "other", "read,write,range-delete,hold", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "assign", "other", "guest")
	cluster.requireExit(exitSuccess, "role", "assign", "monitor", "scraper")
	require.Empty(t, cluster.listUndoRecords("--user", "guest"))
	cluster.requireExit(exitFailure, "undo", "cancel", id, "--yes", "--user", "guest")
	require.NotContains(t, cluster.listUndoRecords("--user", "scraper")[0].Failure, "a/")
	cluster.requireExit(exitPermissionDenied, "undo", "cancel", id, "--yes", "--user", "scraper")
	require.Contains(t, cluster.requireExit(exitInvalidInput, "hold", "release", "undo-"+id+"-1").stderr, "undo cancel "+id)

	require.Equal(t, "cancelled", runJSON[undoRecord](cluster.commandRunner, "undo", "cancel", id, "--yes").State)
	require.NotContains(t, cluster.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
	require.Equal(t, "undone", runJSON[purgeRecord](cluster.commandRunner, "purge", "status", "mistake").State)
}

func TestUndoOfAPolicyThatItsUserMayNotStopChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete", "a/")
	cluster.putRow("a/1", "value")
	cluster.requireExit(exitSuccess, "role", "revoke", "tenant", "range-delete", "--prefix", "a/m/")
	cluster.requireNoUndo("a/", exitPermissionDenied, "purge", "undo", cluster.startPolicy("a/").PolicyID, "--yes", "--user", "app")
}

func TestLiveUndoWhoseRepositoryFailsAfterItsPlanChangesNothing(t *testing.T) {
	setup := startUndoSetup(t, false)
	result := setup.runWithDelayedAnswer(setup.unmountRepository, setup.listArguments("backup")...)
	require.Equal(t, exitPreconditionFailed, result.exitCode, result.stderr)
	require.NotEqual(t, "undone", runJSON[purgeRecord](setup.commandRunner, "purge", "status", "mistake").State)
}

func TestUndoLoadsEachRowOnceOnManyShards(t *testing.T) {
	t.Parallel()
	const rowCount = 20_000
	runner, _ := startSingleNode(t, local.Options{SplitKeys: [][]byte{[]byte("a/00100"), []byte("a/09"), []byte("a/1")}})
	runner.exportRows("a/", rowCount)
	expected := runner.readRows("scan", "--prefix", "a/")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "mistake", "--yes")
	require.Equal(t, importCounts{Loaded: rowCount}, runJSON[importCounts](runner, "purge", "undo", "mistake", "--yes"))
	require.Equal(t, expected, runner.readRows("scan", "--prefix", "a/"))
}

// A job and a hold for each purge would exceed a tenant's quota, and wait for the ledger each time.
func TestImportUndoesManyPurgesInFewJobs(t *testing.T) {
	t.Parallel()
	const purgeCount = 100
	runner, cluster := startSingleNode(t, local.Options{})
	arguments := []string{runner.exportRows("a/", purgeCount)}
	for index := range purgeCount {
		key := fmt.Sprintf("a/%05d", index)
		arguments = append(arguments, "--undo", runJSON[purgeRecord](runner, "delete-range", "--start", key, "--end", key+"0", "--yes").PurgeID)
	}
	runner.requireImport(importCounts{Loaded: purgeCount}, arguments...)
	require.Equal(t, 2, strings.Count(readTestFile(t, cluster.Nodes[0].LogPath), "undo committed"))
	require.Empty(t, runner.listUndoRecords())
}

func TestUndoUnderARateLimitShowsItsProgressAndNoFailure(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete", "a/")
	cluster.exportRows("a/", 600)
	cluster.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "mistake", "--yes")
	results := cluster.startLimitedUndo("mistake")
	cluster.waitUntil(func() bool { return cluster.listUndoRecords()[0].Loaded > 0 })
	for range 5 {
		listed := cluster.listUndoRecords()[0]
		require.Less(t, listed.Loaded, uint64(600))
		require.Empty(t, listed.Failure)
	}
	cluster.removeUndoLimit()
	require.Equal(t, exitSuccess, (<-results).exitCode)
}
