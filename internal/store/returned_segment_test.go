package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/raftlog"
)

// limitFreeSpace leaves the node freeBytes on its disk.
func (node *testNode) limitFreeSpace(t *testing.T, freeBytes int64) {
	require.NoError(t, node.fileSystem.ResizeBallast("/data", 0))
	usage, err := node.fileSystem.GetDiskUsage("/data")
	require.NoError(t, err)
	node.fileSystem.SetCapacity(int64(usage.TotalBytes-usage.AvailableBytes) + freeBytes)
}

func (cluster *testCluster) requireLastSegmentWrites() {
	for _, key := range []string{"zeroth", "first", "second"} {
		require.Equal(cluster.t, "acknowledged", cluster.get(key), key)
	}
	require.NotEmpty(cluster.t, cluster.get("row399"))
}

func TestReturnedSegmentIsUsedWithSpaceForOneCopy(t *testing.T) {
	cluster := startTestCluster(t, 5)
	holders := cluster.acknowledgeInLastSegments(true)
	var restorers []func()
	for _, node := range holders {
		node.limitFreeSpace(t, node.store.log.GetBytes()*3/2)
		restorers = append(restorers, node.removeAndSave(t, absentFiles["middle segment"](node)...))
	}
	cluster.startNodes()
	cluster.world.RunFor(time.Second)
	for index, node := range holders {
		node.kill()
		restorers[index]()
		cluster.startNode(node)
	}
	cluster.recoverShard()
	cluster.requireLastSegmentWrites()
}

func TestNodeWithoutSpaceForACopyKeepsItsLog(t *testing.T) {
	damages := map[string]func(*testNode) func(){
		"absent":    func(node *testNode) func() { return node.removeAndSave(t, absentFiles["middle segment"](node)...) },
		"truncated": func(node *testNode) func() { return node.truncateAndSave(t, absentFiles["middle segment"](node)[0]) },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			for _, node := range cluster.acknowledgeInLastSegments(true) {
				node.limitFreeSpace(t, node.store.log.GetBytes()/4)
				restoreFile, expectedPaths := damage(node), node.listFiles(".log")
				cluster.startNode(node)
				cluster.world.RunFor(time.Second)
				node.kill()
				require.Subset(t, node.listFiles(".log"), expectedPaths)
				require.NoError(t, node.fileSystem.ResizeBallast("/data", 0)) // It has taken the space of the absent file.
				restoreFile()
			}
			cluster.startNodes()
			cluster.recoverShard()
			cluster.requireLastSegmentWrites()
		})
	}
}

func TestNodeWithoutSpaceForAReturnedSegmentDoesNotIgnoreIt(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.acknowledgeInLastSegments(true) {
		expectedIndex := node.store.shardsByID[testShardID].replica.GetLogGroup().GetLastIndex()
		restoreFiles := node.removeAndSave(t, absentFiles["every segment"](node)...)
		cluster.startNode(node)
		node.kill()
		restoreFiles()
		node.limitFreeSpace(t, 64<<10)
		cluster.startNode(node)
		require.Equal(t, expectedIndex, node.store.shardsByID[testShardID].replica.GetLogGroup().GetLastIndex())
		node.kill()
		node.fileSystem.SetCapacity(memfs.DefaultCapacityBytes)
	}
	cluster.startNodes()
	cluster.recoverShard()
	cluster.requireLastSegmentWrites()
}

func TestAcceptedLossKeepsTheValidPrefixWithoutSpaceForACopy(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.acknowledgeInLastSegments(true)[0]
	logBytes := node.store.log.GetBytes()
	expectedBytes := node.store.shardsByID[testShardID].replica.GetLogGroup().GetBytes()
	node.removeAndSave(t, absentFiles["middle segment"](node)...)
	node.writeFile(t, testAcceptancePath, nil)
	node.limitFreeSpace(t, logBytes/2)
	cluster.startNode(node)
	require.Greater(t, node.store.shardsByID[testShardID].replica.GetLogGroup().GetBytes(), expectedBytes/2, "the valid prefix stays")
}

func TestReturnedFirstSegmentJoinsALogThatHasAdvanced(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.erasureDeadline = time.Hour // Erasure would take a checkpoint of the parent.
	cluster.restartNodes((*testNode).kill, cluster.nodes...)
	cluster.splitShard("m", childID)
	cluster.world.RunFor(10 * time.Second)
	holders := cluster.acknowledgeInParentLog()
	parentKey := func(node *testNode) raftlog.GroupKey {
		return raftlog.GroupKey{ShardID: testShardID, ReplicaID: node.store.shardsByID[testShardID].replicaID}
	}
	var restorers []func()
	var secondPaths []string
	for _, node := range holders {
		paths := node.listFiles(".log")
		restorers, secondPaths = append(restorers, node.removeAndSave(t, paths[:len(paths)-3]...)), append(secondPaths, paths[len(paths)-3])
		cluster.startNode(node)
		require.NotNil(t, node.store.log.FindKeptGroup(parentKey(node)))
	}
	value := makeIncompressibleValue(8 << 10)
	for index := range 400 {
		cluster.put(fmt.Sprintf("row%03d", index), value)
		cluster.world.RunFor(5 * time.Millisecond)
	}
	cluster.put("undamaged", "acknowledged")
	for index, node := range holders {
		node.kill()
		require.NotContains(t, node.listFiles(".log"), secondPaths[index])
		restorers[index]()
	}
	cluster.startNodes()
	cluster.recoverShard()
	for _, key := range []string{"a0", "a1", "a2", "undamaged"} {
		require.Equal(t, "acknowledged", cluster.get(key), key)
	}
}

// acknowledgeInParentLog kills two followers, and writes "a0" to "a2" to one segment each on the other
// nodes, which it kills and returns. The child's checkpoint covers the first segment.
func (cluster *testCluster) acknowledgeInParentLog() []*testNode {
	followers := cluster.listFollowers()
	holders := []*testNode{cluster.waitForLeader(), followers[0], followers[1]}
	followers[2].kill()
	followers[3].kill()
	for index := range 3 {
		cluster.put(fmt.Sprint("a", index), "acknowledged")
		cluster.restartNodes((*testNode).kill, holders...)
	}
	cluster.put("z", "value")
	cluster.world.RunFor(time.Second)
	for _, node := range holders {
		node.process.Post(node.store.shardsByID[testShardID+1].replica.RequestCheckpoint)
	}
	cluster.world.RunFor(time.Second)
	for _, node := range holders {
		node.kill()
	}
	return holders
}

func TestInterruptedCopyContinuesInItsSpace(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.acknowledgeInLastSegments(true)[0]
	expectedIndex := node.store.shardsByID[testShardID].replica.GetLogGroup().GetLastIndex()
	node.limitFreeSpace(t, node.store.log.GetBytes()*3/2)
	restoreFile := node.removeAndSave(t, absentFiles["middle segment"](node)...)
	require.NoError(t, node.fileSystem.SyncDirectory("/data/log"))
	for mutationCount := 0; ; mutationCount++ {
		node.fileSystem.FailAfter(mutationCount)
		err := cluster.tryStartNode(node)
		hasFailed := node.fileSystem.HasFailed()
		node.cutPower()
		if !hasFailed {
			require.NoError(t, err)
			break
		}
	}
	restoreFile()
	cluster.startNode(node)
	require.True(t, node.store.log.HasSetAsideFiles())
	require.Equal(t, expectedIndex, node.store.shardsByID[testShardID].replica.GetLogGroup().GetLastIndex())
}

func TestNewTableDoesNotTakeTheNameOfAnAbsentOne(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("a", "value")
	cluster.world.RunFor(time.Second)
	cluster.requestCheckpoints()
	cluster.world.RunFor(time.Second)
	node := cluster.listFollowers()[0]
	node.kill()
	absentPaths := node.listFiles(".table")
	require.NotEmpty(t, absentPaths)
	removeFiles(".table", "MANIFEST")(node)
	cluster.startNode(node)
	cluster.requireValueOnReplica(node, "a", cluster.put("b", "value"), "value")
	require.NotEmpty(t, node.listFiles(".table"))
	for _, path := range absentPaths {
		require.NotContains(t, node.listFiles(".table"), path)
	}
}
