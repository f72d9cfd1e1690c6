package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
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
	assert.Equal(knownbug.ExpectFailure(t, "tenant-undo-releases-marked-rows"), exitSuccess, <-exitCode, &output)

	cluster.runWithInput("", "purge", "undo", policyID, "--yes")
	require.Equal(t, firstRowCount+1, len(cluster.readRows("scan", "--prefix", "a/")), "the rows after the administrator's rerun")
}

// The command cannot tell which marks were stored before a revocation.
func TestUndoKeepsItsHoldIfAMarkIsDenied(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{NodeCount: 1})
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,write,range-delete", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.requireExit(exitSuccess, "role", "assign", "monitor", "app")
	cluster.waitForRoles("assign", http.StatusOK)
	cluster.exportRows("a/", 2)
	arguments := append([]string{"purge", "undo", cluster.startPolicy("a/").PolicyID, "--yes", "--user", "app"}, cluster.globalArguments...)
	revoke := afterPolicyStop(func() { cluster.requireExit(exitSuccess, "role", "revoke", "tenant", "write", "--prefix", "a/") })
	require.Equal(t, exitOutcomeUnknown, Run(arguments, nil, io.Discard, revoke))
	require.Contains(t, cluster.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
}
