package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/raftlog"
)

// absentFiles select the files that a start lacks. The node has at least three segments.
var absentFiles = map[string]func(*testNode) []string{
	"tables":         func(node *testNode) []string { return node.listFiles(".table") },
	"manifest":       func(node *testNode) []string { return node.listFiles("MANIFEST") },
	"every segment":  func(node *testNode) []string { return node.listFiles(".log") },
	"first segments": func(node *testNode) []string { return node.listFiles(".log")[:len(node.listFiles(".log"))-2] },
	"middle segment": func(node *testNode) []string { return node.listFiles(".log")[len(node.listFiles(".log"))-2:][:1] },
	"last segment":   func(node *testNode) []string { return node.listFiles(".log")[len(node.listFiles(".log"))-1:] },
}

// acknowledgeInLastSegments writes "first" and "second" on the three nodes that it returns, and kills all five. The
// other two are behind the start of those logs if arePeersBehind is set.
func (cluster *testCluster) acknowledgeInLastSegments(arePeersBehind bool) []*testNode {
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	holders := []*testNode{leader, followers[0], followers[1]}
	if !arePeersBehind {
		cluster.fillShard()
		cluster.world.RunFor(time.Second)
	}
	followers[2].kill()
	followers[3].kill()
	if arePeersBehind {
		cluster.fillShard()
	}
	for _, key := range []string{"zeroth", "first", "second"} {
		for _, node := range holders {
			node.kill()
			cluster.startNode(node)
		}
		cluster.put(key, "acknowledged")
	}
	for _, node := range holders {
		node.kill()
	}
	return holders
}

// truncateAndSave leaves the first half of the file, as an unfinished copy does.
func (node *testNode) truncateAndSave(t *testing.T, path string) (restoreFile func()) {
	contents := node.fileSystem.ReadFile(path)
	restoreFile = node.removeAndSave(t, path)
	node.writeFile(t, path, contents[:len(contents)/2])
	return restoreFile
}

func TestFileThatIsAbsentOnThreeNodesForOneStartLosesNoWrite(t *testing.T) {
	damages := map[string]func(*testNode) (restoreFiles func()){
		"truncated manifest": func(node *testNode) func() { return node.truncateAndSave(t, testManifestPath) },
		"truncated segment":  func(node *testNode) func() { return node.truncateAndSave(t, absentFiles["middle segment"](node)[0]) },
	}
	for name, selectPaths := range absentFiles {
		damages[name] = func(node *testNode) func() { return node.removeAndSave(t, selectPaths(node)...) }
	}
	for name, damage := range damages {
		for peers, arePeersBehind := range map[string]bool{"current peers": false, "lagging peers": true} {
			t.Run(name+"/"+peers, func(t *testing.T) {
				cluster := startTestCluster(t, 5)
				holders := cluster.acknowledgeInLastSegments(arePeersBehind)
				var restorers []func()
				for _, node := range holders {
					restorers = append(restorers, damage(node))
				}
				for range 2 {
					cluster.startNodes()
					cluster.world.RunFor(10 * time.Second)
					for _, node := range cluster.nodes {
						node.kill()
					}
				}
				for _, restoreFiles := range restorers {
					restoreFiles()
				}
				cluster.startNodes()
				cluster.recoverShard()
				for _, key := range []string{"zeroth", "first", "second"} {
					require.Equal(t, "acknowledged", cluster.get(key), key)
				}
				require.NotEmpty(t, cluster.get("row399"))
			})
		}
	}
}

func TestSetAsideSegmentsAreRemovedAfterTheRepair(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.acknowledgeInLastSegments(false)[0]
	restoreFile := node.removeAndSave(t, absentFiles["middle segment"](node)...)
	oldPaths := node.listFiles(".log")
	cluster.startNode(node)
	require.Subset(t, node.listFiles(".log"), oldPaths)
	require.Zero(t, node.store.Watermarks.GetErasedThrough(), "the segments may hold any version")
	node.kill()
	cluster.startNodes()
	cluster.requireValueOnReplica(node, "second", cluster.put("third", "value"), "acknowledged")
	cluster.waitUntil("the removal", 10*time.Second, func() bool { return !node.store.Repair.HasKeptFiles() })
	for _, path := range oldPaths {
		require.NotContains(t, node.listFiles(".log"), path)
	}

	node.kill()
	restoreFile() // It is too late, and must not damage the new log.
	cluster.startNode(node)
	require.Zero(t, node.store.GetStats().CorruptReplicas)
	require.True(t, node.store.log.GetStats().IsWitnessed)
	cluster.waitUntil("the removal", 10*time.Second, func() bool { return !node.store.Repair.HasKeptFiles() })
}

// Every voter is needed, and the only undamaged holder does not know that the entry before the other two logs is committed.
func TestTwoKeptLogsAreRepairedWithoutALeaderOrAnOperator(t *testing.T) {
	for _, name := range []string{"tables", "manifest"} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			leader, followers := cluster.waitForLeader(), cluster.listFollowers()
			followers[2].kill()
			followers[3].kill()
			cluster.put("first", "acknowledged")
			followers[1].cutPower()
			damaged, baseIndex := []*testNode{leader, followers[0]}, leader.store.shardsByID[testShardID].replica.GetCommitIndex()
			for _, node := range damaged {
				node.process.Post(node.store.log.Rotate)
			}
			cluster.sendRequest(leader, cluster.makePut("second", "uncommitted"), 100*time.Millisecond)
			for _, node := range damaged {
				running := node.store.shardsByID[testShardID].replica
				cluster.waitUntil("the apply", 5*time.Second, func() bool { return running.GetState().AppliedIndex >= baseIndex })
				node.process.Post(running.RequestCheckpoint)
				cluster.waitUntil("the checkpoint", time.Second, func() bool { return running.GetCheckpointState().AppliedIndex == baseIndex })
				node.process.Post(func() { running.GetLogGroup().CommitAndTruncate(baseIndex) })
				cluster.waitUntil("the retirement", time.Second, func() bool { return node.store.log.GetStats().SegmentCount == 1 })
			}
			for _, node := range cluster.nodes {
				node.cutPower()
			}
			for _, node := range damaged {
				node.removeAndSave(t, absentFiles[name](node)...)
			}
			cluster.startNodes()
			require.Less(t, followers[1].store.shardsByID[testShardID].replica.GetCommitIndex(), baseIndex)
			require.Equal(t, "acknowledged", cluster.get("first"))
			cluster.requireValueOnReplica(leader, "first", cluster.put("third", "value"), "acknowledged")
		})
	}
}

func TestOrphanLogRecordsItsLossOnce(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.splitShard("m", childID)
	cluster.put("z", "value")
	cluster.world.RunFor(time.Second)
	node := cluster.listFollowers()[0]
	key := raftlog.GroupKey{ShardID: childID, ReplicaID: node.store.shardsByID[childID].replicaID}
	node.kill()
	removeFiles("MANIFEST")(node)
	cluster.startNode(node)
	node.store.checkNewReplica = func(created NewReplica) error {
		if created.ShardID == childID {
			return errors.New("refused")
		}
		return nil
	}
	cluster.put("a", "value")
	cluster.waitUntil("the repair of the parent", 10*time.Second, func() bool { return node.store.Repair.Loss.IsComplete(testShardID) })
	cluster.world.RunFor(time.Second)
	node.kill()
	cluster.startNode(node)
	require.NotNil(t, node.store.log.FindKeptGroup(key))
	require.True(t, node.store.Repair.Loss.IsComplete(testShardID))
	require.True(t, node.store.Repair.Loss.IsAffected(childID))

	cluster.requireValueOnReplica(node, "z", cluster.put("y", "value"), "value")
	cluster.world.RunFor(time.Second)
	require.Nil(t, node.store.log.FindKeptGroup(key))
	require.Empty(t, node.store.Repair.ListOrphanLogKeys())
}

func TestSecondCorruptManifestKeepsTheFirst(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.acknowledgeOnThreeNodes()[0]
	corruptFiles("MANIFEST")(node)
	expected := slices.Clone(node.fileSystem.ReadFile(testManifestPath))
	cluster.startNode(node)
	node.kill()
	corruptFiles("MANIFEST")(node)
	cluster.startNodes()
	require.Equal(t, expected, node.fileSystem.ReadFile(testManifestPath+".damaged"))

	cluster.put("second", "value")
	cluster.waitUntil("the removal", 10*time.Second, func() bool { return !node.store.engine.HasKeptFiles() })
	require.Empty(t, append(node.listFiles(".damaged"), node.listFiles(".damaged.2")...))
}

// The copy may have acknowledged writes that the original lacks, exactly as if the original were a restored backup.
func TestSoleVoterBehindItsWitnessServesAfterTheStepsThatItsErrorNames(t *testing.T) {
	cluster, node := startSoleVoter(t)
	node.kill()
	original := node.fileSystem.Clone()
	cluster.startNode(node)
	cluster.put("on the copy", "value")
	node.kill()
	node.fileSystem = original
	err := cluster.tryStartNode(node)
	require.ErrorContains(t, err, testAcceptancePath+". The shards then wait for `tidemark recover`")
	node.kill()
	node.writeFile(t, testAcceptancePath, nil)
	cluster.startNode(node)
	cluster.recoverShard()
	cluster.requireLoggedWrites()
}

// A peer's snapshot lets the three holders apply and checkpoint their logs without a leader. The manifests that return replace those checkpoints.
func TestManifestsThatReturnAfterLaterCheckpointsLoseNoWrite(t *testing.T) {
	for _, name := range []string{"old log", "large log", "absent tables"} {
		t.Run(name, func(t *testing.T) {
			cluster, holders := startClusterWithThreeHolders(t, name == "large log")
			keys := []string{"a", "b", "c"}
			for _, key := range keys {
				cluster.put(key, "acknowledged")
				for _, node := range holders { // Each key gets its own segment.
					node.kill()
					cluster.startNode(node)
				}
			}
			var restorers []func()
			var savedIndex uint64
			for _, node := range holders {
				savedIndex = max(savedIndex, node.store.shardsByID[testShardID].replica.GetCheckpointState().AppliedIndex)
				node.kill()
				restoreManifest := node.removeAndSave(t, testManifestPath)
				if restorers = append(restorers, restoreManifest); name == "absent tables" { // The whole directory is copied again later.
					restoreManifest()
					restorers = append(restorers, node.removeAndSave(t, node.listFiles(".table")...))
				}
			}
			cluster.startNodes()
			cluster.world.RunFor(5 * time.Second)
			for _, node := range holders {
				node.process.Post(node.store.shardsByID[testShardID].replica.RequestCheckpoint)
			}
			if name == "large log" {
				for range 3 {
					cluster.fillShard()
				}
				cluster.world.RunFor(5 * time.Second)
				for _, node := range holders {
					require.Less(t, node.store.log.GetBytes(), 2*node.store.options.Budgets.LogBytes, "the shard without a leader pins the log")
				}
			}
			cluster.world.RunFor(time.Minute)
			require.Nil(t, cluster.findLeader(testShardID))
			for _, node := range holders {
				require.Greater(t, node.store.shardsByID[testShardID].replica.GetCheckpointState().AppliedIndex, savedIndex)
				if name == "absent tables" {
					require.Less(t, node.store.log.GetPinnedSegmentAge(), 30*time.Second, "the shard without a leader delays the erasure of other shards")
				}
			}

			for _, node := range cluster.nodes {
				node.kill()
			}
			for _, restoreFile := range restorers {
				restoreFile()
			}
			cluster.startNodes()
			cluster.recoverShard()
			for _, key := range keys {
				require.Equal(t, "acknowledged", cluster.get(key), key)
			}
		})
	}
}

// startClusterWithThreeHolders stops the test shard's other two voters. With hasChild, only two holders have the shard of the keys from "m".
func startClusterWithThreeHolders(t *testing.T, hasChild bool) (cluster *testCluster, holders []*testNode) {
	if !hasChild {
		cluster = startTestCluster(t, 5)
		holders = append([]*testNode{cluster.waitForLeader()}, cluster.listFollowers()...)
	} else {
		cluster = startTestCluster(t, 6)
		cluster.splitShard("m", testShardID+1)
		cluster.world.RunFor(time.Second)
		leader, followers := cluster.waitForLeader(), cluster.listFollowers()
		cluster.moveReplica(followers[0], cluster.nodes[5])
		cluster.world.RunFor(time.Second)
		followers[0].kill()
		holders = append([]*testNode{leader, cluster.nodes[5]}, followers[1:]...)
	}
	holders[3].kill()
	holders[4].kill()
	return cluster, holders[:3]
}
