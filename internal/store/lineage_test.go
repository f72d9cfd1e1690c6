package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/routing"
)

func (node *testNode) getDescriptor(id identity.ShardID) *pb.ShardDescriptor {
	info, _ := node.findReplica(id)
	return info.Descriptor
}

// recoverOn permits a recovery of shard id on nodes, and waits until each has applied it.
func (cluster *testCluster) recoverOn(id identity.ShardID, nodes []*testNode) {
	cluster.t.Helper()
	previous := nodes[0].getDescriptor(id).GetEpoch()
	cluster.world.RunFor(2 * time.Second)
	cluster.sendPermit(cluster.makePermitOf(id, nodes))
	cluster.waitUntil("the recovery", 10*time.Second, func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.getDescriptor(id).GetEpoch() == previous })
	})
}

// recoverTwice recovers on nodes 1 to 3, whose clocks are off by firstOffset, and calls write. It then recovers
// on nodes 3 to 5 with secondOffset. Node 3 has a disk from before the first recovery. Nodes 1 and 2 stay down.
func (cluster *testCluster) recoverTwice(firstOffset, secondOffset time.Duration, write func()) {
	cluster.put("first", "value")
	cluster.world.RunFor(time.Second)
	copies := cluster.copyDisks()
	for _, node := range cluster.nodes {
		node.cutPower()
	}
	for _, node := range cluster.nodes[:3] {
		cluster.startNode(node)
		node.process.SetClockOffset(firstOffset)
	}
	cluster.recoverOn(testShardID, cluster.nodes[:3])
	write()
	cluster.world.RunFor(time.Second)
	cluster.nodes[0].cutPower()
	cluster.nodes[1].cutPower()
	cluster.restoreDisks(copies, cluster.nodes[2:]...)
	for _, node := range cluster.nodes[2:] {
		node.process.SetClockOffset(secondOffset)
	}
	cluster.recoverOn(testShardID, cluster.nodes[2:])
}

func TestEarlierRecoveryWithAHigherEpochReplacesNoReplica(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.recoverTwice(time.Hour, 0, func() {})
	cluster.put("of the child", "value")
	timestamp := cluster.put("later", "value")
	cluster.splitShard("m", childID)
	cluster.world.RunFor(time.Second)
	cluster.connectGroups(cluster.nodes[:4], cluster.nodes[2:])
	cluster.startNode(cluster.nodes[0])
	cluster.startNode(cluster.nodes[1])
	cluster.world.RunFor(5 * time.Second)
	returned := cluster.nodes[0].getDescriptor(testShardID)
	require.Greater(t, returned.GetEpoch(), cluster.nodes[2].getDescriptor(testShardID).GetEpoch())
	moved := proto.CloneOf(returned)
	moved.Replicas = moved.Replicas[:2]
	for _, node := range cluster.nodes[2:] {
		node.process.Post(func() {
			node.store.ObserveDescriptor(moved)
			node.store.deliverMessage(&replica.Message{Kind: replica.KindProbe, Shard: testShardID, Epoch: moved.GetEpoch(),
				From: moved.Replicas[0].GetReplicaID(), To: identity.MakeReplicaID(moved.NextReplicaSequence, node.id)})
		})
	}
	cluster.world.RunFor(time.Second)
	for _, node := range cluster.nodes[2:] {
		require.Zero(t, node.store.GetStats().GivenUpReplicas)
		require.NotNil(t, node.getDescriptor(childID))
		cluster.requireValueOnReplica(node, "later", timestamp, "value")
	}
	require.Zero(t, cluster.nodes[0].store.GetStats().GivenUpReplicas, "two of five voters have answered from the other history")

	cluster.connectGroups(cluster.nodes)
	cluster.world.RunFor(5 * time.Second)
	timestamp = cluster.put("fresh", "value") // The earlier timestamp is below the GC threshold.
	for index, node := range cluster.nodes {
		cluster.requireValueOnReplica(node, "later", timestamp, "value")
		order, _ := node.getDescriptor(testShardID).CompareLineage(returned)
		require.Positive(t, order, "node %d", node.id)
		require.Greater(t, node.getDescriptor(testShardID).GetEpoch(), returned.GetEpoch())
		require.Equal(t, index < 2, node.store.GetStats().GivenUpReplicas > 0, "whether node %d has given up entries", node.id)
		require.Equal(t, []byte("m"), node.getDescriptor(testShardID).End, "node %d", node.id)
		require.NotNil(t, node.getDescriptor(childID), "node %d", node.id)
		require.False(t, node.getDescriptor(testShardID).HasGivenUp(node.getDescriptor(childID)), "node %d", node.id)
	}
	require.Equal(t, "value", cluster.get("of the child"))
}

// The returning replicas end in different epochs, and the one with the lower epoch is replaced first.
func TestEarlierHistoryWithTwoRecoveriesIsReplaced(t *testing.T) {
	cluster := startTestCluster(t, 5)
	var lagging map[*testNode]*memfs.FS
	cluster.recoverTwice(time.Hour, 0, func() {
		cluster.world.RunFor(time.Second)
		lagging = cluster.copyDisks()
		cluster.restoreDisks(lagging, cluster.nodes[:3]...)
		for _, node := range cluster.nodes[:3] {
			node.process.SetClockOffset(24 * time.Hour)
		}
		cluster.recoverOn(testShardID, cluster.nodes[:3])
	})
	timestamp := cluster.putRows("later", 3)
	cluster.restoreDisks(lagging, cluster.nodes[0])
	cluster.world.RunFor(5 * time.Second)
	cluster.requireValueOnReplica(cluster.nodes[0], "later0", timestamp, "value")
	cluster.startNode(cluster.nodes[1])
	cluster.world.RunFor(5 * time.Second)
	cluster.requireRowsOnEveryNode("later", 3, timestamp, "value")
}

// Node 3 loses its copy of the later history, and reaches only the two nodes of the earlier one, which offer theirs.
func TestDamagedReplicaGivesAnEarlierRecoveryNoQuorum(t *testing.T) {
	for name, findPath := range map[string]func(*testNode) string{
		"table":    func(node *testNode) string { return slices.Max(node.listTables()) },
		"manifest": func(*testNode) string { return "/data/tables/MANIFEST" },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.recoverTwice(time.Hour, 0, func() {})
			cluster.putRows("later", 3)
			damaged := cluster.nodes[2]
			cluster.world.RunFor(time.Second)
			damaged.process.Post(damaged.store.shardsByID[testShardID].replica.RequestCheckpoint)
			cluster.world.RunFor(time.Second)
			damaged.kill()
			path, offset := findPath(damaged), 20
			if name == "table" {
				offset = len(damaged.fileSystem.ReadFile(path)) - 1
			}
			require.True(t, damaged.fileSystem.Corrupt(path, int64(offset)))
			cluster.connectGroups(cluster.nodes[:3], cluster.nodes[3:])
			for _, node := range cluster.nodes[:3] {
				cluster.startNode(node)
			}
			cluster.world.RunFor(5 * time.Second)
			cluster.connectGroups(cluster.nodes)
			cluster.world.RunFor(5 * time.Second)
			for _, node := range cluster.nodes[3:] {
				require.Zero(t, node.store.GetStats().GivenUpReplicas, "node %d", node.id)
			}
			if name == "table" {
				require.Equal(t, cluster.nodes[3].getDescriptor(testShardID).GetEpoch(), damaged.getDescriptor(testShardID).GetEpoch())
			}
		})
	}
}

func TestReplicaOfAnEarlierRecoveryIsRebuiltOnceAQuorumHasLeftIt(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.recoverTwice(0, 0, func() {
		cluster.putRows("given-up", 3)
		cluster.splitShard("m", testShardID+1)
	})
	timestamp := cluster.putRows("later", 3)
	returned := cluster.nodes[0]
	cluster.connectGroups(cluster.nodes[:4])
	cluster.startNode(returned)
	cluster.world.RunFor(5 * time.Second)
	require.Zero(t, returned.store.GetStats().GivenUpReplicas, "two of five voters are in the other history")

	cluster.connectGroups(cluster.nodes)
	cluster.startNode(cluster.nodes[1])
	cluster.world.RunFor(5 * time.Second)
	cluster.requireRowsOnEveryNode("later", 3, timestamp, "value")
	cluster.requireRowsOnEveryNode("given-up", 3, timestamp, "")
	require.Len(t, returned.store.ListGivenUpWrites(), 2)
	require.Nil(t, returned.getDescriptor(testShardID+1))
}

func TestRecoveryWaitsForAClockReference(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.cutPower()
	}
	for index, node := range cluster.nodes[:3] {
		cluster.startNode(node)
		node.process.SetClockOffset(time.Duration(index+1) * time.Hour)
	}
	cluster.world.RunFor(2 * time.Second)
	cluster.sendPermit(cluster.makePermit(testShardID))
	cluster.requireNoLeader(testShardID)
}

// The child's epoch is the higher one.
func TestRecoveredChildOfAGivenUpSplitIsRemoved(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.put("first", "value")
	copies := cluster.copyDisks()
	cluster.splitShard("m", childID)
	cluster.world.RunFor(2 * time.Second)
	splitCopies := cluster.copyDisks()
	cluster.nodes[3].cutPower()
	cluster.nodes[4].cutPower()
	cluster.restoreDisks(copies, cluster.nodes[:3]...)
	cluster.recoverOn(testShardID, cluster.nodes[:3])
	parent := cluster.nodes[0].getDescriptor(testShardID)
	cluster.nodes[0].cutPower()
	cluster.nodes[1].cutPower()
	cluster.restoreDisks(splitCopies, cluster.nodes[2:]...)
	cluster.recoverOn(childID, cluster.nodes[2:])

	node := cluster.nodes[4]
	child := node.getDescriptor(childID)
	require.Greater(t, child.GetEpoch(), parent.GetEpoch())
	for _, descriptors := range [][]*pb.ShardDescriptor{{parent, child}, {child, parent}} {
		routes := routing.NewCache()
		routes.UpdateAll([]*pb.Route{{Shard: descriptors[0]}, {Shard: descriptors[1]}})
		assert.Equal(t, parent.Id, routes.Find([]byte("m")).Shard.Id)
	}
	node.process.Post(func() { node.store.ObserveDescriptor(parent) })
	cluster.waitUntil("the child's removal", 5*time.Second, func() bool { return node.getDescriptor(childID) == nil })
}

func TestRecoveriesWithClocksBeforeTheOriginHaveDifferentEpochs(t *testing.T) {
	const offset = -30 * 365 * 24 * time.Hour
	cluster := startTestCluster(t, 5)
	var firstEpoch identity.Epoch
	cluster.recoverTwice(offset, offset, func() { firstEpoch = cluster.nodes[0].getDescriptor(testShardID).GetEpoch() })
	require.NotEqual(t, firstEpoch, cluster.nodes[2].getDescriptor(testShardID).GetEpoch())
}

// Node 6 returns with a child of the earlier history, whose other nodes stay down.
func TestChildOfAnEarlierRecoveryIsRemovedWithoutItsParent(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 6)
	spare := cluster.nodes[5]
	cluster.nodes = cluster.nodes[:5]
	cluster.recoverTwice(0, 0, func() {
		cluster.putRows("given-up", 3)
		cluster.splitShard("m", childID)
		cluster.put("tenant", "given up")
		leader := cluster.findLeader(childID)
		cluster.runOperation(leader, func(done func(*pb.Error)) {
			leader.store.AddReplica(childID, leader.getDescriptor(childID).Generation, spare.id, identity.MakeReplicaID(5, 5), done)
		})
		cluster.waitUntil("the child's snapshot", 5*time.Second, func() bool { return spare.getDescriptor(childID) != nil })
	})
	parent := cluster.nodes[2].getDescriptor(testShardID)
	spare.process.Post(func() { spare.store.ObserveDescriptor(parent) })
	cluster.world.RunFor(5 * time.Second)
	assert.Nil(knownbug.ExpectFailure(t, "recovery-conflict-unresolved"), spare.getDescriptor(childID))

	cluster.startNode(cluster.nodes[0])
	cluster.world.RunFor(5 * time.Second)
	parent = cluster.nodes[2].getDescriptor(testShardID)
	spare.process.Post(func() { spare.store.ObserveDescriptor(parent) })
	cluster.waitUntil("the child's removal", 5*time.Second, func() bool { return spare.getDescriptor(childID) == nil })
}
