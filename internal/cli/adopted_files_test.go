package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// emptyOwnerFiles makes a stopped node adopt its files again, and returns the name of its owner files.
func emptyOwnerFiles(t *testing.T, node *local.Node) string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*", "OWNER-*"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 0))
	}
	return filepath.Base(paths[0])
}

func addForeignRow(t *testing.T, node *local.Node, ownerFileName string) {
	options := lsm.Options{FS: osfs.New(), Directory: filepath.Join(node.DataDirectory, "tables")}
	_, err := fmt.Sscanf(ownerFileName, "OWNER-cluster-%d-node-%d", &options.Ownership.ClusterID, &options.Ownership.NodeID)
	require.NoError(t, err)
	engine, recovered, err := lsm.Open(options)
	require.NoError(t, err)
	data := recovered[len(recovered)-1]
	data.Tree.Put([]byte("foreign"), []byte("row"), data.Tree.GetStats().GCThreshold+1, tombstone.RequestID{})
	require.NoError(t, data.Tree.BeginCheckpoint(data.Metadata, 0, 0).Publish())
	require.NoError(t, engine.Close())
}

func TestUpgradedClusterServesOnlyIfItsReplicasAreEqual(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "own", "row")
	require.NoError(t, cluster.Kill())
	for _, node := range cluster.Nodes {
		emptyOwnerFiles(t, node)
	}
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	require.Equal(t, []string{"own=row"}, runner.readRows("get", "own"))

	require.NoError(t, cluster.Kill())
	for index, node := range cluster.Nodes {
		ownerFileName := emptyOwnerFiles(t, node)
		if index == 0 {
			addForeignRow(t, node, ownerFileName)
		}
		require.NoError(t, cluster.StartProcess(node))
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		result := runner.runWithInput("", "get", "foreign", "--timeout", "3s")
		assert.Empty(t, result.stdout)
		assert.Contains(collect, result.stderr, "was upgraded with a file of another cluster")
	}, time.Minute, 50*time.Millisecond)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Regexp(collect, `(?s)^UNAVAILABLE.*was upgraded with a file of another cluster`, runner.runWithInput("", "status").stdout)
	}, time.Minute, 50*time.Millisecond)
}

func TestSoleVoterServesNoRowOfAnAdoptedForeignFile(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner, node := newCommandRunner(t, cluster), cluster.Nodes[0]
	runner.requireExit(exitSuccess, "put", "own", "row")
	require.NoError(t, cluster.Kill())
	addForeignRow(t, node, emptyOwnerFiles(t, node))
	require.NoError(t, cluster.StartProcess(node))
	runner.waitForExit(exitSuccess, "status")
	assert.NotEqual(knownbug.ExpectFailure(t, "known-foreign-file"), exitSuccess, runner.runWithInput("", "get", "foreign").exitCode)
}
