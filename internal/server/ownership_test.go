package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestNodeRefusesTheTablesOrLogOfAnotherNode(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	node, peer, foreign := cluster.Nodes[0], cluster.Nodes[1], localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	require.NoError(t, errors.Join(node.Kill(), peer.Kill(), foreign.Kill()))
	for _, name := range []string{"tables", "log"} {
		path := filepath.Join(node.DataDirectory, name)
		require.NoError(t, os.Rename(path, path+".saved"))
		for _, owner := range []*local.Node{foreign, peer} {
			require.NoError(t, os.Symlink(filepath.Join(owner.DataDirectory, name), path))
			require.ErrorContains(t, cluster.StartNodes(newStartContext(t), node), name+" belongs to another node")
			require.NoError(t, os.Remove(path))
		}
		require.NoError(t, os.Rename(path+".saved", path))
	}
	require.NoError(t, cluster.StartNodes(newStartContext(t), node, peer))
}
