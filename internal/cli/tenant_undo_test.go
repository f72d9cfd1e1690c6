package cli

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestUndoOfATenantKeepsTheRowsOfThePurgesThatItMarks(t *testing.T) {
	t.Parallel()
	const firstRowCount = 600
	cluster := startSecureClusterWithOptions(t, local.Options{NodeCount: 1})
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,write,range-delete", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.requireExit(exitSuccess, "role", "assign", "monitor", "app")
	cluster.waitForRoles("assign", http.StatusOK)
	cluster.requireExit(exitSuccess, "shard", "split", "other") // No hold keeps the GC threshold of that shard.
	cluster.exportRows("a/", firstRowCount)
	policyID := cluster.startPolicy("a/").PolicyID
	cluster.putRow("a/last", "value")
	cluster.waitUntil(func() bool { return len(cluster.readRows("scan", "--prefix", "a/")) == 0 })

	arguments := append([]string{"purge", "undo", policyID, "--user", "app"}, cluster.globalArguments...)
	isPrompted, isAnswered, exitCode := make(chan struct{}), make(chan struct{}), make(chan int, 1)
	var output bytes.Buffer
	go func() {
		exitCode <- Run(arguments, delayedConfirmation(func() { close(isPrompted); <-isAnswered }), &output, &output)
	}()
	select {
	case <-isPrompted:
	case <-exitCode:
		require.FailNow(t, "the undo ended before its prompt", output.String())
	}
	// The limit keeps the undo at the rows of the first purge until all purges have left the history.
	cluster.requireExit(exitSuccess, "limit", "set", "--prefix", "a/", "--rows-per-second", "1")
	close(isAnswered)
	cluster.waitUntil(func() bool {
		return !slices.ContainsFunc(cluster.listPurgeRecords("a/"), func(purge purgeRecord) bool { return purge.State != "undone" })
	})
	require.NoError(t, cluster.Kill())
	localtest.StartCluster(t, local.Options{
		Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), CertsDirectory: cluster.certsDirectory,
		Settings: []string{"--history=2s", "--erasure-deadline=24h"},
	})
	timestamp := fmt.Sprint(cluster.putRow("other", "value"))
	cluster.waitUntilForgotten("other", timestamp)
	cluster.requireExit(exitSuccess, "limit", "remove", "--prefix", "a/")
	require.Equal(t, exitSuccess, <-exitCode, &output)
	require.Equal(t, firstRowCount+1, len(cluster.readRows("scan", "--prefix", "a/")))
}

// Only a legal hold still keeps the rows when the undo creates its own.
func TestUndoOfATenantMarksNoPurgeThatLeavesTheHistoryAtThePrompt(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete,hold", "a/")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "a/", "--name", "case")
	cluster.putRow("a/1", "value")
	cluster.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "mistake", "--yes")
	result := cluster.runWithDelayedAnswer(func() {
		require.NoError(t, cluster.Kill())
		localtest.StartCluster(t, local.Options{
			Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), CertsDirectory: cluster.certsDirectory,
			Settings: []string{"--history=2s", "--erasure-deadline=24h"},
		})
		timestamp := fmt.Sprint(cluster.putRow("a/2", "value"))
		cluster.waitUntil(func() bool {
			cluster.putRow("a/2", "value")
			return cluster.runWithInput("", "get", "a/2", "--at", timestamp, "--user", "app").exitCode == exitPermissionDenied
		})
	}, "purge", "undo", "mistake", "--user", "app")
	require.Equal(t, exitPermissionDenied, result.exitCode, result.stderr)
	require.NotEqual(t, "undone", runJSON[purgeRecord](cluster.commandRunner, "purge", "status", "mistake").State)
}

func TestHoldForAnUndoNeedsThePermissionsOfAnUndo(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete", "a/", "c/")
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read", "--start", "a/", "--end", "d")
	cluster.requireExit(exitSuccess, "role", "wait")
	deletes := `{"op": "delete_range", "prefix": "a/"}` + "\n" + `{"op": "delete_range", "prefix": "c/"}` + "\n"
	cluster.exportRows("a/", 600)
	cluster.requireExit(exitSuccess, "batch", writeTestFile(t, deletes), "--name", "mistake")
	results := cluster.startLimitedUndo("mistake")
	require.Equal(t, 2, strings.Count(cluster.requireExit(exitSuccess, "hold", "list").stdout, "undo-"), "no hold has the keys between the grants")
	cluster.removeUndoLimit()
	require.Equal(t, exitSuccess, (<-results).exitCode)
}
