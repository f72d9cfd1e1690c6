package store

import (
	"fmt"
	"slices"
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

// The rows exceed the space of both followers, so only two copies outlast the leader.
func TestShardWhoseRowsFitOnThreeDisksSurvivesAFailover(t *testing.T) {
	cluster := startTestCluster(t, 5)
	fullNodes := cluster.listFollowers()[:2]
	for _, node := range fullNodes {
		cluster.writeFiller(node, 0)
	}
	cluster.world.RunFor(time.Second)
	cluster.fillShard()
	cluster.waitForLeader().kill()
	cluster.world.RunFor(10 * time.Second)
	isServed := slices.ContainsFunc(cluster.nodes, func(node *testNode) bool {
		return cluster.sendRequest(node, makeGet("first", 0), 5*time.Second).GetGet() != nil
	})
	assert.True(knownbug.ExpectFailure(t, "spent-followers-block-failover"), isServed)
	require.NoError(t, fullNodes[0].fileSystem.Remove("/data/filler"))
	cluster.world.RunFor(10 * time.Second)
	require.Equal(t, "value", cluster.get("first"))
}

func TestPurgeFreesASmallerDiskThatFilledFirst(t *testing.T) {
	const capacityBytes = 8 << 20
	for _, smallerBytes := range []int64{capacityBytes * 2 / 3, capacityBytes * 80 / 100, capacityBytes * 88 / 100} {
		for _, tenantCount := range []int{1, 2, 3} {
			t.Run(fmt.Sprint(smallerBytes, " bytes, ", tenantCount, " tenants"), func(t *testing.T) {
				t.Parallel()
				cluster := startClusterWithHistory(t, 20*time.Second)
				for _, node := range cluster.nodes {
					node.fileSystem.SetCapacity(capacityBytes)
				}
				smaller := cluster.listFollowers()[0]
				smaller.fileSystem.SetCapacity(smallerBytes)
				cluster.deleteTenants(tenantCount, cluster.putTenantRows(2000), false)
				cluster.world.RunFor(2 * time.Minute)
				require.Empty(t, cluster.getPutRefusal())
				assert.False(t, smaller.store.Disk.IsFull())
				smaller.fileSystem.SetCapacity(2 * capacityBytes)
				cluster.world.RunFor(time.Minute)
				cluster.requireValueOnReplica(smaller, "last", cluster.put("last", "value"), "value")
			})
		}
	}
}

func TestShardSurvivesAPowerLossAfterAFollowerHasDiscardedItsOutdatedTables(t *testing.T) {
	cluster := startTestCluster(t, 5)
	behind := cluster.stopOutdatedFollower()
	filler, err := behind.fileSystem.Open("/data/filler")
	require.NoError(t, err)
	require.NoError(t, filler.Sync())
	require.NoError(t, behind.fileSystem.SyncDirectory("/data"))
	cluster.startNode(behind)
	cluster.waitUntil("the removal of the tables", 10*time.Second, func() bool { return len(behind.listTables()) == 0 })
	require.Zero(t, behind.store.stats.InstalledSnapshots)
	for _, node := range cluster.nodes {
		node.cutPower()
	}
	cluster.startNodes()
	cluster.waitUntil("a verified replica", 10*time.Second, behind.isVerified)
	require.Equal(t, "value", cluster.get("first"))
}
