package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestRoleIsReportedMissingOnlyOnceEveryNodeEnforcesItsDeletion(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{NodeCount: 3})
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read", "--prefix", "chat/")
	require.NoError(t, cluster.Nodes[2].Kill())
	cluster.waitForExit(exitSuccess, "role", "grant", "other", "read", "--prefix", "other/")
	for range 2 {
		require.Contains(t, cluster.requireExit(exitOutcomeUnknown, "role", "delete", "chat").stderr, "have not confirmed")
	}
	require.NoError(t, cluster.StartProcess(cluster.Nodes[2]))
	require.NoError(t, cluster.WaitUntilReady(t.Context(), cluster.Nodes...))
	cluster.waitForExit(exitInvalidInput, "role", "delete", "chat")
}
