package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
)

// removeStaleWitnesses removes those of an interrupted run, which would prove that the unpacked nodes have lost data.
func removeStaleWitnesses(t *testing.T, directory string) {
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
