package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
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

func TestRoleIsReportedMissingOnlyOnceEveryShardEnforcesItsDeletion(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{NodeCount: 4, ReplicationFactor: 3, Settings: []string{"--disable-balancing=true"}})
	cluster.requireExit(exitSuccess, "shard", "move", "2", "--from", "1", "--to", "4", "--timeout", "2m")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read", "--prefix", "chat/")
	stopped := cluster.Nodes[2:] // The directory keeps its quorum, and the data shard does not.
	for _, node := range stopped {
		require.NoError(t, node.Kill())
	}
	cluster.waitForExit(exitSuccess, "role", "grant", "other", "read", "--prefix", "other/")
	for range 2 {
		cluster.requireExit(exitOutcomeUnknown, "role", "delete", "chat", "--timeout", "15s")
	}
	startProcesses(t, cluster.Cluster, stopped...)
	cluster.waitForExit(exitInvalidInput, "role", "delete", "chat")
}
