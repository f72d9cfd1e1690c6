package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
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
	cluster := startFullCluster(t, func(cluster *testCluster) []*testNode {
		cluster.put("large", makeIncompressibleValue(2*fullDiskFreeBytes))
		cluster.world.RunFor(time.Second)
		return listOneFollower(cluster)
	})
	full := listOneFollower(cluster)[0]
	local := full.store.shardsByID[testShardID].replica
	full.process.Post(local.RequestCheckpoint)
	cluster.raiseFloor(full, time.Minute)
	require.True(t, local.IsCheckpointing())
	cluster.requireSpaceForStart()
	full.fileSystem.SetCapacity(1 << 30)
	cluster.waitUntil("the checkpoint", 5*time.Second, func() bool { return !local.IsCheckpointing() })
}

func TestFloorRecordsLeaveTheSpaceForAFailover(t *testing.T) {
	cluster := startFullCluster(t, listThreeFollowers)
	cluster.logManyReads()
	for _, node := range listThreeFollowers(cluster) {
		cluster.raiseFloor(node, 10*time.Minute)
	}
	cluster.waitForLeader().kill()
	require.Equal(t, "value", cluster.get("key"))
	cluster.requireSpaceForStart()
}

// The next leader needs both followers, so they must have logged every purge.
func TestShardWithTwoFullFollowersSurvivesAFailover(t *testing.T) {
	cluster := startFullCluster(t, func(*testCluster) []*testNode { return nil })
	for _, node := range cluster.listFollowers()[:2] {
		cluster.writeFiller(node, 0)
	}
	cluster.world.RunFor(time.Second)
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
	assert.True(t, isServed)

	for _, node := range cluster.nodes {
		node.fileSystem.SetCapacity(1 << 30)
	}
	require.Equal(t, "value", cluster.get("key"))
}

func TestNodeStartsWithoutFreeSpace(t *testing.T) {
	cluster := startTestCluster(t, 5)
	written, full := cluster.put("key", "value"), cluster.listFollowers()[0]
	cluster.world.RunFor(time.Second)
	for range 10 { // The other program takes what each start frees.
		full.kill()
		cluster.writeFiller(full, 0)
		cluster.startNode(full)
		cluster.waitUntil("a verified replica", 10*time.Second, full.isVerified)
	}
	require.NoError(t, full.store.log.GetStats().Corruption)
	cluster.requireValueOnReplica(full, "key", written, "value")
}
