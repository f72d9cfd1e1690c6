package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestReceiptsListADetachedRepositoryUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{Settings: []string{"--history=2s", "--erasure-deadline=10s"}})
	directory := filepath.Join(t.TempDir(), "repository")
	url := "file://" + directory
	getReceipt := func(name string) purgeRecord { return runJSON[purgeRecord](runner, "purge", "status", name) }
	purgePrefix := func(name string) {
		runner.requireExit(exitSuccess, "delete-range", "--prefix", name+"/", "--name", name, "--yes")
	}
	for _, key := range []string{"recorded/1", "pending/1", "later/1"} {
		runner.putRow(key, "value")
	}
	runner.requireExit(exitSuccess, "backup", "create", url)
	purgePrefix("recorded")
	runner.waitUntil(func() bool { return getReceipt("recorded").LedgerState == "recorded" })
	require.NoError(t, os.Rename(directory, directory+".absent"))
	purgePrefix("pending")

	output := runner.requireExit(exitSuccess, "backup", "detach", url+"/").stdout
	require.Contains(t, output, getReceipt("pending").PurgeID)
	require.NotContains(t, output, getReceipt("recorded").PurgeID)
	purgePrefix("later")
	require.Contains(t, runner.requireExit(exitSuccess, "purge", "wait", "pending").stdout, "a restore from it may return the rows")
	for name, lacksPurge := range map[string]bool{"recorded": false, "pending": true, "later": true} {
		require.Equal(t, []purgeBackupRecord{{URL: url, IsDetached: true, LacksPurge: lacksPurge}}, getReceipt(name).Backups, name)
	}

	newURL := "file://" + filepath.Join(t.TempDir(), "repository")
	runner.requireExit(exitSuccess, "backup", "create", newURL)
	runner.requireExit(exitInvalidInput, "backup", "detach", url+"-other", "--deleted")
	detached := purgeBackupRecord{URL: url, IsDetached: true, LacksPurge: true}
	require.Contains(t, getReceipt("later").Backups, detached)
	runner.requireExit(exitSuccess, "backup", "detach", url, "--deleted")
	require.NotContains(t, getReceipt("later").Backups, detached)
	require.NotEmpty(t, getReceipt("later").LedgerState, "the new repository stays attached")
}

func TestRestoredClusterListsTheDetachedRepositoriesOfItsSource(t *testing.T) {
	t.Parallel()
	source, _ := startSingleNode(t, local.Options{})
	detachedURL, url := "file://"+t.TempDir(), "file://"+t.TempDir()
	source.putRow("a/1", "value")
	source.requireExit(exitSuccess, "backup", "create", detachedURL)
	source.requireExit(exitSuccess, "backup", "detach", detachedURL)
	source.requireExit(exitSuccess, "backup", "create", url)

	target, _ := startSingleNode(t, local.Options{})
	target.requireExit(exitSuccess, "backup", "restore", url, "--take-over", "--fence-running-writer", "--yes")
	target.requireExit(exitSuccess, "recover", "finish", "--yes")
	target.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "offboard", "--yes")
	listBackups := func() []purgeBackupRecord { return runJSON[purgeRecord](target, "purge", "status", "offboard").Backups }
	expected := purgeBackupRecord{URL: detachedURL, IsDetached: true, LacksPurge: true}
	require.Contains(t, listBackups(), expected)
	target.requireExit(exitSuccess, "backup", "detach", detachedURL, "--deleted")
	require.NotContains(t, listBackups(), expected)
}
