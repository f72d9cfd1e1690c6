package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/zone"
)

// newLabelledCluster joins nodeCount nodes one at a time. describeNode gets each one's index.
func newLabelledCluster(t *testing.T, nodeCount int, describeNode func(index int, node *Node)) *modelCluster {
	cluster := newModelCluster(t, 5, 1)
	for index := range nodeCount {
		if index >= len(cluster.nodes) {
			cluster.runRound()
			cluster.addNodes(1, 1)
		}
		describeNode(index, &cluster.nodes[index])
	}
	return cluster
}

// countCrowdedShards returns the number of shards with over limit voters that have the same result of getDomain.
func (cluster *modelCluster) countCrowdedShards(limit int, getDomain func(Node) string) (shardCount int) {
	for _, shard := range cluster.shards {
		voterCounts, maxCount := map[string]int{}, 0
		for _, voter := range GetVoters(shard.Descriptor) {
			name := getDomain(cluster.nodes[voter-1])
			voterCounts[name]++
			maxCount = max(maxCount, voterCounts[name])
		}
		if maxCount > limit {
			shardCount++
		}
	}
	return shardCount
}

func getRegion(node Node) string    { return zone.ListZones(node.Zone)[0] }
func getInnerZone(node Node) string { return zone.TrimMachine(node.Zone) }
func getPath(node Node) string      { return node.Zone }
func getBoot(node Node) string      { return fmt.Sprint(node.MachineBootID) }

func TestVotersSpreadAtEachLevel(t *testing.T) {
	for _, shape := range []struct{ regionCount, zoneCount, machineCount, nodeCount, regionLimit, zoneLimit, machineLimit int }{
		{1, 1, 6, 2, 5, 5, 1}, {1, 1, 5, 4, 5, 5, 1}, {1, 1, 3, 4, 5, 5, 2}, {1, 3, 2, 2, 5, 2, 1}, {1, 3, 8, 4, 5, 2, 1},
		{3, 3, 1, 1, 2, 1, 1}, {3, 3, 2, 4, 2, 1, 1}, {3, 1, 2, 8, 2, 2, 1}, {2, 3, 2, 2, 3, 1, 1},
	} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			nodeCount := shape.regionCount * shape.zoneCount * shape.machineCount * shape.nodeCount
			cluster := newLabelledCluster(t, nodeCount, func(index int, node *Node) {
				machineIndex := index / shape.nodeCount
				zoneIndex := machineIndex / shape.machineCount
				node.Zone = zone.AppendMachine(fmt.Sprintf("r%d/z%d", zoneIndex/shape.zoneCount, zoneIndex), fmt.Sprint(machineIndex))
			})
			cluster.runPreSplit(20 * nodeCount)
			cluster.settle()
			require.Zero(t, cluster.countCrowdedShards(shape.regionLimit, getRegion))
			require.Zero(t, cluster.countCrowdedShards(shape.zoneLimit, getInnerZone))
			require.Zero(t, cluster.countCrowdedShards(shape.machineLimit, getPath))
			t.Logf("imbalance %.2f, at most %d peers", cluster.getImbalance(getUnit), cluster.getMaxPeerCount())
			require.Less(t, cluster.getImbalance(getUnit), 1.25)
		})
	}
}

func TestMachineLabelsRepairAnExistingCluster(t *testing.T) {
	cluster := newModelCluster(t, 12, 1)
	cluster.runPreSplit(60)
	for index := range cluster.nodes {
		cluster.nodes[index].Zone = zone.AppendMachine("", fmt.Sprint(index/2))
	}
	require.Greater(t, cluster.countCrowdedShards(1, getPath), 30)
	cluster.settle()
	require.Zero(t, cluster.countCrowdedShards(1, getPath))

	cluster.nodes[0].IsLeaving, cluster.nodes[1].IsLeaving = true, true
	cluster.settle()
	cluster.requirePlaced(1)
}

func TestBootIDGuidesNewPlacement(t *testing.T) {
	for _, shape := range []struct{ machineCount, nodeCount int }{{6, 2}, {24, 4}} {
		var crowdedCounts []int
		nodeCount := shape.machineCount * shape.nodeCount
		setBoot := func(index int, node *Node) { node.MachineBootID = uint64(1 + index/shape.nodeCount) }
		for _, describeNode := range []func(int, *Node){func(int, *Node) {}, setBoot} {
			cluster := newLabelledCluster(t, nodeCount, func(index int, node *Node) {
				node.Zone = ""
				describeNode(index, node)
			})
			cluster.runPreSplit(10 * nodeCount)
			cluster.settle()
			for index := range cluster.nodes {
				setBoot(index, &cluster.nodes[index])
			}
			crowdedCounts = append(crowdedCounts, cluster.countCrowdedShards(1, getBoot))
			require.Less(t, cluster.getImbalance(getUnit), 1.25)
		}
		t.Logf("%v: %v of %d shards have two voters on a machine, without and with the hint", shape, crowdedCounts, 10*nodeCount)
		require.Less(t, 10*crowdedCounts[1], crowdedCounts[0])
	}
}

func TestChangedBootIDsMoveNothing(t *testing.T) {
	cluster := newModelCluster(t, 12, 3)
	cluster.runPreSplit(60)
	cluster.settle()
	for _, nodesPerMachine := range []int{2, 3, 12} {
		for index := range cluster.nodes {
			cluster.nodes[index].MachineBootID = uint64(1 + index/nodesPerMachine)
		}
		layout := cluster.layout
		require.Zero(t, cluster.settle())
		require.True(t, layout.Equal(cluster.layout))
	}
}

func TestIrregularLabelsConverge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		cluster := newLabelledCluster(t, 6+random.IntN(20), func(_ int, node *Node) {
			node.Zone, node.MachineBootID = fmt.Sprint(random.IntN(1+int(seed%4))), random.Uint64N(4)
			for range random.IntN(3) {
				node.Zone += fmt.Sprint("/", random.IntN(2))
			}
			node.Zone = zone.AppendMachine(node.Zone, []string{"", "a", "b"}[random.IntN(3)])
		})
		cluster.runPreSplit(30)
		cluster.nodes[random.IntN(len(cluster.nodes))].IsLeaving = true
		cluster.settle()
		topology := cluster.getTopology()
		require.True(t, cluster.layout.Equal(updateLayout(topology, cluster.layout)), "seed %d", seed)
		for _, shard := range cluster.shards {
			require.False(t, topology.needsRepair(GetVoters(shard.Descriptor)), "seed %d, shard %d", seed, shard.Descriptor.Id)
		}
	}
}
