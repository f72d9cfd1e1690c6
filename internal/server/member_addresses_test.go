package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// The only node in --join has no replica, and starts last.
func TestMembersFindEachOtherAtNewAddresses(t *testing.T) {
	t.Parallel()
	options := local.Options{NodeCount: 6, MemoryBytes: 6 * 256 << 20, Settings: []string{"--disable-balancing=true"}}
	old := localtest.StartCluster(t, options)
	require.NoError(t, old.Kill())
	options.Directory = t.TempDir()
	for _, node := range old.Nodes {
		require.NoError(t, os.Rename(node.DataDirectory, filepath.Join(options.Directory, filepath.Base(node.DataDirectory))))
	}
	var joinAddress string
	options.ConfigureProcess = func(_ *local.Node, process *local.Process) {
		index := slices.IndexFunc(process.Arguments, func(argument string) bool { return strings.HasPrefix(argument, "--join=") })
		process.Arguments[index] = "--join=" + joinAddress
	}
	cluster, err := local.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Kill()) })
	joinAddress = cluster.Nodes[5].Address
	for _, node := range cluster.Nodes[:5] {
		require.NoError(t, cluster.StartProcess(node))
		waitForLogText(t, node, "node started")
	}
	require.NoError(t, cluster.StartNodes(newStartContext(t), cluster.Nodes...))
	require.NoError(t, cluster.WaitUntilAvailable(newStartContext(t)))
}
