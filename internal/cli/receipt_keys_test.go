package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// runNamedDeletes runs a named batch of otherLines and the point deletes of keys.
func (runner commandRunner) runNamedDeletes(name, otherLines string, keys ...string) commandResult {
	for _, key := range keys {
		otherLines += fmt.Sprintf("{\"op\":\"delete\",\"key\":%q}\n", key)
	}
	return runner.runWithInput(otherLines, "batch", "-", "--name", name)
}

func TestReceiptCoversThePointDeletesOfItsBatch(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{
		Settings: []string{"--history=2s", "--erasure-deadline=4s"}, SplitKeys: [][]byte{[]byte("b")},
	}))
	batches := map[string]string{"mixed": "{\"op\":\"delete_range\",\"prefix\":\"author/bob/\"}\n", "keys": ""}
	runner.requireExit(exitSuccess, "hold", "create", "--prefix", "general/", "--name", "case")
	for name, otherLines := range batches {
		runner.requireExit(exitSuccess, "put", "general/"+name, "message")
		result := runner.runNamedDeletes(name, otherLines, "general/"+name, "author/"+name)
		require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	}
	require.Equal(t, exitSuccess, runner.runNamedDeletes("unheld", "", "author/other").exitCode)
	runner.requireExit(exitSuccess, "purge", "wait", "unheld")
	for name := range batches {
		receipt := runJSON[purgeRecord](runner, "purge", "status", name)
		require.Equal(t, "committed", receipt.State)
		require.Equal(t, "case", receipt.Delays[0].Hold)
		require.Equal(t, []receiptKeyRecord{{Key: "author/" + name}, {Key: "general/" + name}}, receipt.Keys)
		require.Contains(t, runner.requireExit(exitSuccess, "purge", "list", "--prefix", "general/").stdout, receipt.PurgeID)
	}

	runner.requireExit(exitSuccess, "hold", "release", "case")
	for name, otherLines := range batches {
		runner.requireExit(exitSuccess, "purge", "wait", name, "--require-empty")
		runner.requireExit(exitSuccess, "put", "general/"+name, "newer")
		require.Contains(t, runner.runNamedDeletes(name, otherLines, "author/"+name, "general/"+name).stdout, "Already run:")
		runner.requireExit(exitCheckFailed, "purge", "wait", name, "--require-empty")
		require.Contains(t, runner.runNamedDeletes(name, otherLines, "general/"+name).stderr, "other spans or operations")
	}
	require.Contains(t, runner.runNamedDeletes("puts", `{"op":"put","key":"a","value":"b"}`).stderr, "no point deletes")
}

func TestReceiptShowsOnlyTheKeysThatTheUserMayAccess(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "write", "--prefix", "inbox/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.waitForExit(exitSuccess, "role", "wait")
	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	require.Equal(t, exitSuccess, user.runNamedDeletes("own", "", "inbox/1").exitCode)
	require.Equal(t, "app", runJSON[purgeRecord](user, "purge", "status", "own").Principal)
	require.Equal(t, exitPermissionDenied, user.runNamedDeletes("denied", "", "chat/1").exitCode)

	rangeDelete := "{\"op\":\"delete_range\",\"prefix\":\"chat/a/\"}\n"
	require.Equal(t, exitSuccess, cluster.runNamedDeletes("mixed", rangeDelete, "chat/1", "secret/1").exitCode)
	require.Equal(t, exitSuccess, cluster.runNamedDeletes("secret-name", "", "chat/2", "secret/2").exitCode)
	require.Equal(t, []receiptKeyRecord{{Key: "chat/1"}}, runJSON[purgeRecord](user, "purge", "status", "mixed").Keys)
	user.requireExit(exitPermissionDenied, "purge", "status", "secret-name")
	listed := user.requireExit(exitSuccess, "purge", "list", "--prefix", "chat/", "--output", "json").stdout
	require.Contains(t, listed, "chat/2")
	require.NotContains(t, listed, "secret")
}

func TestReceiptStateCoversTheKeysThatTheUserCannotSee(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{Settings: []string{"--history=2s", "--erasure-deadline=4s"}})
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "secret/", "--name", "secret-case")
	cluster.requireExit(exitSuccess, "put", "secret/1", "message")
	require.Equal(t, exitSuccess, cluster.runNamedDeletes("mixed", "{\"op\":\"delete_range\",\"prefix\":\"chat/a/\"}\n", "secret/1").exitCode)
	require.Equal(t, exitSuccess, cluster.runNamedDeletes("unheld", "", "chat/a/1").exitCode)
	cluster.requireExit(exitSuccess, "purge", "wait", "unheld")

	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	listed := runJSON[struct{ Purges []purgeRecord }](user, "purge", "list", "--prefix", "chat/").Purges
	for _, receipt := range []purgeRecord{runJSON[purgeRecord](user, "purge", "status", "mixed"), listed[1]} {
		require.Equal(t, []string{"mixed", "committed"}, []string{receipt.Name, receipt.State})
		require.Equal(t, "gc_hold", receipt.Delays[0].Reason)
		require.NotContains(t, fmt.Sprint(receipt), "secret")
	}
	cluster.requireExit(exitSuccess, "hold", "release", "secret-case")
	user.requireExit(exitSuccess, "purge", "wait", "mixed")
}
