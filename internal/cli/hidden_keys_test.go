package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestRequireEmptyFailsForKeysThatTheUserCannotSee(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{Settings: []string{"--history=2s", "--erasure-deadline=4s"}})
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.waitForExit(exitSuccess, "role", "wait")
	const rangeDelete = "{\"op\":\"delete_range\",\"prefix\":\"chat/a/\"}\n"
	require.Equal(t, exitSuccess, cluster.runNamedDeletes("hidden", rangeDelete, "chat/1", "secret/1").exitCode)
	require.Equal(t, exitSuccess, cluster.runNamedDeletes("visible", rangeDelete, "chat/1").exitCode)
	cluster.requireExit(exitSuccess, "put", "secret/1", "newer")

	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	result := user.requireExit(exitPermissionDenied, "purge", "wait", "hidden", "--require-empty")
	require.NotContains(t, result.stdout+result.stderr, "secret")
	require.Nil(t, runJSON[purgeRecord](user, "purge", "status", "hidden").HasNewerRows)
	user.requireExit(exitSuccess, "purge", "wait", "hidden")
	user.requireExit(exitSuccess, "purge", "wait", "visible", "--require-empty")
	cluster.requireExit(exitCheckFailed, "purge", "wait", "hidden", "--require-empty")

	cluster.requireExit(exitSuccess, "put", "chat/1", "newer")
	user.requireExit(exitCheckFailed, "purge", "wait", "hidden", "--require-empty")
}
