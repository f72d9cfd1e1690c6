package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

func newLoadedCluster(t testing.TB, nodeCount, shardCount int) *modelCluster {
	cluster := newModelCluster(t, nodeCount, 3)
	cluster.runPreSplit(shardCount)
	cluster.assignUsage(1, 0.6/float64(nodeCount))
	cluster.settle()
	cluster.stepCount = 0
	return cluster
}

func TestPreSplitSpreadsShardsWithFewMoves(t *testing.T) {
	for _, test := range []struct{ nodeCount, maxStepCount int }{{5, 0}, {120, 2400}, {1000, 5000}} {
		t.Run(fmt.Sprint(test.nodeCount), func(t *testing.T) {
			cluster := newModelCluster(t, test.nodeCount, 3)
			roundCount := cluster.runPreSplit(9000)
			t.Logf("rounds %d, steps %d, peers %d, imbalance %.2f", roundCount, cluster.stepCount, cluster.getMaxPeerCount(), cluster.getImbalance(getUnit))
			cluster.requirePlaced(2)
			require.LessOrEqual(t, roundCount, 30)
			require.LessOrEqual(t, cluster.stepCount, test.maxStepCount)
			require.LessOrEqual(t, cluster.getMaxPeerCount(), 20)
			require.Less(t, cluster.getImbalance(getUnit), 1.35)
		})
	}
}

func TestBalancesZipfLoadAndBytes(t *testing.T) {
	for _, test := range []struct{ nodeCount, shardCount int }{{6, 40}, {10, 60}, {30, 150}, {120, 9000}} {
		t.Run(fmt.Sprint(test.nodeCount), func(t *testing.T) {
			cluster := newLoadedCluster(t, test.nodeCount, test.shardCount)
			t.Logf("bytes %.2f, load %.2f", cluster.getImbalance(getBytes), cluster.getImbalance(getRequestRate))
			cluster.requirePlaced(2)
			require.Less(t, cluster.getImbalance(getBytes), 1.2)
			require.Less(t, cluster.getImbalance(getRequestRate), 1.2)
		})
	}
}

func TestNoiseMovesFewReplicas(t *testing.T) {
	cluster := newLoadedCluster(t, 30, 600)
	original := slices.Clone(cluster.shards)
	for round := range 100 {
		if round == 20 {
			cluster.stepCount = 0
		}
		for index := range cluster.shards {
			cluster.shards[index].RequestRate = original[index].RequestRate * (0.95 + 0.025*float64((index*7+round)%5))
		}
		cluster.settle()
	}
	require.Zero(t, cluster.stepCount)
}

func TestRepairWaitsForDelayAndReplacesOnlyLostReplicas(t *testing.T) {
	cluster := newLoadedCluster(t, 30, 600)
	lostCount := 0
	for _, shard := range cluster.shards {
		if shard.Descriptor.FindReplica(7) != nil {
			lostCount++
		}
	}
	cluster.nodes[6].IsLive = false
	cluster.settle()
	require.Zero(t, cluster.stepCount)

	cluster.nodes[6].IsLeaving = true
	plan := MakePlan(Input{Topology: cluster.getTopology(), Shards: cluster.shards, Layout: cluster.layout})
	receivedCounts, maxReceivedCount := map[identity.NodeID]int{}, 0
	for _, move := range plan.Moves {
		step, _ := cluster.getTopology().GetNextStep(move.Descriptor, 0, move.Target)
		require.Equal(t, identity.NodeID(7), step.Replaces.GetNode())
		require.Equal(t, 1, move.Target.countMissing(GetVoters(move.Descriptor)))
		receivedCounts[step.Add]++
		maxReceivedCount = max(maxReceivedCount, receivedCounts[step.Add])
	}
	require.Greater(t, maxReceivedCount, 2, "a repair exceeds moveBudget")
	require.LessOrEqual(t, maxReceivedCount, 8)
	cluster.settle()
	t.Logf("lost %d, steps %d", lostCount, cluster.stepCount)
	cluster.requirePlaced(2)
	require.Less(t, cluster.stepCount, 3*lostCount)
}

func TestZoneLossAndReturn(t *testing.T) {
	cluster := newLoadedCluster(t, 30, 300)
	setZoneLost := func(isLost bool) {
		for index := 0; index < len(cluster.nodes); index += 3 {
			cluster.nodes[index].IsLive, cluster.nodes[index].IsLeaving = !isLost, isLost
		}
		cluster.settle()
	}
	setZoneLost(true)
	cluster.requirePlaced(3)
	t.Logf("%d steps replace about %d replicas", cluster.stepCount, 300*5/3)
	setZoneLost(false)
	cluster.requirePlaced(2)
	require.Less(t, cluster.getImbalance(getBytes), 1.2)
}

func TestGrowsAndShrinks(t *testing.T) {
	cluster := newLoadedCluster(t, 5, 200)
	cluster.assignUsage(2, 0.02)
	for range 25 {
		cluster.addNodes(1, 3)
		cluster.runRound()
	}
	cluster.settle()
	cluster.requirePlaced(2)
	require.Less(t, cluster.getImbalance(getBytes), 1.2)
	require.LessOrEqual(t, cluster.getMaxPeerCount(), 20)
	for index := range 20 {
		cluster.nodes[index].IsLeaving = true
	}
	cluster.settle()
	cluster.requirePlaced(2)
	require.Less(t, cluster.getImbalance(getBytes), 1.2)
}

func TestShardsOfThreeVotersSpreadOverNewNodesAndZones(t *testing.T) {
	cluster := newModelCluster(t, 3, 1)
	cluster.runPreSplit(300)
	cluster.addNodes(12, 3)
	cluster.settle()
	cluster.requirePlaced(1)
	for _, node := range cluster.nodes {
		require.True(t, slices.ContainsFunc(cluster.shards, func(shard Shard) bool { return shard.Descriptor.FindReplica(node.ID) != nil }))
	}
}

func TestSingleVoterNeverMoves(t *testing.T) {
	cluster := newModelCluster(t, 1, 3)
	cluster.addNodes(6, 3)
	cluster.runPreSplit(20)
	cluster.nodes[0].IsLeaving = true
	cluster.settle()
	require.Zero(t, cluster.stepCount)
}

// An upgrade has ended a growth to five voters.
func TestShardsOfDifferentSizesKeepThemThroughRepairs(t *testing.T) {
	cluster := newModelCluster(t, 4, 3)
	cluster.runPreSplit(30)
	cluster.addNodes(4, 3)
	for index, shard := range cluster.shards {
		shard.Descriptor.Replicas = shard.Descriptor.Replicas[:1+index%4]
	}
	cluster.nodes[1].IsLeaving = true
	cluster.settle()
	for index, shard := range cluster.shards {
		require.Len(t, shard.Descriptor.Replicas, 1+index%4)
		require.Nil(t, shard.Descriptor.FindReplica(2))
	}
}

func TestFiveVotersNeverBecomeFour(t *testing.T) {
	cluster := newModelCluster(t, 6, 1)
	for _, index := range []int{3, 4} {
		cluster.nodes[index].IsLive, cluster.nodes[index].IsLeaving = false, true
	}
	cluster.settle()
	for _, shard := range cluster.shards {
		require.Len(t, shard.Descriptor.Replicas, 5)
		require.NotNil(t, shard.Descriptor.FindReplica(6))
	}
}

func TestShardWithoutQuorumDoesNotMove(t *testing.T) {
	cluster := newModelCluster(t, 9, 3)
	for index := range 3 {
		cluster.nodes[index].IsLive, cluster.nodes[index].IsLeaving = false, true
	}
	cluster.settle()
	require.Zero(t, cluster.stepCount)
}

func TestMoveEndsWhenItsTargetFails(t *testing.T) {
	cluster := newModelCluster(t, 6, 1)
	shard := &cluster.shards[1]
	shard.Target = Copyset{1, 2, 3, 4, 6}
	shard.Descriptor.Replicas = append(shard.Descriptor.Replicas, &pb.ReplicaDescriptor{
		Id: uint64(identity.MakeReplicaID(2, 6)), Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER, ReplacesId: uint64(identity.MakeReplicaID(1, 5)),
	})
	require.Empty(t, MakePlan(Input{Topology: cluster.getTopology(), Shards: cluster.shards}).Moves)
	cluster.nodes[5].IsLive = false
	require.Equal(t, []Move{{Descriptor: shard.Descriptor}}, MakePlan(Input{Topology: cluster.getTopology(), Shards: cluster.shards}).Moves)
}

func TestPinnedShardStaysOffCopysets(t *testing.T) {
	cluster := newLoadedCluster(t, 30, 100)
	shard := &cluster.shards[50]
	voters := GetVoters(shard.Descriptor)
	for _, node := range cluster.nodes {
		target := voters.Replace(voters[0], node.ID)
		isListed := slices.ContainsFunc(cluster.layout.listCopysets(cluster.getTopology()), func(copyset Copyset) bool { return slices.Equal(copyset, target) })
		if node.Zone == cluster.nodes[voters[0]-1].Zone && !voters.Contains(node.ID) && !isListed {
			shard.Target, shard.IsPinned = target, true
		}
	}
	expected := shard.Target
	cluster.settle()
	require.Equal(t, expected, GetVoters(shard.Descriptor))
	shard.IsPinned = false
	cluster.settle()
	require.Contains(t, cluster.layout.listCopysets(cluster.getTopology()), GetVoters(shard.Descriptor))
}

func TestConvergesAfterRandomTopologyChanges(t *testing.T) {
	rapid.Check(t, func(check *rapid.T) {
		cluster := newModelCluster(t, 5, 1)
		cluster.runPreSplit(30)
		cluster.assignUsage(rapid.Uint64().Draw(check, "seed"), 0.05)
		for range rapid.IntRange(1, 40).Draw(check, "changeCount") {
			if index := rapid.IntRange(0, 3*len(cluster.nodes)).Draw(check, "index"); index < len(cluster.nodes) &&
				cluster.getTopology().memberCount > pb.DefaultReplicationFactor {
				cluster.nodes[index].IsLeaving = true
			} else {
				cluster.addNodes(1, 1)
				cluster.nodes[len(cluster.nodes)-1].Zone = fmt.Sprint("zone-", rapid.IntRange(0, 3).Draw(check, "zone"))
			}
			cluster.runRound()
		}
		cluster.settle()
		cluster.requirePlaced(cluster.getTopology().domains[1][0].limit)
		require.True(check, cluster.layout.Equal(updateLayout(cluster.getTopology(), cluster.layout)))
	})
}

func BenchmarkMakePlan(b *testing.B) {
	for _, nodeCount := range []int{120, 1000} {
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			cluster := newLoadedCluster(b, nodeCount, 9000)
			for b.Loop() {
				cluster.runRound()
			}
		})
	}
}

func TestBriefSmallDeviationMovesNothing(t *testing.T) {
	cluster := newModelCluster(t, 30, 3)
	cluster.runPreSplit(3000)
	for index := range cluster.nodes {
		cluster.nodes[index].IsLastingOutlier = false
	}
	for index := range cluster.shards {
		if shard := &cluster.shards[index]; shard.Descriptor.FindReplica(7) != nil {
			shard.RequestRate = 117
		} else {
			shard.RequestRate = 100
		}
	}
	plan, hasChanged := cluster.runRound()
	require.True(t, slices.ContainsFunc(plan.Outliers, func(outlier Outlier) bool { return outlier.Node == 7 }))
	require.False(t, hasChanged)
	cluster.nodes[6].IsLastingOutlier = true
	_, hasChanged = cluster.runRound()
	require.True(t, hasChanged)
}
