package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// If the follower logged more purges than it can flush, the log would keep the segment of each start.
func TestFullFollowerRestartsAfterManyPurges(t *testing.T) {
	t.Parallel()
	for followerIndex := range 4 {
		t.Run(fmt.Sprint("follower ", followerIndex), func(t *testing.T) {
			t.Parallel()
			restartAfterManyPurges(t, followerIndex)
		})
	}
}

func restartAfterManyPurges(t *testing.T, followerIndex int) {
	const purgeCount, restartCount = 10000, 500
	cluster := startFullCluster(t, func(*testCluster) []*testNode { return nil })
	full := cluster.listFollowers()[followerIndex]
	cluster.writeFiller(full, 0)
	cluster.world.RunFor(time.Second)
	for _, node := range cluster.nodes {
		node.store.Scheduler.Budgets.TombstoneBytes, node.store.Scheduler.Budgets.MaxTombstoneBytes = 0, 0
	}
	for index := range purgeCount {
		request := cluster.makeRangeDelete(keyspan.FromKey(fmt.Appendf(nil, "tenant-%0200d", index)))
		require.NotNil(t, cluster.sendRequest(cluster.waitForLeader(), request, time.Second).GetWrite(), "purge %d", index)
	}
	startBytes := full.store.Disk.GetLogReserve(full.store.Disk.GetUsage()) / 8
	for index := range restartCount {
		full.kill()
		cluster.startNode(full)
		cluster.world.RunFor(800 * time.Millisecond)
		require.GreaterOrEqual(t, full.store.Disk.GetUsage().AvailableBytes, startBytes, "restart %d", index)
	}
}

func TestRestartedFollowerLogsNoRowsBeforeItsFirstMaintenance(t *testing.T) {
	cluster := startFullCluster(t, func(*testCluster) []*testNode { return nil })
	full, value := cluster.listFollowers()[0], makeIncompressibleValue(100<<10)
	cluster.fillDisk(full, 1<<20)
	cluster.world.RunFor(time.Second)
	full.kill()
	cluster.put("large", value)
	cluster.startNode(full)
	full.process.SetStalled(env.TaskFlush, true)
	cluster.world.RunFor(2 * time.Second)
	require.Less(t, full.getFileBytes(".log"), len(value))
}

// The tables are larger than the snapshot, but the disk would still lack the log's reservation without them.
func TestFollowerKeepsItsOutdatedTablesIfTheSnapshotCannotFit(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("key", "value")
	cluster.requestCheckpoints()
	full := cluster.listFollowers()[0]
	cluster.fillDisk(full, 1<<20)
	cluster.world.RunFor(time.Second)
	cluster.put("key", "other")
	cluster.world.RunFor(2 * time.Minute)
	require.True(t, full.store.shardsByID[testShardID].isRunning())
}
