package store

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// On ext4, root can use more blocks than the volume offers to others, and freed blocks refill that excess first.
func TestNodeStartsAfterRootHasFilledTheReservedBlocks(t *testing.T) {
	tryRestart := func(reservedBytes int64) error {
		cluster := startTestCluster(t, 5)
		cluster.put("key", "value")
		cluster.world.RunFor(5 * time.Second)
		node := cluster.listFollowers()[0]
		node.kill()
		cluster.writeFiller(node, 0)
		node.fileSystem.SetCapacity(64<<20 - reservedBytes)
		return cluster.tryStartNode(node)
	}
	require.NoError(t, tryRestart(0))
	if err := tryRestart(48 << 20); !assert.NoError(knownbug.ExpectFailure(t, "ballast-lost-to-reserved-blocks"), err) {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
}

func TestPurgeFreesADiskThatOneShardNearlyFills(t *testing.T) {
	isFreed := func(capacityPercent int) bool {
		cluster := startClusterWithHistory(t, 20*time.Second)
		node := cluster.listFollowers()[0]
		rowCount := cluster.putTenantRows(1000)
		cluster.requestCheckpoints()
		cluster.world.RunFor(2 * time.Minute)
		tableBytes := node.getFileBytes(".table")
		require.Positive(t, tableBytes)
		require.NoError(t, node.fileSystem.ResizeBallast("/data", 0))
		node.fileSystem.SetCapacity(int64(node.getFileBytes("") * capacityPercent / 100))
		cluster.deleteTenants(2, rowCount, true)
		cluster.world.RunFor(3 * time.Minute)
		return node.getFileBytes(".table") < tableBytes*3/4
	}
	require.True(t, isFreed(140))
	require.True(t, isFreed(120))
}
