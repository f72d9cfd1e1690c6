package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica"
)

func TestSharedCorruptTableStaysUntilEachOfItsShardsHasALeader(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	value := makeIncompressibleValue(100 << 10)
	cluster.put("a", value)
	cluster.put("p", value)
	cluster.requestCheckpoints()
	damaged := cluster.listFollowers()[0]
	// Tables may use 50 KiB more, which is less than a compaction or a snapshot of either part needs.
	cluster.fillDisk(damaged, int64(damaged.store.Disk.GetLogReserve(env.DiskUsage{TotalBytes: 64 << 20}))+50<<10)
	cluster.splitShard("m", childID)
	cluster.world.RunFor(time.Second)
	sharedPath := damaged.findLargestTable()
	cluster.filterReplicaMessages(func(from, _ *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		return 0, from != damaged || message.Shard != childID
	})
	damaged.reportCorruption(testShardID)
	damaged.reportCorruption(childID)
	cluster.world.RunFor(5 * time.Second)
	require.Contains(t, damaged.listTables(), sharedPath)

	cluster.world.SetFilter(nil)
	cluster.waitUntil("the rebuild", 10*time.Second, func() bool { return damaged.store.GetStats().InstalledSnapshots == 2 })
	for _, key := range []string{"a", "p"} {
		cluster.requireValueOnReplica(damaged, key, cluster.sendToLeader(cluster.makeDelete(key+"2")).Write.CommitTimestamp, value)
	}
}

// The recovery election needs every voter, so the follower must keep its replica although no snapshot fits.
func TestFollowerWithoutRoomForASnapshotVotesAfterAPowerLoss(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.requestCheckpoints()
	behind := cluster.listFollowers()[0]
	behind.kill()
	cluster.fillShard()
	cluster.world.RunFor(time.Minute)
	cluster.fillDisk(behind, 2<<20)
	cluster.startNode(behind)
	cluster.world.RunFor(3 * time.Second)
	require.Zero(t, behind.store.stats.InstalledSnapshots)
	for _, node := range cluster.nodes {
		node.cutPower()
	}
	cluster.fillDisk(behind, 2<<20) // The filler was not synced.
	cluster.startNodes()
	require.Equal(t, "value", cluster.get("first"))
}

// The replica does not fit above the reserve, as it would not if the node had caught up from its own files.
func TestLostReplicaIsRebuiltIntoTheReserve(t *testing.T) {
	const reserveBytes = 64 << 20 / 10
	for name, freeBytes := range map[string]int64{"the snapshot takes the disk below it": reserveBytes + 200<<10, "the kept log does": reserveBytes - 100<<10} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.erasureDeadline = time.Hour // Erasure would truncate the logs.
			cluster.restartNodes((*testNode).kill, cluster.nodes...)
			cluster.put("key", makeIncompressibleValue(200<<10))
			cluster.world.RunFor(time.Second)
			damaged := cluster.listFollowers()[0]
			damaged.kill()
			cluster.fillShard()
			removeFiles("MANIFEST")(damaged)
			cluster.fillDisk(damaged, freeBytes)
			cluster.waitForLeader().store.sender.BytesPerSecond = 512 << 10 // The disk is measured during the transfer.
			cluster.startNode(damaged)
			require.Equal(t, uint64(reserveBytes), damaged.store.Disk.GetReserve(env.DiskUsage{TotalBytes: 64 << 20}))
			cluster.world.RunFor(20 * time.Second)
			assert.True(t, damaged.isVerified())
			cluster.put("during", "value")
			require.NoError(t, damaged.fileSystem.Remove("/data/filler"))
			cluster.waitUntil("the rebuild", time.Minute, damaged.isVerified)
			cluster.requireValueOnReplica(damaged, "row399", cluster.put("later", "value"), makeIncompressibleValue(8<<10))
		})
	}
}
