package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func (cluster *testCluster) moveReplica(from, to *testNode) {
	leader := cluster.waitForLeader()
	descriptor := leader.getDescriptor(testShardID)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, descriptor.Generation, to.id, descriptor.FindReplica(from.id).GetReplicaID(), done)
	})
	cluster.waitUntil("the move", 10*time.Second, func() bool { return from.store.shardsByID[testShardID] == nil })
	cluster.world.RunFor(3 * time.Second)
}

// restoreEarlierReplica moves a replica away and back, and acknowledges a write on its node and two others. It then stops
// every voter, and gives that node the manifest and the tables of its first replica. undoRestore returns the current manifest.
func (cluster *testCluster) restoreEarlierReplica() (damaged *testNode, undoRestore func()) {
	spare := cluster.nodes[5]
	damaged = cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node != cluster.waitForLeader() })]
	oldFiles := readAllFiles(damaged.fileSystem)
	cluster.moveReplica(damaged, spare)
	cluster.moveReplica(spare, damaged)
	spare.kill()
	cluster.nodes = cluster.nodes[:5]
	others := slices.DeleteFunc(cluster.listFollowers(), func(node *testNode) bool { return node == damaged })
	others[0].kill()
	others[1].kill()
	cluster.put("first", "acknowledged")
	for _, node := range cluster.nodes {
		node.kill()
	}
	manifest := readAllFiles(damaged.fileSystem)[testManifestPath]
	for path, contents := range oldFiles {
		if strings.HasPrefix(path, "/data/tables/") {
			damaged.writeFile(cluster.t, path, []byte(contents))
		}
	}
	return damaged, func() { damaged.writeFile(cluster.t, testManifestPath, []byte(manifest)) }
}

func TestManifestWithAnEarlierReplicaRecordsALossAndKeepsTheLog(t *testing.T) {
	for _, startCount := range []int{1, 2} {
		t.Run(fmt.Sprint(startCount, " starts"), func(t *testing.T) {
			cluster := startTestCluster(t, 6)
			damaged, undoRestore := cluster.restoreEarlierReplica()
			for range startCount {
				cluster.startNode(damaged)
				cluster.world.RunFor(10 * time.Second)
				assert.True(t, damaged.store.Repair.Loss.IsAffected(testShardID), "no loss is recorded")
				damaged.kill()
			}
			undoRestore()
			cluster.startNode(damaged)
			cluster.world.RunFor(time.Second)
			info, isFound := damaged.findReplica(testShardID)
			require.True(t, isFound)
			require.True(t, damaged.hasBytes("acknowledged"))
			require.Equal(t, cluster.getHighestLogIndex(), info.LastIndex, "the replica has lost entries")
		})
	}
}

// getHighestLogIndex starts the stopped nodes, cut off from each other.
func (cluster *testCluster) getHighestLogIndex() (lastIndex uint64) {
	cluster.connectGroups()
	for _, node := range cluster.nodes {
		node.kill()
		cluster.startNode(node)
		info, _ := node.findReplica(testShardID)
		lastIndex = max(lastIndex, info.LastIndex)
	}
	return lastIndex
}

func TestManifestWithAnEarlierReplicaIsRepaired(t *testing.T) {
	cluster := startTestCluster(t, 6)
	damaged, _ := cluster.restoreEarlierReplica()
	cluster.startNodes()
	cluster.requireValueOnReplica(damaged, "first", cluster.put("later", "value"), "acknowledged")
	cluster.waitUntil("the repair", 10*time.Second, func() bool {
		return damaged.isVerified() && !damaged.store.Repair.Loss.IsAffected(testShardID) && len(damaged.store.Repair.ListOrphanLogKeys()) == 0
	})
}
