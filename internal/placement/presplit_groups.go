package placement

import (
	"math"
	"math/rand/v2"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// maxAssignmentCount bounds the work of assignGroups.
	maxAssignmentCount     = 300_000
	maxAssignmentPassCount = 300
	// repetitionCost, in replicas, spreads the groups over the copysets, and so a repair over the peers.
	repetitionCost = 0.01
	// bootPairCost outweighs any difference of the nodes' numbers of groups.
	bootPairCost = 1 << 20
)

// assignGroups returns a copyset for each of groupCount groups. The nodes take turns as the one whose whole cell
// is in the copyset. The other voters are reassigned until the nodes have nearly equal numbers of groups.
func (planner *planner) assignGroups(groupCount int) []Copyset {
	cells := planner.plan.Layout.IndexCells()
	var candidateLists [][]int
	for position := range planner.replicationFactor {
		for _, cell := range planner.plan.Layout.Cells {
			if position < len(cell) {
				candidateLists = append(candidateLists, planner.listCellCopysets(cell[position], cells))
			}
		}
	}
	random := rand.New(rand.NewPCG(0, 0))
	groupCounts, useCounts := map[identity.NodeID]float64{}, make([]float64, len(planner.copysets))
	addGroup := func(index int, count float64) {
		useCounts[index] += count
		for _, member := range planner.copysets[index] {
			groupCounts[member] += count
		}
	}
	indexes, assignment := make([]int, groupCount), make([]Copyset, groupCount)
	for step := range groupCount * min(maxAssignmentPassCount, max(1, maxAssignmentCount/groupCount)) {
		group := step % groupCount
		if step >= groupCount {
			addGroup(indexes[group], -1)
		}
		lowestCost := math.Inf(1)
		for _, index := range candidateLists[group%len(candidateLists)] {
			cost := repetitionCost*(useCounts[index]+random.Float64()) + bootPairCost*float64(planner.countBootPairs(planner.copysets[index]))
			for _, member := range planner.copysets[index] {
				cost += groupCounts[member]
			}
			if cost < lowestCost {
				indexes[group], assignment[group], lowestCost = index, planner.copysets[index], cost
			}
		}
		addGroup(indexes[group], 1)
	}
	return assignment
}

// listCellCopysets returns the copysets with the whole cell of node or, if the zones permit none, those with node.
func (planner *planner) listCellCopysets(node identity.NodeID, cells CellIndex) (indexes []int) {
	for _, index := range planner.memberships[node] {
		if cells[node].countMissing(planner.copysets[index]) == 0 {
			indexes = append(indexes, index)
		}
	}
	if indexes == nil {
		return planner.memberships[node]
	}
	return indexes
}
