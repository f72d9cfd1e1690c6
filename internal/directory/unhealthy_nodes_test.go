package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/simenv"
)

const shortRepairDelay = 20 * time.Second

func (cluster *testCluster) hasReplicas(target *testNode) bool {
	return slices.ContainsFunc(cluster.listDescriptors(), func(shard *pb.ShardDescriptor) bool {
		return shard.FindReplica(target.id) != nil
	})
}

func (cluster *testCluster) delayMessages(from *testNode) {
	for _, to := range cluster.nodes {
		cluster.world.SetLinkConditions(from.id, to.id,
			simenv.Conditions{Latency: simenv.Latency{Min: 100 * time.Millisecond, Max: 101 * time.Millisecond}})
	}
}

// newRepairingCluster returns a node with replicas that does not lead the directory.
func newRepairingCluster(t *testing.T, nodeCount int) (*testCluster, *testNode) {
	cluster := newTestCluster(t, nodeCount, directory.Tuning{RepairDelay: shortRepairDelay})
	cluster.preSplit(21)
	cluster.world.RunFor(10 * time.Second)
	target := cluster.nodes[cluster.getDirectoryLeader().id%2]
	require.True(t, cluster.hasReplicas(target))
	return cluster, target
}

func TestNodeThatKeepsRestartingIsReplaced(t *testing.T) {
	cluster, target := newRepairingCluster(t, 7)
	for elapsed := time.Duration(0); cluster.hasReplicas(target); elapsed += 3 * time.Second {
		require.Less(t, elapsed, 3*shortRepairDelay)
		cluster.restartNodes(target)
		cluster.world.RunFor(3 * time.Second)
	}
	cluster.waitUntil("the node has replicas again", 2*time.Minute, func() bool { return cluster.hasReplicas(target) })
}

func TestOccasionalRestartsMoveNothing(t *testing.T) {
	cluster, target := newRepairingCluster(t, 7)
	cluster.world.RunFor(time.Minute)
	expectedCount := cluster.sumStats(getMoveCount)
	for range 4 {
		cluster.restartNodes(target)
		cluster.world.RunFor(shortRepairDelay * 3 / 4)
	}
	require.Equal(t, expectedCount, cluster.sumStats(getMoveCount))
}

func TestNodeThatStaysDegradedIsReplacedAfterTheRepairDelay(t *testing.T) {
	cluster, target := newRepairingCluster(t, 7)
	cluster.delayMessages(target)
	elapsed := cluster.waitUntil("the node has no replica", 4*shortRepairDelay, func() bool { return !cluster.hasReplicas(target) })
	require.Greater(t, elapsed, shortRepairDelay)
}

func TestBriefSlownessMovesNothing(t *testing.T) {
	const repairDelay = 2 * time.Minute
	cluster := newTestCluster(t, 7, directory.Tuning{RepairDelay: repairDelay})
	cluster.preSplit(21)
	cluster.world.RunFor(70 * time.Second)
	target, expectedCount := cluster.nodes[cluster.getDirectoryLeader().id%2], cluster.sumStats(getMoveCount)
	for range 4 {
		cluster.delayMessages(target)
		cluster.world.RunFor(10 * time.Second)
		require.True(t, target.Liveness.IsDegraded(target.id))
		for _, to := range cluster.nodes {
			cluster.world.SetLinkConditions(target.id, to.id, simenv.Conditions{Latency: simenv.Latency{Max: time.Millisecond}})
		}
		cluster.world.RunFor(50 * time.Second)
	}
	require.Equal(t, expectedCount, cluster.sumStats(getMoveCount))
}

func TestDistantZoneKeepsItsReplicas(t *testing.T) {
	cluster, target := newRepairingCluster(t, 2*zoneCount)
	cluster.delayMessages(target)
	cluster.delayMessages(cluster.nodes[target.id-1+zoneCount])
	cluster.world.RunFor(3 * shortRepairDelay)
	require.True(t, target.Liveness.IsDegraded(target.id))
	require.True(t, cluster.isFullyReplicated(2))
}

func TestReturningNodeCausesNoSplit(t *testing.T) {
	cluster, _ := newRepairingCluster(t, 7)
	target, random := cluster.nodes[3], cluster.newRandom()
	for _, member := range cluster.nodes {
		member.utilization = 0.8 // No primary has room, so every node leads.
	}
	cluster.startLoad(1200, func() []byte { return append(makeKey(random.IntN(21)), byte(random.IntN(200))) })
	cluster.world.RunFor(20 * time.Second)
	cluster.killNodes(target)
	cluster.waitUntil("the node has no replica", 3*shortRepairDelay, func() bool { return !cluster.hasReplicas(target) })
	cluster.world.RunFor(10 * time.Second)
	expectedCount := len(cluster.listDescriptors())
	cluster.restartNodes(target)
	cluster.waitUntil("the node leads shards", 2*time.Minute, func() bool { return target.countLeaderships() >= 2 })
	cluster.world.RunFor(10 * time.Second)
	actualCount := len(cluster.listDescriptors())
	require.Equal(t, expectedCount, actualCount)
}

func TestLeadershipsSpreadSoonAfterAWholeClusterRestarts(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	cluster.preSplit(50)
	cluster.killNodes(cluster.nodes...)
	for _, target := range cluster.nodes {
		cluster.world.RunFor(time.Second)
		cluster.restartNodes(target)
	}
	t.Log(cluster.waitUntil("each node leads about a fifth of the shards", 5*time.Second, func() bool {
		return !slices.ContainsFunc(cluster.nodes, func(target *testNode) bool { return target.countLeaderships() < 7 })
	}))
}

func TestRestartingNodeReplacesADeadOneIfNoOtherCan(t *testing.T) {
	cluster, target := newRepairingCluster(t, 6)
	restartUntilEmpty := func(emptied *testNode) {
		for elapsed := time.Duration(0); cluster.hasReplicas(emptied); elapsed += 5 * time.Second {
			require.Less(t, elapsed, 4*shortRepairDelay, "node %d", emptied.id)
			cluster.restartNodes(target)
			cluster.world.RunFor(5 * time.Second)
		}
	}
	restartUntilEmpty(target)
	cluster.killNodes(cluster.nodes[2])
	restartUntilEmpty(cluster.nodes[2])
}
