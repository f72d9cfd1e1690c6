package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestShardAcceptsPutsWhileAMinorityOfItsDisksIsFull(t *testing.T) {
	const reserveBytes, rowCount = 64 << 20 / 10, 160
	value := makeIncompressibleValue(64 << 10)
	for _, freeBytes := range []int64{reserveBytes - 1<<10, reserveBytes / 3, 0} {
		t.Run(fmt.Sprint(freeBytes), func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			fullNodes := []*testNode{cluster.waitForLeader(), cluster.listFollowers()[0]}
			for _, node := range fullNodes {
				cluster.fillDisk(node, freeBytes)
			}
			cluster.world.RunFor(time.Second)
			var timestamp uint64
			for index := range rowCount { // The rows exceed the reserve.
				timestamp = cluster.put(fmt.Sprint("row", index), value)
				cluster.world.RunFor(50 * time.Millisecond)
			}
			require.NotContains(t, []any{fullNodes[0].store.options.NodeID, fullNodes[1].store.options.NodeID},
				cluster.waitForLeader().store.options.NodeID)
			for _, node := range fullNodes {
				require.GreaterOrEqual(t, int64(node.store.Disk.GetUsage().AvailableBytes), min(freeBytes, reserveBytes/8))
				require.NoError(t, node.fileSystem.Remove("/data/filler"))
			}
			cluster.world.RunFor(time.Minute)
			for _, node := range fullNodes {
				cluster.requireValueOnReplica(node, fmt.Sprint("row", rowCount-1), max(timestamp, cluster.put("last", "value")), value)
			}
		})
	}
}

func TestFollowersBehindOnFullDisksAreNotHealthyVoters(t *testing.T) {
	const reserveBytes = 64 << 20 / 10
	cluster := startTestCluster(t, 5)
	fullNodes := cluster.listFollowers()[:2]
	for _, node := range fullNodes {
		cluster.fillDisk(node, reserveBytes/3)
	}
	cluster.world.RunFor(time.Second)
	cluster.fillShard()
	for range 60 {
		cluster.world.RunFor(time.Second)
		require.Equal(t, 3, cluster.countHealthyVoters())
	}
	for _, node := range fullNodes {
		require.NoError(t, node.fileSystem.Remove("/data/filler"))
	}
	cluster.waitUntil("five healthy voters", time.Minute, func() bool { return cluster.countHealthyVoters() == 5 })
}

func TestPurgeFreesASmallerDiskThatFilledFirst(t *testing.T) {
	const capacityBytes = 8 << 20
	cluster := startClusterWithHistory(t, 20*time.Second)
	for _, node := range cluster.nodes {
		node.fileSystem.SetCapacity(capacityBytes)
	}
	smaller := cluster.listFollowers()[0]
	smaller.fileSystem.SetCapacity(capacityBytes * 2 / 3)
	cluster.deleteTenants(2, cluster.putTenantRows(2000), false)
	cluster.world.RunFor(2 * time.Minute)
	require.Empty(t, cluster.getPutRefusal())
	assert.False(knownbug.ExpectFailure(t, "snapshot-needs-disk-space"), smaller.store.Disk.IsFull())
	smaller.fileSystem.SetCapacity(2 * capacityBytes)
	cluster.world.RunFor(time.Minute)
	cluster.requireValueOnReplica(smaller, "last", cluster.put("last", "value"), "value")
}
