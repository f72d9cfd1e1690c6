package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store/repair"
	"github.com/wilvane/tidemark/internal/store/verification"
)

// stopAsEarlierRelease leaves the empty owner files of a release whose manifest and log name no owner. All test
// clusters have one ID, so no file shows which of them has written it.
func (cluster *testCluster) stopAsEarlierRelease() {
	cluster.world.RunFor(time.Second)
	for _, node := range cluster.nodes {
		node.kill()
		for _, path := range node.store.options.getLayout().ListOwnerPaths() {
			node.writeFile(cluster.t, path, nil)
		}
	}
}

// stopWithForeignFiles gives the node at index the files of its namesake in another cluster.
func stopWithForeignFiles(t *testing.T, index int, prepareForeign func(*testCluster)) (_ *testCluster, commit uint64) {
	cluster, foreign := startTestCluster(t, 5), startTestCluster(t, 5)
	commit = cluster.put("key", "own")
	foreign.put("key", "foreign")
	prepareForeign(foreign)
	cluster.stopAsEarlierRelease()
	foreign.stopAsEarlierRelease()
	cluster.nodes[index].fileSystem, cluster.nodes[index].witness = foreign.nodes[index].fileSystem, foreign.nodes[index].witness
	cluster.history, cluster.erasureDeadline = time.Hour, 2*time.Hour
	return cluster, commit
}

func (cluster *testCluster) requireRefusals(node *testNode, readTimestamp uint64, expected string) {
	cluster.t.Helper()
	for _, request := range []*pb.Request{makeGet("key", readTimestamp), makeGet("first", 0), cluster.makePut("new", "")} {
		require.Contains(cluster.t, cluster.sendRequest(node, request, time.Second).GetError().GetMessage(), expected, "node %d", node.id)
	}
}

func TestClusterServesNoRowOfAnAdoptedForeignFile(t *testing.T) {
	for index := range 5 {
		cluster, commit := stopWithForeignFiles(t, index, func(*testCluster) {})
		for range 2 { // At the second start, every file has an owner.
			cluster.startNodes()
			cluster.requireRefusals(cluster.nodes[index], commit, "has not yet compared")
			cluster.world.RunFor(5 * time.Second)
			for _, node := range cluster.nodes {
				expected := fmt.Sprintf("differ from those on nodes [%d]", index+1)
				if node == cluster.nodes[index] {
					expected = "differ from those on nodes"
				}
				cluster.requireRefusals(node, commit, expected)
			}
			for _, node := range cluster.nodes {
				node.kill()
			}
		}
	}
}

func TestLeaderWithForeignFilesReplacesNoReplica(t *testing.T) {
	cluster, commit := stopWithForeignFiles(t, 0, func(foreign *testCluster) { foreign.fillShard() })
	for _, node := range cluster.nodes[:3] { // Only the longest log wins the votes of these.
		cluster.startNode(node)
	}
	cluster.world.RunFor(10 * time.Second)
	for _, node := range cluster.nodes[:3] {
		cluster.requireRefusals(node, commit, "upgrade")
	}
	for _, node := range cluster.nodes[1:3] {
		require.Less(t, node.store.shardsByID[testShardID].replica.GetMachine().GetTree().GetMaxRawBytes(), uint64(8<<10))
	}
}

func TestUpgradedVoterThatNeedsASnapshotIsCompared(t *testing.T) {
	cluster := startTestCluster(t, 5)
	lagging := cluster.listFollowers()[0]
	lagging.kill()
	cluster.fillShard()
	commit := cluster.put("key", "own")
	cluster.stopAsEarlierRelease()
	cluster.startNodes()
	cluster.requireValueOnReplica(lagging, "key", commit, "own")
}

func TestUpgradedShardWaitsForEveryVoter(t *testing.T) {
	cluster := startTestCluster(t, 5)
	commit := cluster.put("key", "own")
	cluster.stopAsEarlierRelease()
	for _, node := range cluster.nodes[:4] {
		cluster.startNode(node)
	}
	cluster.world.RunFor(5 * time.Second)
	cluster.requireRefusals(cluster.waitForLeader(), commit, "has not yet compared shard 2 with every voter")
	cluster.startNode(cluster.nodes[4])
	cluster.world.RunFor(repair.MaxComparisonDelay)
	require.Equal(t, "own", cluster.get("key"))
}

func TestComparisonOfEqualReplicasEnds(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	for index := range 2 * verification.MaxRunningComparisonCount {
		leader, key := cluster.waitForLeader(), []byte{byte('z' - index)}
		cluster.runOperation(leader, func(done func(*pb.Error)) {
			leader.store.Split(testShardID, [][]byte{key}, []identity.ShardID{identity.ShardID(10 + index)}, done)
		})
		cluster.world.RunFor(time.Second)
	}
	for index := range verification.DigestPageBytes>>19 + 2 {
		cluster.put(fmt.Sprint("large", index), strings.Repeat("v", 1<<19))
	}
	commit := cluster.put("key", "own")
	cluster.stopAsEarlierRelease()
	cluster.startNodes()
	hasMarker := func(node *testNode) bool { return len(node.listFiles(repair.AdoptionFileName)) > 0 }
	require.True(t, hasMarker(cluster.nodes[0]))
	cluster.waitUntil("the end of the comparison", 5*time.Second, func() bool { return !slices.ContainsFunc(cluster.nodes, hasMarker) })
	for _, node := range cluster.nodes {
		cluster.requireValueOnReplica(node, "key", commit, "own")
	}
	cluster.nodes[0].kill()
	cluster.startNode(cluster.nodes[0])
	require.Nil(t, cluster.nodes[0].store.Repair.Adoption)
}
