package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stopOutdatedFollower returns a stopped follower that needs a snapshot, and whose disk holds the shard only once.
func (cluster *testCluster) stopOutdatedFollower() *testNode {
	cluster.fillShard()
	cluster.requestCheckpoints()
	cluster.world.RunFor(time.Minute)
	behind := cluster.listFollowers()[0]
	behind.kill()
	cluster.fillShard()
	cluster.world.RunFor(time.Minute) // Only the newer version of each row remains.
	cluster.fillDisk(behind, 3<<20)
	return behind
}

// A replica that has discarded its tables must rejoin, which needs a quorum of the others.
func TestFollowerThatTheQuorumNeedsKeepsItsOutdatedTables(t *testing.T) {
	cluster := startTestCluster(t, 5)
	behind := cluster.stopOutdatedFollower()
	for _, node := range slices.DeleteFunc(cluster.listFollowers(), func(node *testNode) bool { return node == behind })[:2] {
		node.kill()
	}
	cluster.world.RunFor(5 * time.Second)
	cluster.startNode(behind)
	cluster.world.RunFor(10 * time.Second)
	require.NoError(t, behind.fileSystem.Remove("/data/filler"))
	cluster.waitUntil("a verified replica", time.Minute, behind.isVerified)
	cluster.requireValueOnReplica(behind, "last", cluster.put("last", "value"), "value")
}

func TestShardSurvivesAPowerLossOfThePeersOfAFollowerWithoutTables(t *testing.T) {
	cluster := startTestCluster(t, 5)
	behind := cluster.stopOutdatedFollower()
	cluster.startNode(behind)
	cluster.waitUntil("the removal of the tables", 10*time.Second, func() bool { return len(behind.listTables()) == 0 })
	peers := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node == behind })
	cluster.restartNodes((*testNode).cutPower, peers...)
	cluster.waitUntil("a verified replica", 10*time.Second, behind.isVerified)
	require.Equal(t, "value", cluster.get("first"))
}
