package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/replica"
)

func (node *testNode) getDescriptor(id identity.ShardID) *pb.ShardDescriptor {
	info, _ := node.findReplica(id)
	return info.Descriptor
}

// planRecovery stops the running ones of nodes, and returns them with the plan of their successor set.
func (cluster *testCluster) planRecovery(nodes []*testNode) (members []*testNode) {
	members = slices.DeleteFunc(slices.Clone(nodes), func(node *testNode) bool { return !node.process.IsAlive() })
	var reports []*recovery.Report
	for _, node := range members {
		report := &recovery.Report{NodeId: uint32(node.id)}
		for _, route := range node.store.options.Routes.List(keyspan.Span{}) {
			report.Routes = append(report.Routes, route.Shard)
		}
		node.kill()
		node.store.options.InitialShards = nil
		require.NoError(cluster.t, DescribeFiles(node.store.options, report))
		reports = append(reports, report)
	}
	// The stores have no directory shard, which each plan needs.
	replicaID := uint64(identity.MakeReplicaID(1, members[0].id))
	reports[0].Logs = append(reports[0].Logs, &recovery.Log{
		ShardId: 1, ReplicaId: replicaID, IsUsable: true, TermStarts: []*recoverypb.Position{{}}, Contents: new(recoverypb.Contents),
		Shard: &pb.ShardDescriptor{Id: 1, Replicas: []*pb.ReplicaDescriptor{{Id: replicaID}}},
	})
	plan, err := recovery.MakePlan(reports, cluster.world.GetRandom().Uint64())
	require.NoError(cluster.t, err)
	for _, node := range members {
		node.plan, node.store.options.Plan = plan, plan
	}
	return members
}

func (cluster *testCluster) startSuccessor(members ...*testNode) {
	for _, node := range members {
		require.NoError(cluster.t, ApplyPlan(node.store.options))
		cluster.startNode(node)
	}
}

// recoverOn founds a successor of the running ones of nodes.
func (cluster *testCluster) recoverOn(nodes []*testNode) {
	cluster.startSuccessor(cluster.planRecovery(nodes)...)
}

// restartThreeAfterPowerLoss leaves nodes 4 and 5 down.
func (cluster *testCluster) restartThreeAfterPowerLoss() {
	for _, node := range cluster.nodes {
		node.cutPower()
	}
	for _, node := range cluster.nodes[:3] {
		cluster.startNode(node)
	}
	cluster.world.RunFor(time.Second)
}

func (cluster *testCluster) requireNoLeader(id identity.ShardID) {
	cluster.t.Helper()
	cluster.world.RunFor(5 * time.Second)
	require.Nil(cluster.t, cluster.findLeader(id))
}

func TestSuccessorNeverWaitsForAnExcludedVoter(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartThreeAfterPowerLoss()
	cluster.requireNoLeader(testShardID)
	cluster.recoverOn(cluster.nodes)
	require.Greater(t, cluster.put("second", "value"), cluster.nodes[0].plan.StartTimestamp)

	cluster.cutPowerAndRestart()
	require.Equal(t, "value", cluster.get("first"))
	require.Equal(t, "value", cluster.get("second"))
	cluster.world.RunFor(5 * time.Second)
	for _, node := range cluster.nodes {
		require.Equal(t, node.id <= 3, node.isVerified(), "node %d", node.id)
		require.Zero(t, node.store.GetStats().InstalledSnapshots)
	}
}

// Three members have old disks with the configuration from before two moves, of which they are a quorum.
func TestMembersWithAnEarlierConfigurationElectNoLeader(t *testing.T) {
	cluster := startTestCluster(t, 7)
	copies, leader, followers := cluster.copyDisks(), cluster.waitForLeader(), cluster.listFollowers()
	for index, replaced := range followers[:2] {
		cluster.runOperation(leader, func(done func(*pb.Error)) {
			descriptor := leader.getDescriptor(testShardID)
			leader.store.AddReplica(testShardID, descriptor.Generation, cluster.nodes[5+index].id, descriptor.FindReplica(replaced.id).GetReplicaID(), done)
		})
		cluster.waitUntil("the removal", 10*time.Second, func() bool { return replaced.store.GetStats().RemovedReplicas > 0 })
		replaced.kill()
	}
	cluster.put("first", "after the moves")
	cluster.world.RunFor(time.Second)
	restored := []*testNode{leader, followers[2], followers[3]}
	cluster.restoreDisks(copies, restored...)
	cluster.planRecovery(cluster.nodes)

	cluster.startSuccessor(restored...)
	cluster.requireNoLeader(testShardID)
	cluster.startSuccessor(cluster.nodes[5:]...)
	require.Equal(t, "after the moves", cluster.get("first"))
}

// The parent's only usable replicas are from before two splits. The first child is intact, and the second is lost.
func TestParentSuppliesTheKeysBeyondAnIntactChild(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("z", "before the splits")
	cluster.world.RunFor(time.Second)
	for _, node := range cluster.nodes[3:] {
		node.kill()
	}
	cluster.world.RunFor(2 * time.Second)
	cluster.splitShard("t", testShardID+1)
	cluster.world.RunFor(time.Second)
	cluster.splitShard("m", testShardID+2)
	cluster.put("p", "after the splits")
	for _, node := range cluster.nodes[:3] {
		node.kill()
		require.NoError(t, runOffline(node.store.options, func(store offlineStore) error {
			for _, id := range []identity.ShardID{testShardID, testShardID + 1} {
				store.shardsByID[id].replica.GetLogGroup().Remove()
				require.NoError(t, store.engine.DiscardShard(id))
			}
			return nil
		}))
	}
	cluster.startNodes()
	cluster.recoverShard()
	require.Len(t, cluster.nodes[0].plan.Shards, 4)
	timestamp := max(cluster.put("a", "value"), cluster.put("n", "value"), cluster.put("u", "value"))
	for _, node := range cluster.nodes {
		cluster.requireValueOnReplica(node, "first", timestamp, "value")
		cluster.requireValueOnReplica(node, "p", timestamp, "after the splits")
		cluster.requireValueOnReplica(node, "z", timestamp, "before the splits")
	}
}

func TestVolumeOfAnotherRecoveryIsRefused(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartThreeAfterPowerLoss()
	node := cluster.nodes[0]
	earlier := node.fileSystem.Clone()
	cluster.recoverOn(cluster.nodes)
	node.kill()
	plan := node.plan
	node.plan = nil
	require.ErrorContains(t, cluster.tryStartNode(node), "a recovery separates")
	node.plan, node.fileSystem = plan, earlier
	require.ErrorContains(t, cluster.tryStartNode(node), "a recovery separates")
}

func TestManifestOfThePredecessorIsRefused(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartThreeAfterPowerLoss()
	node := cluster.nodes[0]
	earlier := node.fileSystem.ReadFile(testManifestPath)
	cluster.recoverOn(cluster.nodes)
	node.kill()
	current := node.fileSystem.ReadFile(testManifestPath)
	node.writeFile(t, testManifestPath, earlier)
	require.ErrorContains(t, cluster.tryStartNode(node), "before the recovery")
	node.writeFile(t, testManifestPath, current)
	require.NoError(t, cluster.tryStartNode(node))
}

// The three voters that answer look the same whether or not one of them has an old disk.
func TestRecoveryWithAnOldDiskKeepsAnAcknowledgedWrite(t *testing.T) {
	cluster := startTestCluster(t, 5)
	copies := cluster.copyDisks()
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	cluster.connectGroups([]*testNode{leader, followers[0], followers[1]})
	cluster.put("first", "acknowledged")
	leader.cutPower()
	followers[0].cutPower()
	cluster.restoreDisks(copies, followers[1:]...)
	cluster.connectGroups(cluster.nodes)
	cluster.requireNoLeader(testShardID)

	cluster.recoverOn(cluster.nodes)
	assert.Equal(knownbug.ExpectFailure(t, "known-recover-old-disk"), "acknowledged", cluster.get("first"))
}

// A move gives the child a quorum among the nodes that the recovery excludes. They keep running as the predecessor.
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
	cluster.recoverOn(recovered)

	response := cluster.sendRequest(leader, cluster.makePut("tenant", "after the recovery"), time.Second)
	assert.Nil(knownbug.ExpectFailure(t, "recovery-partitioned-history"), response.GetWrite())

	// The end of the partition does not mix the two clusters.
	cluster.connectGroups(cluster.nodes)
	cluster.world.RunFor(5 * time.Second)
	cluster.nodes = recovered
	require.Empty(t, cluster.get("tenant"))
	require.Equal(t, "value", cluster.get("first"))
}

// The old voters alone commit a write and the start of the joint configuration. Only the outgoing one of those three survives.
func TestOutgoingVoterThatLoggedItsRemovalSuppliesAnAcknowledgedWrite(t *testing.T) {
	cluster := startTestCluster(t, 6)
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	outgoing, holders := followers[0], []*testNode{leader, followers[0], followers[1]}
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		descriptor := leader.getDescriptor(testShardID)
		leader.store.AddReplica(testShardID, descriptor.Generation, cluster.nodes[5].id, descriptor.FindReplica(outgoing.id).GetReplicaID(), done)
	})
	require.True(t, cluster.world.RunUntil(cluster.nodes[5].isVerified, 5*time.Second))
	cluster.filterReplicaMessages(func(_, to *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		return 0, slices.Contains(holders, to) || len(message.Raft.Entries) == 0
	})
	require.NotNil(t, cluster.sendRequest(leader, cluster.makePut("first", "acknowledged"), time.Second).GetWrite())
	cluster.world.RunFor(200 * time.Millisecond)
	state := outgoing.store.shardsByID[testShardID].replica.Inspect()
	require.Equal(t, pb.ReplicaRole_REPLICA_ROLE_OUTGOING, state.Applied.Descriptor.FindReplica(outgoing.id).GetRole())
	require.True(t, state.HasUnappliedChange)
	leader.cutPower()
	followers[1].cutPower()
	cluster.world.SetFilter(nil)

	cluster.recoverOn(cluster.nodes)
	require.Equal(t, "acknowledged", cluster.get("first"))
}
