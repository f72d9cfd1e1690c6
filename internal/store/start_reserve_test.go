package store

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func listOneFollower(cluster *testCluster) []*testNode { return cluster.listFollowers()[:1] }

// raiseFloor does what the replica messages of a cluster that takes cutoffs do, for duration.
func (cluster *testCluster) raiseFloor(node *testNode, duration time.Duration) {
	const interval = 250 * time.Millisecond
	for range duration / interval {
		node.process.Post(func() { node.store.host.RaiseFloor(node.store.options.Clock.GetPhysicalTime()) })
		cluster.world.RunFor(interval)
	}
}

func TestCheckpointRetriesLeaveTheSpaceForAStart(t *testing.T) {
	cluster := startFullCluster(t, listOneFollower)
	full := listOneFollower(cluster)[0]
	local := full.store.shardsByID[testShardID].replica
	full.process.Post(local.RequestCheckpoint)
	cluster.raiseFloor(full, time.Minute)
	require.True(t, local.IsCheckpointing())
	cluster.requireSpaceForStart()
	full.fileSystem.SetCapacity(1 << 30)
	cluster.waitUntil("the checkpoint", 5*time.Second, func() bool { return !local.IsCheckpointing() })
}

// Without a log budget the floor is not synced, but the next vote writes all that was appended.
func TestFloorRecordsLeaveTheSpaceForAFailover(t *testing.T) {
	cluster := startFullCluster(t, listThreeFollowers)
	cluster.spendLogBudget()
	for _, node := range listThreeFollowers(cluster) {
		cluster.raiseFloor(node, 10*time.Minute)
	}
	cluster.waitForLeader().kill()
	require.Equal(t, "value", cluster.get("key"))
	cluster.requireSpaceForStart()
}

// The two followers fall behind while the other three log entries, and cannot catch up with the next leader.
func TestShardWithTwoFullFollowersSurvivesAFailover(t *testing.T) {
	cluster := startFullCluster(t, func(cluster *testCluster) []*testNode { return cluster.listFollowers()[:2] })
	cluster.removeTombstoneBudget()
	for index := range 1000 {
		request := cluster.makeRangeDelete(keyspan.FromKey(fmt.Appendf(nil, "tenant-%0200d", index)))
		require.NotNil(t, cluster.sendRequest(cluster.waitForLeader(), request, time.Second).GetWrite())
	}
	cluster.waitForLeader().kill()
	cluster.world.RunFor(10 * time.Second)
	isServed := slices.ContainsFunc(cluster.nodes, func(node *testNode) bool {
		return cluster.sendRequest(node, makeGet("key", 0), 5*time.Second).GetGet() != nil
	})
	assert.True(knownbug.ExpectFailure(t, "spent-followers-block-failover"), isServed)

	for _, node := range cluster.nodes {
		node.fileSystem.SetCapacity(1 << 30)
	}
	require.Equal(t, "value", cluster.get("key"))
}

func TestNodeStartsWithoutFreeSpace(t *testing.T) {
	cluster := startTestCluster(t, 5)
	written, full := cluster.put("key", "value"), cluster.listFollowers()[0]
	cluster.world.RunFor(time.Second)
	full.kill()
	cluster.fillDisk(full, 0)
	_ = cluster.tryStartNode(full) // It may free the zeros at the end of the log, which the other program then takes.
	full.kill()
	require.NoError(t, full.fileSystem.Remove("/data/filler"))
	cluster.fillDisk(full, 0)
	err := cluster.tryStartNode(full)
	if !assert.NoError(knownbug.ExpectFailure(t, "start-needs-free-space"), err) {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}

	full.kill()
	require.NoError(t, full.fileSystem.Remove("/data/filler"))
	cluster.startNode(full)
	require.NoError(t, full.store.log.GetStats().Corruption)
	cluster.requireValueOnReplica(full, "key", written, "value")
}
