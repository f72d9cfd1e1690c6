package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
)

// makeDescriptorWithout returns a descriptor that proves the removal of node's replica, in the history of original.
func makeDescriptorWithout(original *pb.ShardDescriptor, node *testNode) *pb.ShardDescriptor {
	moved := proto.CloneOf(original)
	moved.Generation += 3
	moved.Replicas = slices.DeleteFunc(moved.Replicas, func(member *pb.ReplicaDescriptor) bool { return member.GetNode() == node.id })
	return moved
}

// A voter has lost its manifest. The catalog must neither refuse the snapshot nor erase the installed replica,
// unless its removal is of the recovered history.
func TestRecordedRemovalCountsOnlyInItsHistory(t *testing.T) {
	for name, isGivenUp := range map[string]bool{"given up": true, "recovered": false} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			source := cluster.nodes[0].getDescriptor(testShardID)
			_, recovered := cluster.recoverWithout(func() { cluster.putRows("given-up", 3) })
			timestamp := cluster.put("later", "value")
			node := recovered[0]
			if !isGivenUp {
				source = node.getDescriptor(testShardID)
			}
			recorded := makeDescriptorWithout(source, node)
			node.kill()
			require.True(t, node.fileSystem.Corrupt("/data/tables/MANIFEST", 20))
			cluster.startNode(node)
			require.Empty(t, node.store.shardsByID)
			node.store.SetDescriptorLookup(func(identity.ShardID) *pb.ShardDescriptor { return recorded })
			cluster.world.RunFor(5 * time.Second)
			require.Zero(t, node.store.GetStats().RemovedReplicas)
			if isGivenUp {
				cluster.requireValueOnReplica(node, "later", timestamp, "value")
			} else {
				// The only snapshot is for the new ID that the leader has given the voter.
				require.EqualValues(t, 1, node.store.GetStats().InstalledSnapshots)
				require.Equal(t, source.NextReplicaSequence, node.store.shardsByID[testShardID].replicaID.GetSequence())
			}
		})
	}
}

func TestGivenUpRemovalKeepsACorruptReplica(t *testing.T) {
	cluster := startTestCluster(t, 5)
	original := cluster.nodes[0].getDescriptor(testShardID)
	absent, recovered := cluster.recoverWithout(func() { cluster.putRows("given-up", 3) })
	timestamp, node := cluster.put("later", "value"), recovered[0]
	cluster.connectGroups(recovered[1:])
	node.process.Post(func() { node.store.handleStorageError(node.store.shardsByID[testShardID].replica, lsm.ErrCorruption) })
	cluster.world.RunFor(time.Second)
	node.process.Post(func() {
		node.store.ObserveDescriptor(makeDescriptorWithout(original, node))
		node.store.deliverMessage(&replica.Message{Kind: replica.KindRemoved, Shard: testShardID,
			From: original.FindReplica(absent.id).GetReplicaID(), To: original.FindReplica(node.id).GetReplicaID()})
	})
	cluster.world.RunFor(time.Second)
	require.Zero(t, node.store.GetStats().RemovedReplicas)
	cluster.connectGroups(recovered)
	cluster.requireValueOnReplica(node, "later", timestamp, "value")
}

// A move gives the child a quorum among the nodes that the recovery excludes. They run, but reach no recovered node.
func TestPartitionedChildOfAGivenUpSplitAcknowledgesNoWrite(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 6)
	copies := cluster.copyDisks()
	cluster.splitShard("m", childID)
	cluster.put("tenant", "value")
	leader, spare := cluster.findLeader(childID), cluster.nodes[5]
	others := slices.DeleteFunc(slices.Clone(cluster.nodes[:5]), func(node *testNode) bool { return node == leader })
	recovered, partitioned := others[:3], []*testNode{leader, others[3], spare}
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		child := leader.store.GetRoute(childID).Shard
		leader.store.AddReplica(childID, child.Generation, spare.id, child.FindReplica(recovered[0].id).GetReplicaID(), done)
	})
	cluster.world.RunFor(3 * time.Second)
	cluster.connectGroups(recovered, partitioned)
	cluster.restoreDisks(copies, recovered...)
	cluster.recoverOn(testShardID, recovered)
	response := cluster.sendRequest(leader, cluster.makePut("tenant", "after the recovery"), time.Second)
	assert.Nil(knownbug.ExpectFailure(t, "recovery-partitioned-history"), response.GetWrite())

	parent := recovered[0].getDescriptor(testShardID)
	leader.process.Post(func() { leader.store.ObserveDescriptor(parent) })
	cluster.waitUntil("a report of the loss", 5*time.Second, func() bool { return len(leader.store.ListGivenUpWrites()) == 1 })
}
