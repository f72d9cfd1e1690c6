package local

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A replacement needs free space.
func TestStateFileIsReplacedOnlyAfterAChange(t *testing.T) {
	cluster := &Cluster{options: Options{Directory: t.TempDir()}}
	writeState := func() os.FileInfo {
		require.NoError(t, cluster.writeState())
		info, err := os.Stat(cluster.getPath(stateFileName))
		require.NoError(t, err)
		return info
	}
	first := writeState()
	require.True(t, os.SameFile(first, writeState()))
	cluster.state.ZoneCount++
	require.False(t, os.SameFile(first, writeState()))
}
