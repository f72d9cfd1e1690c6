package store

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
)

func (node *testNode) listFiles(suffix string) []string {
	return slices.DeleteFunc(node.fileSystem.ListFiles(), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func corruptFiles(suffix string) func(*testNode) {
	return func(node *testNode) {
		for _, name := range node.listFiles(suffix) {
			// A start reads the header of a log or a manifest, and the footer of a table.
			node.fileSystem.Corrupt(name, 20)
			node.fileSystem.Corrupt(name, int64(len(node.fileSystem.ReadFile(name)))-1)
		}
	}
}

func removeFiles(suffixes ...string) func(*testNode) {
	return func(node *testNode) {
		for _, suffix := range suffixes {
			for _, name := range node.listFiles(suffix) {
				_ = node.fileSystem.Remove(name) // It was just listed.
			}
		}
	}
}

var damages = map[string]func(*testNode){
	"corrupt tables":              corruptFiles(".table"),
	"corrupt log":                 corruptFiles(".log"),
	"corrupt manifest":            corruptFiles("MANIFEST"),
	"missing log":                 removeFiles(".log"),
	"missing manifest":            removeFiles("MANIFEST"),
	"missing manifest and tables": removeFiles("MANIFEST", ".table"),
	"replaced volumes":            removeFiles("MANIFEST", ".table", ".log"),
}

// acknowledgeOnThreeNodes overwrites "first" on the nodes that it returns, and kills all five.
func (cluster *testCluster) acknowledgeOnThreeNodes() []*testNode {
	cluster.fillShard()
	cluster.world.RunFor(time.Second)
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	followers[2].kill()
	followers[3].kill()
	cluster.put("first", "acknowledged")
	holders := []*testNode{leader, followers[0], followers[1]}
	for _, node := range holders {
		node.kill()
	}
	return holders
}

func (cluster *testCluster) startNodes() {
	for _, node := range cluster.nodes {
		cluster.startNode(node)
	}
}

func (cluster *testCluster) requireWaitForOperator(damaged []*testNode) {
	// The second start finds repaired files, and no witness.
	for range 2 {
		cluster.world.RunFor(10 * time.Second)
		require.Nil(cluster.t, cluster.findLeader(testShardID))
		for _, node := range cluster.nodes {
			info, isFound := node.findReplica(testShardID)
			require.True(cluster.t, isFound)
			require.Equal(cluster.t, slices.Contains(damaged, node), info.HasLostData)
			node.cutPower()
		}
		cluster.startNodes()
	}
	cluster.recoverOn(cluster.nodes)
	require.NotEmpty(cluster.t, cluster.get("row000"))

	// The recovery ends the loss, so the next power failure needs no operator.
	cluster.world.RunFor(3 * time.Second)
	for _, node := range cluster.nodes {
		node.cutPower()
	}
	cluster.startNodes()
	require.NotEmpty(cluster.t, cluster.get("row000"))
}

func TestThreeDamagedDisksWaitForOperator(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			holders := cluster.acknowledgeOnThreeNodes()
			for _, node := range holders {
				damage(node)
			}
			cluster.startNodes()
			cluster.requireWaitForOperator(holders)
		})
	}
}

func TestThreeRollbacksThatWitnessesRevealWaitForOperator(t *testing.T) {
	cluster := startTestCluster(t, 5)
	oldCopies := map[identity.NodeID]*memfs.FS{}
	cluster.fillShard()
	for _, node := range cluster.nodes {
		oldCopies[node.id] = node.fileSystem.Clone()
	}
	holders := cluster.acknowledgeOnThreeNodes()
	for _, node := range holders {
		node.fileSystem = oldCopies[node.id]
	}
	cluster.startNodes()
	cluster.requireWaitForOperator(holders)
}

func TestThreeReplicasThatFindCorruptionWhileRunningWaitForOperator(t *testing.T) {
	cluster := startTestCluster(t, 5)
	holders := cluster.acknowledgeOnThreeNodes()
	for _, node := range holders {
		cluster.startNode(node)
	}
	require.Equal(t, "acknowledged", cluster.get("first"))
	for _, node := range holders {
		node.process.Post(func() {
			node.store.Scrubber.ReportStorageError(node.store.shardsByID[testShardID].replica.GetMachine(), lsm.ErrCorruption)
		})
	}
	cluster.world.RunFor(time.Second)
	for _, node := range cluster.nodes {
		if !slices.Contains(holders, node) {
			cluster.startNode(node)
		}
	}
	cluster.requireWaitForOperator(holders)
}

func TestTwoDamagedDisksAreRebuiltWithoutOperator(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			holders := cluster.acknowledgeOnThreeNodes()
			for _, node := range cluster.nodes {
				node.cutPower()
			}
			damage(holders[0])
			damage(holders[1])
			cluster.startNodes()
			require.Equal(t, "acknowledged", cluster.get("first"))
			commitTimestamp := cluster.put("second", "value")
			for _, node := range holders {
				cluster.requireValueOnReplica(node, "first", commitTimestamp, "acknowledged")
			}
		})
	}
}

func TestNodeWithoutPeersKeepsTablesOfCorruptManifest(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.fillShard()
	node := cluster.nodes[0]
	node.kill()
	node.isAlone = true
	corruptFiles("MANIFEST")(node)
	expected := node.fileSystem.ListFiles()
	require.ErrorIs(t, cluster.tryStartNode(node), lsm.ErrCorruption)
	require.Equal(t, expected, node.fileSystem.ListFiles())
}

// The table or the manifest cannot be written while a lagging replica receives a snapshot.
func TestSnapshotThatFindsDiskFullLosesNothing(t *testing.T) {
	for _, failedSuffix := range []string{".table", "MANIFEST.tmp"} {
		t.Run(failedSuffix, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			lagging := cluster.listFollowers()[0]
			before, _ := lagging.findReplica(testShardID)
			lagging.kill()
			commitTimestamp := cluster.fillShard()
			cluster.startNode(lagging)
			failureCount := 0
			lagging.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
				// An open manifest has the name under which it was created.
				if operation != memfs.OperationWrite || !strings.HasSuffix(path, failedSuffix) {
					return nil
				}
				failureCount++
				return fmt.Errorf("injected: %w", syscall.ENOSPC)
			})
			cluster.waitUntil("three failures", 10*time.Second, func() bool { return failureCount >= 3 })
			var after ReplicaInfo
			cluster.waitUntil("a running replica", time.Second, func() (isFound bool) {
				after, isFound = lagging.findReplica(testShardID)
				return isFound
			})
			require.GreaterOrEqual(t, after.LastIndex, before.LastIndex)
			require.GreaterOrEqual(t, after.Term, before.Term)
			require.True(t, after.IsIntact)

			lagging.fileSystem.SetInjector(nil)
			cluster.requireValueOnReplica(lagging, "first", commitTimestamp, "value")
			require.Equal(t, uint64(1), lagging.store.GetStats().InstalledSnapshots)
		})
	}
}

// giveLossRecord makes node one that has lost data and has been repaired. From then on it cannot save
// its loss record, as if every power loss came just before that.
func (cluster *testCluster) giveLossRecord(node *testNode) {
	node.process.Post(func() { node.store.Repair.RecordShardLoss(identity.DirectoryShardID, func() {}) })
	cluster.world.RunFor(time.Second)
	node.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.Contains(path, "data-loss") {
			return fmt.Errorf("injected: %w", syscall.ENOSPC)
		}
		return nil
	})
}

func (cluster *testCluster) cutPowerAndRestart() {
	for _, node := range cluster.nodes {
		node.cutPower()
		node.fileSystem.SetInjector(nil)
	}
	cluster.startNodes()
}

func (cluster *testCluster) splitShard(key string, childID identity.ShardID) {
	leader := cluster.waitForLeader()
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte(key)}, []identity.ShardID{childID}, done)
	})
}

func TestEarlierLossDoesNotAffectTheChildOfASplit(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		cluster.giveLossRecord(node)
	}
	cluster.splitShard("g", testShardID+1)
	cluster.put("last", "value")
	cluster.world.RunFor(time.Second)
	cluster.cutPowerAndRestart()
	require.Equal(t, "value", cluster.get("last"))
}

func TestLossOfAChildOutlastsTheSpanOfItsParent(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	node := cluster.listFollowers()[0]
	cluster.giveLossRecord(node)
	node.fileSystem.SetInjector(nil)
	cluster.splitShard("g", childID)
	cluster.put("last", "value")
	cluster.world.RunFor(time.Second)
	for _, other := range cluster.nodes {
		if other != node {
			other.kill()
		}
	}
	node.process.Post(func() {
		node.store.Scrubber.ReportStorageError(node.store.shardsByID[childID].replica.GetMachine(), lsm.ErrCorruption)
	})
	cluster.world.RunFor(time.Second)
	node.cutPower()
	cluster.startNode(node)
	require.True(t, node.store.Repair.Loss.IsAffected(childID))
	require.False(t, node.store.Repair.Loss.IsAffected(testShardID))
}

func TestEarlierLossDoesNotAffectAVoterThatMovedIn(t *testing.T) {
	cluster := startTestCluster(t, 6)
	leader, target := cluster.waitForLeader(), cluster.nodes[5]
	cluster.giveLossRecord(target)
	info, _ := leader.findReplica(testShardID)
	replaced := info.Descriptor.FindReplica(cluster.listFollowers()[0].id).GetReplicaID()
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, target.id, replaced, done)
	})
	isVoter := func() bool {
		info, _ := leader.findReplica(testShardID)
		return info.Descriptor.FindReplica(target.id).IsVoter()
	}
	cluster.world.RunFor(3 * time.Second)
	require.False(t, isVoter(), "the replica became a voter while its node's file counted it as lost")

	target.fileSystem.SetInjector(nil)
	cluster.waitUntil("the promotion", 5*time.Second, isVoter)
	target.cutPower()
	cluster.startNode(target)
	require.False(t, target.store.Repair.Loss.IsAffected(testShardID))
}
