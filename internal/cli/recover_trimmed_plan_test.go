package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/server/formation"
)

// readStoredPlans returns the bytes of the two files in which node can have a plan.
func readStoredPlans(t *testing.T, node *local.Node) string {
	var stored formation.NodeIdentity
	encoded, err := os.ReadFile(filepath.Join(node.DataDirectory, formation.IdentityFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &stored))
	state, _ := os.ReadFile(filepath.Join(node.DataDirectory, recovery.FileName)) // A node that has joined lacks it at first.
	return string(stored.Seed) + string(state)
}

func TestPurgedBoundLeavesThePlansOfMembersAndOfAJoinedNode(t *testing.T) {
	t.Parallel()
	const key = "people/customer-name"
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, Settings: quickErasureSettings})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", key, "value")
	runner.requireExit(exitSuccess, "shard", "split", key)
	runner.requireExit(exitSuccess, "verify")
	cutPower(runner, cluster, cluster.Nodes[:2]...)
	successorID := runRecovery(runner)
	added, err := cluster.AddNodes(1)
	require.NoError(t, err)
	require.NoError(t, cluster.StartNodes(t.Context(), added...))
	members := []*local.Node{cluster.Nodes[0], cluster.Nodes[1], added[0]}
	for _, member := range members {
		require.Contains(t, readStoredPlans(t, member), key)
	}

	runner.requireExit(exitSuccess, "recover", "finish", "--yes")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "people/", "--name", "erasure", "--yes")
	runner.requireExit(exitSuccess, "purge", "wait", "erasure", "--timeout", "2m")
	for _, member := range members {
		require.NotContains(t, readStoredPlans(t, member), key)
	}

	cutPower(runner, cluster, members[1:]...)
	require.NotEqual(t, successorID, runRecovery(runner))
	runner.requireExit(exitSuccess, "put", key, "value")
	runner.waitForOutput("purge status erasure", "erased")
}
