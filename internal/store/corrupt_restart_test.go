package store

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// tableDamages damage a part of the table at path that a start does not read by default.
var tableDamages = map[string]func(node *testNode, path string){
	"flipped bit": func(node *testNode, path string) {
		node.fileSystem.Corrupt(path, int64(len(node.fileSystem.ReadFile(path))/2))
	},
	"bad sector": func(node *testNode, path string) {
		node.fileSystem.SetInjector(func(operation memfs.Operation, readPath string) error {
			if operation == memfs.OperationRead && readPath == path {
				return syscall.EIO
			}
			return nil
		})
	},
}

// startClusterWithLargeTable returns a cluster in which each node has a table of many blocks.
func startClusterWithLargeTable(t *testing.T) *testCluster {
	cluster := startTestClusterWithMemory(t, 5, 128<<20)
	for index := range 20 {
		cluster.put(fmt.Sprintf("row%03d", index), makeIncompressibleValue(64<<10))
	}
	cluster.requestCheckpoints()
	return cluster
}

// scrubUntilCorrupt returns when the scrub has stopped the node's replica and recorded that.
func (cluster *testCluster) scrubUntilCorrupt(node *testNode) {
	cluster.waitUntil("the detection", time.Minute, func() bool {
		node.store.Scrubber.SetPeriod(node.store.Scrubber.Period)
		return len(node.store.Repair.ListCorruptShards()) > 0 && node.store.shardsByID[testShardID].state != shardBusy
	})
}

func TestRestartDoesNotCancelTheRebuildOfACorruptReplica(t *testing.T) {
	for name, damage := range tableDamages {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithLargeTable(t)
			damaged := cluster.listFollowers()[0]
			path := damaged.findLargestTable()
			cluster.connectGroups(cluster.listFollowers()[1:])
			damage(damaged, path)
			cluster.scrubUntilCorrupt(damaged)
			for range 2 {
				damaged.cutPower()
				cluster.startNode(damaged)
				require.Equal(t, []identity.ShardID{testShardID}, damaged.store.Repair.ListCorruptShards())
				require.Positive(t, damaged.store.GetStats().CorruptReplicas)
				cluster.world.RunFor(time.Second)
			}
			cluster.connectGroups(cluster.nodes)
			cluster.waitUntil("the rebuild", 10*time.Second, damaged.isVerified)
			require.EqualValues(t, 1, damaged.store.GetStats().InstalledSnapshots)

			damaged.kill()
			cluster.startNode(damaged)
			require.Zero(t, damaged.store.GetStats().CorruptReplicas)
			require.NotContains(t, damaged.listTables(), path)
			require.Empty(t, damaged.store.Repair.Loss.ListSuspectTables())
		})
	}
}

func TestRestartUsesTablesThatAreReadableAgain(t *testing.T) {
	cluster := startClusterWithLargeTable(t)
	cluster.put("logged", "acknowledged")
	cluster.connectGroups()
	for _, node := range cluster.nodes {
		tableDamages["bad sector"](node, node.findLargestTable())
		cluster.scrubUntilCorrupt(node)
		node.kill()
		node.fileSystem.SetInjector(nil)
	}
	cluster.connectGroups(cluster.nodes)
	cluster.startNodes()
	cluster.recoverShard()
	require.Equal(t, "acknowledged", cluster.get("logged"))
	require.NotEmpty(t, cluster.get("row010"))
}

func TestThreeReplicasThatFindCorruptionKeepTheLastCopiesOfAWrite(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithLargeTable(t)
			leader, followers := cluster.waitForLeader(), cluster.listFollowers()
			followers[2].kill()
			followers[3].kill()
			cluster.put("first", "acknowledged")
			cluster.connectGroups()
			for _, node := range []*testNode{leader, followers[0], followers[1]} {
				tableDamages["flipped bit"](node, node.findLargestTable())
				cluster.scrubUntilCorrupt(node)
				if isRestarted {
					node.cutPower()
					cluster.startNode(node)
				}
			}
			cluster.connectGroups(cluster.nodes)
			cluster.startNode(followers[2])
			cluster.startNode(followers[3])
			cluster.recoverShard()
			require.Equal(t, "acknowledged", cluster.get("first"))
			require.NotEmpty(t, cluster.get("row010"))
		})
	}
}

// The former leader resumes with the belief that it leads, and lacks the write.
func TestSnapshotOfADeposedLeaderDoesNotReplaceAKeptLog(t *testing.T) {
	cluster := startClusterWithLargeTable(t)
	deposed, followers := cluster.waitForLeader(), cluster.listFollowers()
	holders := followers[:3]
	cluster.connectGroups(holders, []*testNode{deposed, followers[3]})
	deposed.process.Pause()
	cluster.put("first", "acknowledged")
	for _, node := range holders {
		node.reportCorruption(testShardID)
	}
	cluster.world.RunFor(time.Second)
	cluster.connectGroups(cluster.nodes)
	former := deposed.store.shardsByID[testShardID].replica
	require.True(t, former.IsLeader())
	deposed.process.Resume()
	deposed.process.Post(func() {
		for _, node := range holders {
			former.HandleMessage(&replica.Message{Kind: replica.KindMissing, Shard: testShardID, From: node.store.shardsByID[testShardID].replicaID, To: former.GetID()})
		}
	})
	cluster.recoverShard()
	require.Equal(t, "acknowledged", cluster.get("first"))
}

func (node *testNode) findLargestTable() string {
	return slices.MaxFunc(node.listTables(), func(left, right string) int {
		return len(node.fileSystem.ReadFile(left)) - len(node.fileSystem.ReadFile(right))
	})
}
