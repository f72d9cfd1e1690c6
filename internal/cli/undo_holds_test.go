package cli

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// startTenantCluster gives the user "app" permissions in each of prefixes. No hold of those keeps the GC threshold of the key "other".
func startTenantCluster(t *testing.T, permissions string, prefixes ...string) secureCluster {
	cluster := startSecureClusterWithOptions(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("a/m/"), []byte("other")}})
	for _, prefix := range prefixes {
		cluster.requireExit(exitSuccess, "role", "grant", "tenant", permissions, "--prefix", prefix)
	}
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.requireExit(exitSuccess, "role", "assign", "monitor", "app")
	cluster.requireExit(exitSuccess, "role", "wait")
	return cluster
}

// expireHistory returns once all earlier writes have left the history. It keeps the erasure deadline, and so the duration of a tenant's holds.
func (cluster secureCluster) expireHistory() {
	require.NoError(cluster.t, cluster.Kill())
	localtest.StartCluster(cluster.t, local.Options{
		Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), CertsDirectory: cluster.certsDirectory,
		Settings: []string{"--history=2s", "--erasure-deadline=24h"},
	})
	cluster.waitUntilForgotten("other", cluster.putRow("other", "value"))
	cluster.waitUntilForgotten("other", cluster.putRow("other", "value")) // The other shards advance their thresholds meanwhile.
}

// startLimitedUndo returns once the undo of "app" has marked the purges of "a/". Until removeUndoLimit, a rate limit delays the rows below "a/m/".
func (cluster secureCluster) startLimitedUndo(reference string) <-chan commandResult {
	results := make(chan commandResult, 1)
	go func() {
		results <- cluster.runWithDelayedAnswer(func() {
			cluster.requireExit(exitSuccess, "limit", "set", "--start", "a/", "--end", "a/m/", "--rows-per-second", "1")
		}, "purge", "undo", reference, "--user", "app", "--timeout", "5m")
	}()
	cluster.waitUntil(func() bool {
		return len(results) > 0 || !slices.ContainsFunc(cluster.listPurgeRecords("a/"), func(purge purgeRecord) bool { return purge.State != "undone" })
	})
	return results
}

func (cluster secureCluster) removeUndoLimit() {
	cluster.requireExit(exitSuccess, "limit", "remove", "--start", "a/", "--end", "a/m/")
}

func TestSlowUndoOfATenantLosesNoRowThatBecomesDue(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete,read-held", "a/")
	cluster.exportRows("a/", 600)
	policyID := cluster.startPolicy("a/").PolicyID
	results := cluster.startLimitedUndo(policyID)
	cluster.putRow("a/m/young", "value")
	require.NotContains(t, cluster.requireExit(exitSuccess, "retention", "list", "-o", "json").stdout, policyID)
	cluster.expireHistory()
	cluster.removeUndoLimit()
	result := <-results
	require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	require.Len(t, cluster.readRows("scan", "--prefix", "a/"), 601)
}

func TestUndoOfATenantHoldsItsSeparateSpans(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete,read-held,hold", "a/", "c/")
	cluster.exportRows("a/", 600)
	cluster.putRow("c/1", "value")
	batchPath := writeTestFile(t, `{"op": "delete_range", "prefix": "a/"}`+"\n"+`{"op": "delete_range", "prefix": "c/"}`+"\n")
	cluster.requireExit(exitSuccess, "batch", batchPath, "--name", "mistake")
	results := cluster.startLimitedUndo("mistake")
	require.Len(t, runJSON[struct{ Holds []holdRecord }](cluster.commandRunner, "hold", "list").Holds, 2)
	cluster.expireHistory()
	cluster.removeUndoLimit()
	result := <-results
	require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	require.NotContains(t, result.stderr, "no hold")
	require.Len(t, cluster.readRows("scan", "--prefix", "a/"), 600)
	cluster.requireRows("c/", "c/1=value")
	require.NotContains(t, cluster.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
}

// It signals its own process, and so is not parallel.
func TestSlowUndoOfATenantKeepsItsHoldIfItIsInterrupted(t *testing.T) {
	cluster := startTenantCluster(t, "read,write,range-delete,read-held", "a/")
	cluster.exportRows("a/", 600)
	cluster.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "mistake", "--yes")
	results := cluster.startLimitedUndo("mistake")
	cluster.expireHistory()
	require.Empty(t, results)
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGINT))
	result := <-results
	require.Equal(t, exitOutcomeUnknown, result.exitCode, result.stderr)
	require.Contains(t, cluster.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
	cluster.removeUndoLimit()
	cluster.rerunUndoBeyondTheHistory("purge", "undo", "mistake", "--yes", "--user", "app")
	require.Len(t, cluster.readRows("scan", "--prefix", "a/"), 600)
}

func TestSlowUndoOfATenantLoadsAPurgeThatLeavesTheHistory(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete", "a/")
	cluster.putRow("a/first", "value")
	policyID := cluster.startPolicy("a/").PolicyID
	cluster.exportRows("a/", 600)
	cluster.waitUntil(func() bool {
		return len(cluster.listPurgeRecords("a/")) > 1 && len(cluster.readRows("scan", "--prefix", "a/")) == 0
	})
	results := cluster.startLimitedUndo(policyID)
	cluster.waitUntil(func() bool { return len(cluster.readRows("scan", "--prefix", "a/first")) == 1 })
	cluster.expireHistory()
	cluster.removeUndoLimit()
	result := <-results
	require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	require.Len(t, cluster.readRows("scan", "--prefix", "a/"), 601)
}
