package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// repairShards moves the shards that have a leaving node or one without space, or too many voters in one zone.
// Those with the fewest live voters go first, and the directory shard before its equals. It reports whether any such shard is moving.
func (planner *planner) repairShards() (isRepairing bool) {
	hasFullNode := slices.ContainsFunc(planner.nodes, func(node Node) bool { return node.IsOutOfSpace })
	var damaged []*plannedShard
	for index := range planner.shards {
		shard := &planner.shards[index]
		if (shard.copysetIndex < 0 || hasFullNode) && planner.needsRepair(shard.voters) {
			damaged = append(damaged, shard)
		}
	}
	countLiveVoters := func(shard *plannedShard) (count int) {
		for _, voter := range shard.voters {
			if planner.GetNode(voter).IsLive {
				count++
			}
		}
		return count
	}
	slices.SortStableFunc(damaged, func(left, right *plannedShard) int {
		return cmp.Compare(countLiveVoters(left), countLiveVoters(right))
	})
	for _, shard := range damaged {
		if !shard.isBusy {
			planner.moveToNearestCopyset(shard)
		}
		isRepairing = isRepairing || !slices.Equal(shard.destination, shard.voters)
	}
	return isRepairing
}

func (topology *Topology) needsRepair(voters Copyset) bool {
	return topology.hasSheddingNode(voters) || topology.ExceedsZoneLimit(voters)
}

// moveToNearestCopyset picks the copyset that needs the fewest new replicas, then the least loaded one. A shard with a lost voter
// prefers one that has budget and stays within the threshold. If every copyset needs a node that cannot receive
// the shard, a voter is replaced outside the copysets.
func (planner *planner) moveToNearestCopyset(shard *plannedShard) {
	const immediateBonus, bootPairPenalty = 1000, 100
	var best Copyset
	lowestCount, lowestLoad, isUrgent := math.MaxInt, math.Inf(1), !planner.isLive(shard.voters)
	consider := func(copyset Copyset) {
		count := copyset.countMissing(shard.voters)
		if count == 0 || count > lowestCount { // No move removes a voter without a replacement.
			return
		}
		if !planner.canMove(shard.voters, copyset) || !planner.HasSpace(shard.voters, copyset, shard.Bytes) ||
			!planner.isImprovement(shard, copyset) {
			return
		}
		load := planner.sumLoads(copyset).dot(shard.load) + bootPairPenalty*float64(planner.countBootPairs(copyset))
		if isUrgent && planner.canStartMove(shard, copyset) && !planner.overloadsNode(shard, copyset) {
			load -= immediateBonus
		}
		if count < lowestCount || load < lowestLoad {
			best, lowestCount, lowestLoad = copyset, count, load
		}
	}
	if planner.usesCopysets(shard.voters) {
		for _, voter := range shard.voters {
			for _, index := range planner.memberships[voter] {
				consider(planner.copysets[index])
			}
		}
		if best == nil {
			for _, copyset := range planner.copysets {
				consider(copyset)
			}
		}
	}
	if best == nil && len(shard.voters) > 1 {
		planner.visitReplacements(shard.voters, consider)
	}
	if best != nil && planner.canStartMove(shard, best) {
		planner.startMove(shard, best)
	}
}

// isImprovement reports whether target lacks the shard's most urgent voter. A move that repairs nothing adds no degraded node.
func (planner *planner) isImprovement(shard *plannedShard, target Copyset) bool {
	const outOfSpaceUrgency, leavingUrgency = 1, 2
	getUrgency := func(kept Copyset) (urgency int) {
		for _, voter := range shard.voters {
			switch node := planner.GetNode(voter); {
			case kept.Contains(voter):
			case node.IsLeaving:
				return leavingUrgency
			case node.IsOutOfSpace:
				urgency = outOfSpaceUrgency
			}
		}
		return urgency
	}
	return getUrgency(target) == getUrgency(nil) &&
		(planner.countDegraded(target) <= planner.countDegraded(shard.voters) || planner.needsRepair(shard.voters))
}

// visitReplacements visits each set that has another node in place of a voter that must move, within that node's zone limit.
func (planner *planner) visitReplacements(voters Copyset, visit func(Copyset)) {
	for _, voter := range voters {
		if !planner.GetNode(voter).mustShed() {
			continue
		}
		remaining := voters.Replace(voter, 0)
		for _, node := range planner.nodes {
			if !voters.Contains(node.ID) && planner.hasRoom(remaining, node.ID) {
				visit(remaining.Replace(0, node.ID))
			}
		}
	}
}

// overloadsNode reports whether the shard's move to target would take a node above highLoadThreshold.
func (planner *planner) overloadsNode(shard *plannedShard, target Copyset) bool {
	return slices.ContainsFunc(target, func(member identity.NodeID) bool {
		excess := *planner.getLoad(member)
		excess.add(shard.load, 1/excess.weight)
		excess.add(planner.meanLoad, -1)
		return !shard.voters.Contains(member) && slices.Max(excess.loadVector[:]) > highLoadThreshold
	})
}
