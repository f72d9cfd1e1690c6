package store

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// requireBoundedRestarts restarts nodes together, more often than fullDiskFreeBytes has space for segments.
// It returns the changes of the first node's usable bytes after 2 and 22 restarts.
func (cluster *testCluster) requireBoundedRestarts(nodes []*testNode, stopNode func(*testNode)) (changeAfter2, changeAfter22 int64) {
	for _, node := range nodes { // A power loss would otherwise remove the filler.
		filler, err := node.fileSystem.Open("/data/filler")
		require.NoError(cluster.t, err)
		require.NoError(cluster.t, errors.Join(filler.Sync(), filler.Close(), node.fileSystem.SyncDirectory("/data")))
	}
	restartNodes := func(restartCount int) (availableBytes uint64) {
		for range restartCount {
			for _, node := range nodes {
				stopNode(node)
			}
			for _, node := range nodes {
				cluster.startNode(node)
			}
			cluster.world.RunFor(5 * time.Second)
		}
		usage, err := nodes[0].fileSystem.GetDiskUsage("/data")
		require.NoError(cluster.t, err)
		return usage.AvailableBytes + usage.BallastBytes
	}
	initialBytes := restartNodes(0)
	changeAfter2 = int64(restartNodes(2) - initialBytes)
	changeAfter22 = int64(restartNodes(20) - initialBytes)
	for index := range 130 {
		require.GreaterOrEqual(cluster.t, restartNodes(1), initialBytes, "restart %d", 23+index)
	}
	require.GreaterOrEqual(cluster.t, changeAfter22, int64(0))
	require.True(cluster.t, nodes[0].store.Disk.RefusesPointDeletes(), "the disk is still full")
	return changeAfter2, changeAfter22
}

func TestRestartsOnAFullDiskUseNoSpaceForGood(t *testing.T) {
	for nodeName, selectNodes := range map[string]func(*testCluster) []*testNode{"one follower": listOneFollower, "all nodes": listAllNodes} {
		for stopName, stopNode := range map[string]func(*testNode){"kill": (*testNode).kill, "power loss": (*testNode).cutPower} {
			t.Run(nodeName+"/"+stopName, func(t *testing.T) {
				cluster := startFullCluster(t, listAllNodes)
				require.NotNil(t, cluster.writeUntilRefused(1000, func(key string) *pb.Request {
					return cluster.makeRangeDelete(keyspan.FromKey([]byte(key)))
				}))
				changeAfter2, changeAfter22 := cluster.requireBoundedRestarts(selectNodes(cluster), stopNode)
				require.GreaterOrEqual(t, changeAfter22, 2*changeAfter2)
				require.Equal(t, "value", cluster.get("key"))
			})
		}
	}
}

// No checkpoint can cover the last entry, so it would keep its segment and all later ones.
func TestRestartsWithoutAQuorumKeepSpaceAndUncommittedEntries(t *testing.T) {
	cluster := startFullCluster(t, func(cluster *testCluster) []*testNode { return nil })
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	for _, node := range followers {
		node.kill()
	}
	require.Nil(t, cluster.sendRequest(leader, cluster.makePut("uncommitted", "value"), 100*time.Millisecond))
	getLastIndex := func() uint64 { return leader.store.shardsByID[testShardID].replica.GetLogGroup().GetLastIndex() }
	lastIndex := getLastIndex()
	require.Greater(t, lastIndex, leader.store.shardsByID[testShardID].replica.GetCommitIndex())
	cluster.fillDisk(leader, fullDiskFreeBytes)
	cluster.world.RunFor(time.Second)

	cluster.requireBoundedRestarts([]*testNode{leader}, (*testNode).kill)
	require.Equal(t, lastIndex, getLastIndex())
	for _, node := range followers[:2] { // Only the longest log can win among these three.
		cluster.startNode(node)
	}
	require.Equal(t, "value", cluster.get("key"))
	require.Equal(t, "value", cluster.get("uncommitted"))
}

// The log keeps the value, and so every later segment, until a flush that needs part of the log's reservation.
func TestRestartsFlushIntoTheLogReservation(t *testing.T) {
	const freeBytes = 1 << 20
	cluster := startFullCluster(t, func(*testCluster) []*testNode { return nil })
	value := makeIncompressibleValue(freeBytes / 3)
	written, node := cluster.put("large", value), cluster.listFollowers()[0]
	cluster.world.RunFor(time.Second)
	cluster.fillDisk(node, freeBytes)
	cluster.world.RunFor(time.Second)
	require.Less(t, node.getFileBytes(".table"), len(value))
	for range 60 {
		node.kill()
		cluster.startNode(node)
		cluster.world.RunFor(5 * time.Second)
	}
	require.Less(t, node.getFileBytes(".log"), freeBytes/8)
	cluster.requireValueOnReplica(node, "large", written, value)
}
