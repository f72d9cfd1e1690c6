package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stopFollowerOnTightDisk calls fillShard fillCount times, and kills a follower whose disk is just above its reserve of 16 MiB.
func stopFollowerOnTightDisk(t *testing.T, fillCount int) (*testCluster, *testNode) {
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	cluster.erasureDeadline = time.Hour // Erasure would truncate the logs.
	cluster.restartNodes((*testNode).kill, cluster.nodes...)
	for range fillCount {
		cluster.fillShard()
	}
	node := cluster.listFollowers()[0]
	cluster.fillDisk(node, 16<<20+256<<10)
	cluster.world.RunFor(time.Second)
	require.False(t, node.store.Disk.IsFull())
	node.kill()
	return cluster, node
}

// corruptLastSegment damages one byte in the middle of the last segment's batches.
func (node *testNode) corruptLastSegment(t *testing.T) {
	path := absentFiles["last segment"](node)[0]
	require.True(t, node.fileSystem.Corrupt(path, int64(len(bytes.TrimRight(node.fileSystem.ReadFile(path), "\x00"))/2)))
}

func TestCorruptLogIsRepairedWithoutSpaceForACopy(t *testing.T) {
	cluster, node := stopFollowerOnTightDisk(t, 5)
	node.corruptLastSegment(t)
	cluster.startNode(node)
	cluster.waitUntil("the repair", time.Minute, node.isVerified)
	cluster.waitUntil("the removal", time.Minute, func() bool { return !node.store.Repair.HasKeptFiles() })
	node.kill()
	cluster.startNode(node)
	require.Zero(t, node.store.GetStats().CorruptReplicas)
	cluster.requireValueOnReplica(node, "first", cluster.sendToLeader(cluster.makeDelete("second")).Write.CommitTimestamp, "value")
}

func TestCorruptLogIsRepairedWithoutSpaceForACopyAndTheBacklog(t *testing.T) {
	cluster, node := stopFollowerOnTightDisk(t, 3)
	for range 3 {
		cluster.fillShard()
	}
	node.corruptLastSegment(t)
	cluster.startNode(node)
	require.True(t, node.store.log.HasSetAsideFiles())
	cluster.world.RunFor(time.Minute)
	require.True(t, node.isVerified(), "the replica has caught up")
}

func TestSetAsideSegmentsStayOnAFullDiskWithoutAQuorum(t *testing.T) {
	cluster, node := stopFollowerOnTightDisk(t, 3)
	node.corruptLastSegment(t)
	cluster.connectGroups([]*testNode{node, cluster.waitForLeader()})
	cluster.startNode(node)
	node.limitFreeSpace(t, 8<<20)
	expectedPaths := node.listFiles(".log")
	expectedPaths = expectedPaths[:len(expectedPaths)-1]
	cluster.world.RunFor(time.Minute)
	require.True(t, node.store.Disk.IsFull())
	require.Subset(t, node.listFiles(".log"), expectedPaths)
	require.True(t, node.store.log.HasSetAsideFiles(), "a leader without a quorum may lack committed entries")
}
