package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/raftlog"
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

// The leader's checkpoint precedes the end of the follower's log, as that of a new leader can.
func TestFollowerWithoutTablesKeepsItsVoteAndEntries(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.put("first", "value")
			cluster.requestCheckpoints()
			cluster.put("second", "value")
			cluster.world.RunFor(time.Second)
			followers := cluster.listFollowers()
			getLog := func(node *testNode) *raftlog.Group { return node.store.shardsByID[testShardID].replica.GetLogGroup() }
			voter := followers[slices.IndexFunc(followers, func(node *testNode) bool { return getLog(node).GetHardState().Vote != 0 })]
			expected, lastIndex := getLog(voter).GetHardState(), getLog(voter).GetLastIndex()
			cluster.connectGroups(slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node == voter }))
			cluster.put("third", "value")
			voter.process.Post(func() { voter.store.stopUntilSnapshot(voter.store.shardsByID[testShardID].replica, errOutdatedTables) })
			cluster.waitUntil("the removal of the tables", 10*time.Second, func() bool { return len(voter.listTables()) == 0 })
			if restarts {
				voter.kill()
				cluster.startNode(voter)
			}
			cluster.connectGroups(cluster.nodes)
			cluster.waitUntil("a snapshot", 10*time.Second, func() bool { return voter.store.GetStats().InstalledSnapshots > 0 })
			actual := getLog(voter).GetHardState()
			require.Equal(t, [2]uint64{expected.Term, expected.Vote}, [2]uint64{actual.Term, actual.Vote}, "the term and vote")
			if !restarts { // A start cannot tell discarded tables from lost ones.
				require.Greater(t, getLog(voter).GetBaseIndex(), lastIndex, "the index of the snapshot")
			}
			cluster.waitUntil("a verified replica", time.Minute, voter.isVerified)
			cluster.requireValueOnReplica(voter, "third", cluster.put("last", "value"), "value")
		})
	}
}
