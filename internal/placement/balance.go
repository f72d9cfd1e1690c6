package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// The planner minimizes the sum of the squares of the nodes' loads, each divided by the node's weight.
// A move must lower it by a
// margin, so no sequence of moves repeats, and it starts only for a node outside the thresholds.
const (
	highLoadThreshold = 0.10
	lowLoadThreshold  = 0.20
	// The margin grows above marginNodeCount: among more nodes, the noise makes some move look better.
	balanceMargin   = 0.03
	marginNodeCount = 64
	// minMovedShardLoad is a fraction of the mean shard's load.
	minMovedShardLoad = 0.5
	// sharedBootPreference scales the gain of a move that puts more voters on one machine, so that it is the last choice.
	sharedBootPreference = 1e-6
	// maxSearchCount keeps one plan to a few milliseconds.
	maxSearchCount = 256
)

// deviation is a node's greatest distance from the mean.
type deviation struct {
	// ratio is above 1 for a node outside the thresholds.
	ratio     float64
	dimension int
	isHigh    bool
	// isUnmeasured is true if the node's load is partly an estimate.
	isUnmeasured bool
}

func (planner *planner) getDeviation(node identity.NodeID) (greatest deviation) {
	for dimension, load := range planner.getLoad(node).loadVector {
		excess := load - planner.meanLoad[dimension]
		if ratio := max(excess/highLoadThreshold, -excess/lowLoadThreshold); ratio > greatest.ratio {
			greatest = deviation{ratio: ratio, dimension: dimension, isHigh: excess > 0}
		}
	}
	greatest.isUnmeasured = planner.getLoad(node).isUnmeasured
	return greatest
}

// findOutliers returns the nodes outside the thresholds, the furthest first.
func (planner *planner) findOutliers() []Outlier {
	var outliers []Outlier
	for _, node := range planner.nodes {
		if deviation := planner.getDeviation(node.ID); deviation.ratio > 1 && !node.IsLeaving {
			outliers = append(outliers, Outlier{Node: node.ID, deviation: deviation})
		}
	}
	slices.SortStableFunc(outliers, func(left, right Outlier) int { return cmp.Compare(right.ratio, left.ratio) })
	return outliers
}

func (planner *planner) isMeasured(copyset Copyset) bool {
	return !slices.ContainsFunc(copyset, func(member identity.NodeID) bool { return planner.getLoad(member).isUnmeasured })
}

// balanceNodes starts one move for each lasting outlier in turn, while that helps and budget remains.
func (planner *planner) balanceNodes() {
	var queue []*Outlier
	for index, outlier := range planner.plan.Outliers {
		if node := planner.GetNode(outlier.Node); node.IsLastingOutlier && node.IsLive && !outlier.isUnmeasured {
			queue = append(queue, &planner.plan.Outliers[index])
		}
	}
	if len(queue) == 0 {
		return
	}
	residents := make([][]*plannedShard, len(planner.copysets))
	for index := range planner.shards {
		shard := &planner.shards[index]
		if shard.copysetIndex >= 0 && planner.isSettled(shard) && planner.isMeasured(shard.voters) &&
			shard.Descriptor.GetShardID() != identity.DirectoryShardID {
			residents[shard.copysetIndex] = append(residents[shard.copysetIndex], shard)
		}
	}
	for searchCount := 0; searchCount < maxSearchCount && len(queue) > 0; queue = queue[1:] {
		outlier := queue[0]
		deviation := planner.getDeviation(outlier.Node)
		if deviation.ratio <= 1 {
			continue
		}
		searchCount++
		best, isBlocked := planner.findBestMove(outlier.Node, deviation, residents)
		if best.shard != nil {
			planner.startMove(best.shard, best.target)
			planner.plan.BalanceMoveCount++
			queue = append(queue, outlier)
		} else if !isBlocked {
			outlier.IsStuck, outlier.deviation = true, deviation
		}
	}
}

type candidateMove struct {
	shard  *plannedShard
	target Copyset
	// gain is the decrease of the sum of squares beyond the margin, for each replica that moves.
	gain float64
}

// findBestMove searches the moves that take a replica from a node above the mean, or bring one to a node below it. It moves several
// replicas of a shard only if no move of fewer helps. isBlocked is true if a move with a gain waits for budget.
func (planner *planner) findBestMove(node identity.NodeID, deviation deviation, residents [][]*plannedShard) (_ candidateMove, isBlocked bool) {
	search := moveSearch{planner: planner, dimension: deviation.dimension}
	for stepCount := 1; stepCount < planner.replicationFactor && search.best.shard == nil && !search.isBlocked; stepCount++ {
		for _, ownIndex := range planner.memberships[node] {
			for _, otherIndex := range planner.listNearCopysets(planner.copysets[ownIndex], node, stepCount) {
				if deviation.isHigh {
					search.visitShards(residents[ownIndex], planner.copysets[otherIndex])
				} else {
					search.visitShards(residents[otherIndex], planner.copysets[ownIndex])
				}
			}
		}
	}
	return search.best, search.isBlocked
}

// listNearCopysets returns the indexes of the copysets that lack stepCount members of copyset, excluded among them.
func (planner *planner) listNearCopysets(copyset Copyset, excluded identity.NodeID, stepCount int) (indexes []int) {
	others := copyset.Replace(excluded, 0)
	for _, member := range others[:min(stepCount, len(others))] {
		for _, index := range planner.memberships[member] {
			if other := planner.copysets[index]; !other.Contains(excluded) && copyset.countMissing(other) == stepCount {
				indexes = append(indexes, index)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// moveSearch finds the move with the highest gain. It ignores shards that are too small to reduce a deviation in dimension.
type moveSearch struct {
	*planner
	dimension int
	best      candidateMove
	isBlocked bool
}

// visitShards considers the move of each of shards, which have the same voters, to target.
func (search *moveSearch) visitShards(shards []*plannedShard, target Copyset) {
	if len(shards) == 0 {
		return
	}
	source := shards[0].voters
	if !search.canMove(source, target) || !search.isMeasured(target) || search.countDegraded(target) > search.countDegraded(source) {
		return
	}
	// Half of the decrease of the sum of squares is load * (difference - curvature * load).
	difference, curvature := search.sumLoads(source), 0.0
	difference.add(search.sumLoads(target), -1)
	margin := balanceMargin * math.Sqrt(max(1, float64(search.memberCount)/marginNodeCount))
	difference.add(loadVector{margin, margin, margin}, -float64(target.countMissing(source)))
	for _, member := range slices.Concat(source, target) {
		if source.Contains(member) != target.Contains(member) {
			curvature += 0.5 / search.getLoad(member).weight
		}
	}
	meanShardLoad := search.meanLoad[search.dimension] * float64(search.memberCount) / float64(search.replicationFactor*len(search.shards))
	preference := 1.0
	if search.countBootPairs(target) > search.countBootPairs(source) {
		preference = sharedBootPreference
	}
	for _, shard := range shards {
		gain := preference * (shard.load.dot(difference) - curvature*shard.load.dot(shard.load))
		if gain <= search.best.gain || shard.load[search.dimension] < minMovedShardLoad*meanShardLoad || shard.isBusy {
			continue
		}
		if search.canStartMove(shard, target) {
			search.best = candidateMove{shard: shard, target: target, gain: gain}
		} else {
			search.isBlocked = true
		}
	}
}

func (topology *Topology) countDegraded(copyset Copyset) (count int) {
	for _, member := range copyset {
		if topology.GetNode(member).IsDegraded {
			count++
		}
	}
	return count
}
