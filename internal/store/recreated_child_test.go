package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
)

// restoreManifest replaces the manifest of a stopped node with the one in oldCopy.
func (cluster *testCluster) restoreManifest(node *testNode, oldCopy *memfs.FS) {
	for _, name := range oldCopy.ListFiles() {
		if strings.HasSuffix(name, "MANIFEST") {
			require.NoError(cluster.t, node.fileSystem.Remove(name))
			file, err := node.fileSystem.Create(name)
			require.NoError(cluster.t, err)
			_, err = file.WriteAt(oldCopy.ReadFile(name), 0)
			require.NoError(cluster.t, err)
			require.NoError(cluster.t, file.Sync())
			require.NoError(cluster.t, file.Close())
		}
	}
}

// One disk has two faults. A corrupt table makes the node remove a child's log records, and the manifest
// then loses the split. The witness still matches, but the child that the split creates again is not intact.
func TestSplitDoesNotRecreateACorruptChildAsIntact(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	copies := cluster.copyDisks()
	leader, followers := cluster.splitAndListChildVoters(childID)
	damaged := followers[0]
	cluster.connectGroups([]*testNode{leader, damaged, followers[1]})
	cluster.put("z", "acknowledged")

	cluster.connectGroups()
	damaged.reportCorruption(childID)
	cluster.killAfterLogSync(damaged)
	cluster.restoreManifest(damaged, copies[damaged])
	cluster.connectGroups([]*testNode{damaged, followers[2], followers[3]})
	cluster.startNode(damaged)
	cluster.requireNoStaleRead("z", "acknowledged")
}

// splitAndListChildVoters splits off the keys from "m", and returns the child's leader and followers.
func (cluster *testCluster) splitAndListChildVoters(childID identity.ShardID) (leader *testNode, followers []*testNode) {
	cluster.splitShard("m", childID)
	cluster.put("z", "old")
	cluster.world.RunFor(time.Second)
	leader = cluster.findLeader(childID)
	return leader, slices.DeleteFunc(slices.Clone(cluster.nodes[:5]), func(node *testNode) bool { return node == leader })
}

// killAfterLogSync makes the removal of a replica's log records durable, as any other shard's next entry would.
func (cluster *testCluster) killAfterLogSync(node *testNode) {
	cluster.world.RunFor(100 * time.Millisecond)
	node.process.Post(func() { node.store.log.Sync(func() {}) })
	cluster.world.RunFor(100 * time.Millisecond)
	node.kill()
}

func (node *testNode) reportCorruption(id identity.ShardID) {
	node.process.Post(func() {
		node.store.Scrubber.ReportStorageError(node.store.shardsByID[id].replica.GetMachine(), lsm.ErrCorruption)
	})
}

// No loss is recorded. The child has left the node, and would form a quorum with the two voters that missed the move.
func TestSplitDoesNotRecreateAMovedChildAsIntact(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 6)
	copies := cluster.copyDisks()
	leader, followers := cluster.splitAndListChildVoters(childID)
	source, target := followers[0], cluster.nodes[5]
	cluster.connectGroups([]*testNode{leader, source, followers[1], target})
	info, _ := leader.findReplica(childID)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(childID, info.Descriptor.Generation, target.id, info.Descriptor.FindReplica(source.id).GetReplicaID(), done)
	})
	cluster.waitUntil("the removal", 5*time.Second, func() bool { return source.store.GetStats().RemovedReplicas > 0 })
	cluster.put("z", "acknowledged")

	cluster.killAfterLogSync(source)
	cluster.restoreManifest(source, copies[source])
	cluster.connectGroups([]*testNode{source, followers[2], followers[3]})
	cluster.startNode(source)
	cluster.requireNoStaleRead("z", "acknowledged")
}

// The node records a second loss while its manifest lacks the split, so the parent's span includes the child's.
func TestLaterLossKeepsTheLossOfAnUnreplayedChild(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	copies := cluster.copyDisks()
	_, followers := cluster.splitAndListChildVoters(childID)
	damaged := followers[0]
	cluster.filterReplicaMessages(func(_, _ *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		return 0, message.Shard != childID
	})
	damaged.reportCorruption(childID)
	cluster.killAfterLogSync(damaged)
	cluster.restoreManifest(damaged, copies[damaged])
	cluster.startNode(damaged)
	damaged.store.Repair.MarkShardLoss(identity.DirectoryShardID)

	var child ReplicaInfo
	cluster.waitUntil("the replayed split", 5*time.Second, func() (isFound bool) {
		child, isFound = damaged.findReplica(childID)
		return isFound
	})
	require.True(t, child.HasLostData)
	parent, _ := damaged.findReplica(testShardID)
	require.True(t, parent.IsIntact)
}
