package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/version"
)

func TestStoppedNodeKeepsItsBallastOnlyOnceItCannotRollBack(t *testing.T) {
	for _, clusterVersion := range []uint32{uint32(version.PersistentBallast) - 1, uint32(version.PersistentBallast)} {
		cluster := startTestCluster(t, 5)
		node := cluster.listFollowers()[0]
		cluster.world.RunFor(time.Second)
		node.store.Scheduler.SetClusterVersion(clusterVersion)
		require.NoError(t, node.store.Close())
		usage, err := node.fileSystem.GetDiskUsage("/data")
		require.NoError(t, err)
		require.Equal(t, version.PersistentBallast.IsEnabled(clusterVersion), usage.BallastBytes > 0, "cluster version %d", clusterVersion)
	}
}
