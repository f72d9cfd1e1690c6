package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// restartWithShortHistory keeps the erasure deadline, and so the duration of a tenant's holds.
func (cluster secureCluster) restartWithShortHistory() {
	require.NoError(cluster.t, cluster.Kill())
	localtest.StartCluster(cluster.t, local.Options{
		Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), CertsDirectory: cluster.certsDirectory,
		Settings: []string{"--history=2s", "--erasure-deadline=24h"},
	})
}

func TestUndoOfATenantKeepsTheRowsOfThePurgesThatItMarks(t *testing.T) {
	t.Parallel()
	undo := startPolicyUndo(t, "purge")
	undo.requireExit(exitSuccess, "shard", "split", "other") // No hold keeps the GC threshold of that shard.
	undo.arguments = append(undo.arguments, "--timeout", "5m")
	results := make(chan commandResult, 1)
	// The outage keeps the undo at the rows of the first purge until all purges have left the history.
	go func() { results <- undo.runAsTenant(undo.unmountRepository) }()
	undo.waitUntil(func() bool { return len(results) > 0 || len(undo.listUndoneIDs()) == len(undo.listPurgeRecords("a/")) })
	undo.source.restartWithShortHistory()
	undo.waitUntilForgotten("other", undo.putRow("other", "value"))
	require.Empty(t, undo.readRows("scan", "--prefix", "a/"))
	require.NoError(t, os.Rename(undo.directory+"-unmounted", undo.directory))
	result := <-results
	require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	undo.requireRows("a/", undo.expectedRows...)
}

func TestUndoOfATenantHoldsButDoesNotMarkAPurgeThatItCannotCopy(t *testing.T) {
	t.Parallel()
	undo := startPolicyUndo(t, "purge")
	undo.requireExit(exitSuccess, "role", "grant", "tenant", "read-held", "--start", "a/m/", "--end", "a0")
	undo.requireExit(exitSuccess, "shard", "split", "other") // No hold keeps the GC threshold of that shard.
	results := make(chan commandResult, 1)
	go func() { // The limit keeps the undo at its copy until all purges have left the history.
		results <- undo.runWithDelayedAnswer(func() {
			undo.requireExit(exitSuccess, "limit", "set", "--prefix", "a/", "--rows-per-second", "1")
		}, "purge", "undo", undo.reference, "--user", "app", "--timeout", "5m")
	}()
	undo.waitUntil(func() bool {
		holds := runJSON[struct{ Holds []holdRecord }](undo.commandRunner, "hold", "list").Holds
		return len(results) > 0 || slices.ContainsFunc(holds, func(hold holdRecord) bool {
			return strings.HasPrefix(hold.Name, "undo-") && hold.State == "active"
		})
	})
	undo.source.restartWithShortHistory()
	undo.waitUntilForgotten("other", undo.putRow("other", "value"))
	undo.requireExit(exitSuccess, "limit", "remove", "--prefix", "a/")
	result := <-results
	require.Equal(t, exitOutcomeUnknown, result.exitCode, result.stderr)
	require.Len(t, undo.readRows("scan", "--prefix", "a/m/"), 601)
	denied := undo.listPurgeRecords("a/0")[0]
	require.NotEqual(t, "undone", denied.State)
	require.Contains(t, result.stderr, denied.PurgeID)
	require.Contains(t, undo.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
	undo.requireExit(exitSuccess, undo.arguments...)
	undo.requireRows("a/", undo.expectedRows...)
}

// It changes the environment, and so is not parallel.
func TestUndoOfATenantChangesNothingUnlessItHasCopiedItsRows(t *testing.T) {
	undo, directory := startPolicyUndo(t, "purge"), filepath.Join(t.TempDir(), "temporary")
	t.Setenv("TMPDIR", directory)
	require.Contains(t, undo.requireNoUndo("a/", exitFailure, append(undo.arguments, "--user", "app")...).stderr, "TMPDIR")

	require.NoError(t, os.Mkdir(directory, 0o700))
	result := undo.runAsTenant(func() {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries, "a killed command would leave these files")
	})
	require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	readRowLines := func(path string) []string { return strings.Split(readTestFile(t, path), "\n")[1:] }
	require.Equal(t, readRowLines(undo.exportPath), readRowLines(undo.exportPrefix("a/")))
}

func TestRerunOfATenantLoadsThePurgesThatItMayRead(t *testing.T) {
	t.Parallel()
	undo := startPolicyUndo(t, "purge")
	require.Equal(t, exitOutcomeUnknown, undo.failLaterMark().exitCode)
	markedID, readablePrefix, readableSpan := undo.listUndoneIDs()[0], "a/m/", []string{"--start", "a/m/", "--end", "a0"}
	if markedID == undo.listPurgeRecords("a/m/")[0].PurgeID {
		readablePrefix, readableSpan = "a/0", []string{"--start", "a/", "--end", "a/m/"}
	}
	undo.requireExit(exitSuccess, "role", "grant", "tenant", "write", "--prefix", "a/")
	undo.requireExit(exitSuccess, append([]string{"role", "grant", "tenant", "read-held"}, readableSpan...)...)
	undo.requireExit(exitSuccess, "shard", "split", "other") // No hold keeps the GC threshold of that shard.
	undo.source.restartWithShortHistory()
	undo.waitUntilForgotten("other", undo.putRow("other", "value"))

	result := undo.runAsTenant(func() {})
	require.GreaterOrEqual(t, len(undo.readRows("scan", "--prefix", readablePrefix)), 600, result.stderr)
	if result.exitCode != exitSuccess {
		require.Contains(t, result.stderr, markedID)
		require.Contains(t, result.stderr, "repeat the command with read-held")
	}
	undo.requireExit(exitSuccess, undo.arguments...)
	undo.requireRows("a/", undo.expectedRows...)
	assert.Equal(knownbug.ExpectFailure(t, "tenant-undo-releases-marked-rows"), exitSuccess, result.exitCode, result.stderr)
}
