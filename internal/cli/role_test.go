package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoleIsDeletedWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.requireExit(exitSuccess, "scan", "--prefix", "chat/", "--user", "app")
	require.NoError(t, cluster.Nodes[2].Kill())
	cluster.waitForExit(exitSuccess, "role", "grant", "other", "read", "--prefix", "other/")
	cluster.requireExit(exitSuccess, "role", "delete", "chat")
	cluster.requireExit(exitPermissionDenied, "scan", "--prefix", "chat/", "--user", "app")
	require.Contains(t, cluster.requireExit(exitInvalidInput, "role", "delete", "chat").stderr, "does not exist")
}
