package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

func (cluster *modelCluster) countReplicas() map[identity.NodeID]int {
	counts := map[identity.NodeID]int{}
	for _, shard := range cluster.shards {
		for _, voter := range GetVoters(shard.Descriptor) {
			counts[voter]++
		}
	}
	return counts
}

// placeLeaders gives each shard to the primary of the cell that it contains. The cell of lostID is spread over its other nodes.
func (cluster *modelCluster) placeLeaders(lostID identity.NodeID) {
	cells := cluster.layout.IndexCells()
	for index, shard := range cluster.shards {
		voters := GetVoters(shard.Descriptor)
		position := slices.IndexFunc(voters, func(id identity.NodeID) bool { return voters.ContainsAll(cells[id]) })
		leader := voters[max(position, 0)]
		if cell := cells[leader]; position >= 0 && cell.Contains(lostID) {
			leader = cell.Replace(lostID, 0)[index%(len(cell)-1)]
		}
		cluster.shards[index].Leader = leader
	}
}

func TestRepairIsSpreadAndCopiesLittle(t *testing.T) {
	t.Parallel()
	for _, hasReplacement := range []bool{false, true} {
		for _, nodeCount := range []int{20, 31, 120} {
			cluster := newLoadedCluster(t, nodeCount, 36*nodeCount)
			const lostID = 8
			cluster.placeLeaders(lostID)
			before := cluster.countReplicas()
			lost := &cluster.nodes[lostID-1]
			lost.IsLive, lost.IsLeaving = false, true
			if hasReplacement {
				cluster.addNodes(1, 3)
				cluster.nodes[nodeCount].Zone = lost.Zone
			}
			roundCount := 0
			for ; cluster.countReplicas()[lostID] > 0; roundCount++ {
				cluster.runRound()
			}
			receivers := cluster.countReplicas()
			maps.DeleteFunc(receivers, func(node identity.NodeID, count int) bool { return count <= before[node] })
			cluster.settle()
			cluster.requirePlaced(2)
			copyRatio := float64(cluster.stepCount) / float64(before[lostID])
			t.Logf("%d nodes, replacement %t: %d replicas, %d rounds, %d receivers, %.2f copies each",
				nodeCount, hasReplacement, before[lostID], roundCount, len(receivers), copyRatio)
			assert.GreaterOrEqual(t, len(receivers), 12)
			if hasReplacement { // It is filled after the repair.
				assert.Less(t, copyRatio, 2.5)
			} else {
				assert.LessOrEqual(t, copyRatio, 1.3)
			}
		}
	}
}

func TestNodeWithoutSpaceLosesOnlyItsOwnReplicas(t *testing.T) {
	for _, nodeCount := range []int{6, 7, 30} {
		cluster := newLoadedCluster(t, nodeCount, 10*nodeCount)
		replicaCount := cluster.countReplicas()[2]
		cluster.nodes[1].IsOutOfSpace = true
		cluster.settle()
		require.Zero(t, cluster.countReplicas()[2])
		assert.LessOrEqual(t, cluster.stepCount, replicaCount*3/2)
		cluster.requirePlaced(2)
	}
}

func TestBalancingGivesADegradedNodeNoReplica(t *testing.T) {
	cluster := newLoadedCluster(t, 8, 200)
	cluster.addNodes(1, 3)
	cluster.nodes[8].IsDegraded = true
	cluster.settle()
	replicaCount := cluster.countReplicas()[9]
	cluster.nodes[8].IsDegraded = false
	cluster.settle()
	require.Zero(t, replicaCount)
	require.Greater(t, cluster.countReplicas()[9], 70)
}

func TestUnequalMachinesGetLoadsThatFitThem(t *testing.T) {
	const nodeCount, shardCount = 30, 900
	const meanBytes = shardCount * 5 << 30 / nodeCount
	for name, isSmall := range map[string]func(index int) bool{
		"one":        func(index int) bool { return index == 7 },
		"scattered":  func(index int) bool { return index%7 == 0 },
		"older half": func(index int) bool { return index < nodeCount/2 },
	} {
		for _, isDiskSmall := range []bool{false, true} {
			cluster := newLoadedCluster(t, nodeCount, shardCount)
			for index := range cluster.nodes {
				node := &cluster.nodes[index]
				node.Capacity, node.CapacityBytes = 8, 4*meanBytes
				if isDiskSmall {
					node.CapacityBytes /= 2
				}
				if isSmall(index) && isDiskSmall {
					node.CapacityBytes /= 2
				} else if isSmall(index) {
					node.Capacity /= 2
				}
			}
			cluster.settle()
			counts := map[bool][]int{}
			for node, count := range cluster.countReplicas() {
				counts[isSmall(int(node-1))] = append(counts[isSmall(int(node-1))], count)
			}
			slices.Sort(counts[false])
			t.Log(name, isDiskSmall, counts)
			assert.Less(t, float64(slices.Max(counts[true])), 0.68*float64(counts[false][len(counts[false])/2]), "%s, disk %t", name, isDiskSmall)
		}
	}
}

func TestUnequalZonesKeepTheZoneLimit(t *testing.T) {
	t.Parallel()
	// forced is the least imbalance that the zone limit permits.
	for _, test := range []struct {
		sizes  []int
		forced float64
	}{{[]int{20, 20, 20}, 1}, {[]int{30, 20, 10}, 1.2}, {[]int{40, 10, 10}, 1.8}, {[]int{30, 25, 5}, 2.4}} {
		cluster := newModelCluster(t, 6, 3)
		for zone, size := range test.sizes {
			for range size - 2 {
				cluster.addNodes(1, 1)
				cluster.nodes[len(cluster.nodes)-1].Zone = fmt.Sprint("zone-", zone)
				cluster.runRound()
			}
		}
		cluster.runPreSplit(1500)
		cluster.settle()
		cluster.requirePlaced(2)
		t.Logf("%v: imbalance %.2f, peers %d", test.sizes, cluster.getImbalance(getUnit), cluster.getMaxPeerCount())
		assert.Less(t, cluster.getImbalance(getUnit), 1.15*test.forced)
	}
}

func TestGrowthCopiesLittleMoreThanTheNewNodesHold(t *testing.T) {
	t.Parallel()
	for _, addedCount := range []int{1, 3, 15, 60} {
		const nodeCount = 60
		cluster := newLoadedCluster(t, nodeCount, 1800)
		cluster.addNodes(addedCount, 3)
		cluster.settle()
		heldCount := 0
		for node, count := range cluster.countReplicas() {
			if node > nodeCount {
				heldCount += count
			}
		}
		t.Logf("%d added: %d copies for %d replicas, imbalance %.2f", addedCount, cluster.stepCount, heldCount, cluster.getImbalance(getBytes))
		assert.Less(t, cluster.getImbalance(getBytes), 1.2)
		assert.Less(t, cluster.stepCount, 2*max(heldCount, 200), "a single node also needs guests")
	}
}
