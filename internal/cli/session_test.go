package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/session"
)

func TestSessionFileContinuesASessionOfAUserWithThePermission(t *testing.T) {
	t.Parallel()
	cluster, path := startSecureClusterWithOptions(t, local.Options{}), filepath.Join(t.TempDir(), "token")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read,write,range-delete", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	user := commandRunner{t, append([]string{"--user", "app", "--session", path}, cluster.globalArguments...)}
	getMinTimestamp := func(key string) uint64 {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		token, err := session.DecodeToken(string(content))
		require.NoError(t, err)
		return token.GetMinTimestamp(keyspan.FromKey([]byte(key)))
	}
	user.requireExit(exitSuccess, "put", "a/1", "hello")
	require.NotZero(t, getMinTimestamp("a/1"))
	require.Zero(t, getMinTimestamp("a/2"))
	require.Contains(t, user.requireExit(exitPermissionDenied, "get", "a/1").stderr, "session-read")

	cluster.requireExit(exitSuccess, "role", "grant", "chat", "session-read", "--prefix", "a/")
	require.Contains(t, cluster.requireExit(exitSuccess, "role", "list").stdout, "session-read")
	require.Contains(t, user.requireExit(exitSuccess, "get", "a/1").stdout, "hello")
	require.Contains(t, user.requireExit(exitSuccess, "scan", "--prefix", "a/").stdout, "hello")
	require.NotZero(t, getMinTimestamp("a/2"))
	user.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--yes")
	require.NotContains(t, user.requireExit(exitSuccess, "scan", "--prefix", "a/").stdout, "hello")
	user.requireExit(exitInvalidInput, "get", "a/1", "--replica", "1")

	cluster.requireExit(exitSuccess, "role", "revoke", "chat", "session-read", "--prefix", "a/")
	user.requireExit(exitPermissionDenied, "get", "a/1")
	for _, content := range []string{"not a token", session.NewToken(1, 1).Encode()} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.Contains(t, user.runWithInput("", "put", "a/2", "refused").stderr, "session token")
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
	}
	require.NotContains(t, cluster.requireExit(exitSuccess, "get", "a/2").stdout, "refused")
}

func TestSessionFileOfAPredecessorIsAFailedPrecondition(t *testing.T) {
	t.Parallel()
	cluster, path := localtest.StartCluster(t, local.Options{}), filepath.Join(t.TempDir(), "token")
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "first", "--session", path)
	require.NoError(t, cluster.Kill())
	require.NoError(t, cluster.RemoveWitnesses())
	for _, node := range cluster.Nodes[:4] {
		require.NoError(t, cluster.StartProcess(node))
	}
	runner.waitForOutput("status", "UNAVAILABLE", "4 of 5 answer", "'tidemark recover'; missing on node 5;")
	runner.requireExit(exitSuccess, "recover", "--yes")

	refused := runner.requireExit(exitPreconditionFailed, "put", "key", "second", "--session", path)
	require.Contains(t, refused.stderr, "remove the file to start a new session")
	require.Contains(t, runner.requireExit(exitSuccess, "get", "key").stdout, "first")
}
