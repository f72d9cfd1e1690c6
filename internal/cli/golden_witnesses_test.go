package cli

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
)

func reserveGoldenCluster(t *testing.T, directory string) {
	reserveArchive(t, "golden-cluster", directory)
}

// reserveArchive excludes concurrent runs with lockName, which would share ports or witnesses, until the test ends.
// It removes the witnesses of an interrupted run, which would prove that the unpacked nodes have lost data.
func reserveArchive(t *testing.T, lockName, directory string) {
	var lock net.Listener
	require.Eventually(t, func() bool {
		var err error
		lock, err = net.Listen("unix", "@tidemark-"+lockName)
		return err == nil
	}, 10*time.Minute, 50*time.Millisecond)
	t.Cleanup(func() { require.NoError(t, lock.Close()) })
	paths, err := filepath.Glob(filepath.Join(directory, "*", "IDENTITY"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		var stored struct {
			ClusterID identity.ClusterID `json:"cluster_id,string"`
			NodeID    identity.NodeID    `json:"node_id"`
		}
		encoded, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &stored))
		require.NoError(t, os.RemoveAll(raftlog.GetWitnessPath(stored.ClusterID, stored.NodeID)))
	}
}
