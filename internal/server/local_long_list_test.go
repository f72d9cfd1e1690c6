package server_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// The test writes the cluster.json of an earlier release that stopped before the shards grew: one join address, and two nodes with IDs.
func TestKnownBugLocalClusterThatStoppedBeforeItsShardsGrewTimesOutAfterAReboot(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	rebootNodes(t, cluster)
	added, err := cluster.AddNodes(1)
	require.NoError(t, err)
	added[0].ID = 2
	_, err = cluster.AddNodes(0) // Writes cluster.json.
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	_, err = local.Start(ctx, local.Options{Directory: filepath.Dir(cluster.Nodes[0].DataDirectory)})
	if err != nil {
		require.Error(t, ctx.Err(), "local.Start failed before its timeout: %v", err)
	}
	assert.NoError(knownbug.ExpectFailure(t, "local-long-list"), err)
}
