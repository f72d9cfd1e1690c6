package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// The planner minimizes the sum of the squares of the nodes' loads. A move must lower it by a
// margin, so no sequence of moves repeats, and it starts only for a node outside the thresholds.
const (
	highLoadThreshold = 0.10
	lowLoadThreshold  = 0.20
	// The margin grows above marginCopysetCount: among more copysets, the noise makes the best one look better.
	balanceMargin      = 0.03
	marginCopysetCount = 100
	// minMovedShardLoad is a fraction of the mean shard's load.
	minMovedShardLoad = 0.5
	// A search visits every copyset. These limits keep one plan to a few milliseconds.
	maxSearchCount         = 256
	maxVisitedCopysetCount = 16 << 10
)

// loadVector holds bytes, requests per second and replica count, as fractions of a node's mean.
type loadVector [3]float64

const bytesDimension, requestRateDimension = 0, 1

// minLoadScale replaces a smaller mean, so that differences between nearly idle nodes move nothing.
var minLoadScale = loadVector{8 << 20, 500, 50}

func (vector loadVector) dot(other loadVector) float64 {
	return vector[0]*other[0] + vector[1]*other[1] + vector[2]*other[2]
}

func (vector *loadVector) add(other loadVector, factor float64) {
	for dimension := range vector {
		vector[dimension] += factor * other[dimension]
	}
}

func computeMeanShardLoad(shards []Shard) loadVector {
	var sum loadVector
	for _, shard := range shards {
		if !shard.IsUnmeasured {
			sum.add(loadVector{float64(shard.Bytes), shard.RequestRate, 1}, 1)
		}
	}
	measuredCount := max(sum[2], 1)
	return loadVector{sum[bytesDimension] / measuredCount, sum[requestRateDimension] / measuredCount, 1}
}

// estimateLoad returns the shard's load before normalization.
func (planner *planner) estimateLoad(shard *Shard) loadVector {
	if shard.IsUnmeasured {
		return planner.meanShardLoad
	}
	return loadVector{float64(shard.Bytes), shard.RequestRate, 1}
}

func (planner *planner) computeLoads() {
	var mean loadVector
	for index := range planner.shards {
		shard := &planner.shards[index]
		shard.load = planner.estimateLoad(shard.Shard)
		mean.add(shard.load, float64(len(shard.destination))/float64(max(planner.memberCount, 1)))
	}
	normalize := func(vector loadVector) loadVector {
		for dimension := range vector {
			vector[dimension] /= max(mean[dimension], minLoadScale[dimension])
		}
		return vector
	}
	planner.meanLoad = normalize(mean)
	for index := range planner.shards {
		shard := &planner.shards[index]
		shard.load = normalize(shard.load)
		planner.addLoad(shard.destination, shard.load, 1)
		if shard.IsUnmeasured {
			for _, member := range shard.destination {
				planner.isUnmeasured[member] = true
			}
		}
	}
}

func (planner *planner) getLoad(node identity.NodeID) *loadVector {
	load := planner.loads[node]
	if load == nil {
		load = &loadVector{}
		planner.loads[node] = load
	}
	return load
}

func (planner *planner) addLoad(copyset Copyset, load loadVector, factor float64) {
	for _, member := range copyset {
		planner.getLoad(member).add(load, factor)
	}
}

func (planner *planner) sumLoads(copyset Copyset) (sum loadVector) {
	for _, member := range copyset {
		sum.add(*planner.getLoad(member), 1)
	}
	return sum
}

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
	for dimension, load := range planner.getLoad(node) {
		excess := load - planner.meanLoad[dimension]
		if ratio := max(excess/highLoadThreshold, -excess/lowLoadThreshold); ratio > greatest.ratio {
			greatest = deviation{ratio: ratio, dimension: dimension, isHigh: excess > 0}
		}
	}
	greatest.isUnmeasured = planner.isUnmeasured[node]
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
	return !slices.ContainsFunc(copyset, func(member identity.NodeID) bool { return planner.isUnmeasured[member] })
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
	residents := make([][]*plannedShard, len(planner.plan.Copysets))
	for index := range planner.shards {
		shard := &planner.shards[index]
		if shard.copysetIndex >= 0 && planner.isSettled(shard) && planner.isMeasured(shard.voters) &&
			shard.Descriptor.GetShardID() != identity.DirectoryShardID {
			residents[shard.copysetIndex] = append(residents[shard.copysetIndex], shard)
		}
	}
	searchLimit := min(maxSearchCount, 1+maxVisitedCopysetCount/max(len(residents), 1))
	for searchCount := 0; searchCount < searchLimit && len(queue) > 0; queue = queue[1:] {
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

// findBestMove searches the moves that take a replica from a node above the mean, or bring one to a
// node below it. It ignores shards that are too small to reduce the deviation. isBlocked is true
// if a move with a gain waits for budget.
func (planner *planner) findBestMove(node identity.NodeID, deviation deviation, residents [][]*plannedShard) (best candidateMove, isBlocked bool) {
	meanShardLoad := planner.meanLoad[deviation.dimension] * float64(planner.memberCount) /
		float64(planner.replicationFactor*len(planner.shards))
	copysets := planner.plan.Copysets
	margin := balanceMargin * math.Sqrt(max(1, float64(len(copysets))/marginCopysetCount))
	var ownLoads []loadVector
	for _, ownIndex := range planner.memberships[node] {
		ownLoads = append(ownLoads, planner.sumLoads(copysets[ownIndex]))
	}
	for otherIndex, other := range copysets {
		if other.Contains(node) {
			continue
		}
		otherLoad := planner.sumLoads(other)
		for position, ownIndex := range planner.memberships[node] {
			difference := ownLoads[position]
			difference.add(otherLoad, -1)
			sourceIndex, target, sign := ownIndex, other, 1.0
			if !deviation.isHigh {
				sourceIndex, target, sign = otherIndex, copysets[ownIndex], -1.0
			}
			replicaCount := float64(target.countMissing(copysets[sourceIndex]))
			for _, shard := range residents[sourceIndex] {
				gain := sign*shard.load.dot(difference)/replicaCount - shard.load.dot(shard.load) -
					shard.load.dot(loadVector{margin, margin, margin})
				if gain <= best.gain || shard.load[deviation.dimension] < minMovedShardLoad*meanShardLoad || shard.isBusy ||
					!planner.canMove(shard.voters, target) || !planner.isMeasured(target) {
					continue
				}
				if planner.canStartMove(shard, target) {
					best = candidateMove{shard: shard, target: target, gain: gain}
				} else {
					isBlocked = true
				}
			}
		}
	}
	return best, isBlocked
}
