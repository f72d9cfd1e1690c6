package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// Unlike a tmpfs, a disk takes direct writes of the log. A member that discards a replica writes its log before its loop runs.
func TestRecoverDiscardsReplicasOnADisk(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{Directory: localtest.CreateDiskDirectory(t), SplitKeys: [][]byte{[]byte("m")}})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "value")
	runner.requireExit(exitSuccess, "verify")
	require.NoError(t, cluster.Kill())
	for index, node := range cluster.Nodes {
		if index < 3 {
			require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "tables", "MANIFEST")))
		}
		require.NoError(t, cluster.StartProcess(node))
	}
	runner.waitForOutput("status", "5 of 5 answer", "'tidemark recover'")

	runner.requireExit(exitSuccess, "recover", "--yes")
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
}
