package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/store/volume"
)

func TestEquallySlowFlushesCauseNoSeriesOfTransfers(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.waitForLeader()
	for _, node := range cluster.nodes {
		node.process.SetTaskLatency(env.TaskFlush, simenv.Latency{Min: 2 * time.Second, Max: 8 * time.Second})
	}
	startCount, value := cluster.countElections(), makeIncompressibleValue(100<<10)
	for index, deadline := 0, cluster.world.GetMonotonicTime()+3*time.Minute; cluster.world.GetMonotonicTime() < deadline; index++ {
		cluster.writeWithRetries(cluster.makePut(fmt.Sprint("key", index), value), time.Minute)
		cluster.world.RunFor(100 * time.Millisecond)
	}
	assert.LessOrEqual(t, cluster.countElections()-startCount, uint64(4))
}

func TestSteadilySlowTablesReportAStableDiskFault(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.waitForLeader()
	cluster.repeatOperations(node, 3*time.Second, 5*time.Second, 5*time.Second)
	changeCount, previousFault := 0, ""
	for range 600 {
		cluster.world.RunFor(100 * time.Millisecond)
		if fault := node.store.Disk.GetDiskFault(); fault != previousFault {
			changeCount, previousFault = changeCount+1, fault
		}
	}
	assert.LessOrEqual(knownbug.ExpectFailure(t, "slow-tables-flapping"), changeCount, 1)
}

func TestLongPauseIsADiskFaultOnlyWithoutTableWrites(t *testing.T) {
	cluster := startTestCluster(t, 5)
	paused := cluster.waitForLeader()
	paused.process.SetStalled(env.TaskFlush, true)
	cluster.fillShard()
	cluster.world.RunFor(3 * volume.MaxBurstDelay)
	require.Equal(t, "disk stalled", paused.store.Disk.GetDiskFault())

	file, err := paused.store.volumes.Create("/data/tables/slow")
	require.NoError(t, err)
	for offset := range int64(5) {
		_, err = file.WriteAt([]byte{0}, offset)
		require.NoError(t, err)
		cluster.world.RunFor(volume.MaxBurstDelay)
		require.Empty(t, paused.store.Disk.GetDiskFault())
	}
	require.Greater(t, paused.store.Scheduler.GetPauseDuration(), 5*volume.MaxBurstDelay)
}

func TestLeaderThatKeepsLaggingHandsOverToAFollowerWithRecentLag(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("key", "value")
	stalled, followers := cluster.waitForLeader(), cluster.listFollowers()
	for _, node := range cluster.nodes {
		node.process.SetStalled(env.TaskFlush, true)
	}
	cluster.requestCheckpoints()
	stalled.startSplit()
	cluster.world.RunFor(10 * time.Second)
	for _, node := range followers {
		node.process.SetStalled(env.TaskFlush, false)
	}
	cluster.world.RunFor(5 * time.Second)
	require.Equal(t, stalled.id, cluster.waitForLeader().id)
	cluster.world.RunFor(10 * time.Second)
	require.NotEqual(t, stalled.id, cluster.waitForLeader().id)
}
