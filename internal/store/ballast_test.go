package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppedNodeKeepsItsBallast(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.listFollowers()[0]
	cluster.world.RunFor(time.Second)
	require.NoError(t, node.store.Close())
	usage, err := node.fileSystem.GetDiskUsage("/data")
	require.NoError(t, err)
	require.Positive(t, usage.BallastBytes)
}
