package placement

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// The planner minimizes the sum of the squares of the nodes' loads. A move must lower it by a
// margin, so no sequence of moves repeats, and it starts only for a node outside the thresholds.
const (
	highLoadThreshold = 0.10
	lowLoadThreshold  = 0.20
	balanceMargin     = 0.03
	// minMovedShardLoad is a fraction of the mean shard's load.
	minMovedShardLoad = 0.5
	// maxSearchCount bounds the time of one plan.
	maxSearchCount = 256
)

// loadVector holds bytes, requests per second and replica count, as fractions of a node's mean.
type loadVector [3]float64

const requestRateDimension = 1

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

func (planner *planner) computeLoads() {
	var mean loadVector
	for index := range planner.shards {
		shard := &planner.shards[index]
		shard.load = loadVector{float64(shard.Bytes), shard.RequestRate, 1}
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
}

func (planner *planner) getDeviation(node identity.NodeID) (greatest deviation) {
	for dimension, load := range planner.getLoad(node) {
		excess := load - planner.meanLoad[dimension]
		if ratio := max(excess/highLoadThreshold, -excess/lowLoadThreshold); ratio > greatest.ratio {
			greatest = deviation{ratio: ratio, dimension: dimension, isHigh: excess > 0}
		}
	}
	return greatest
}

// findOutliers returns the nodes outside the thresholds, the furthest first.
func (planner *planner) findOutliers() []identity.NodeID {
	var outliers []identity.NodeID
	deviations := map[identity.NodeID]float64{}
	for _, node := range planner.nodes {
		if ratio := planner.getDeviation(node.ID).ratio; ratio > 1 && node.IsLive && !node.IsLeaving {
			outliers = append(outliers, node.ID)
			deviations[node.ID] = ratio
		}
	}
	slices.SortStableFunc(outliers, func(left, right identity.NodeID) int {
		return cmp.Compare(deviations[right], deviations[left])
	})
	return outliers
}

// balanceNodes starts one move for each outlier in turn, while that helps and budget remains.
func (planner *planner) balanceNodes(outliers []identity.NodeID) {
	residents := make([][]*plannedShard, len(planner.plan.Copysets))
	for index := range planner.shards {
		shard := &planner.shards[index]
		copysetIndex, isPlaced := planner.copysetIndexes[shard.voters.getKey()]
		if isPlaced && planner.isSettled(shard) && shard.Descriptor.GetShardID() != identity.DirectoryShardID {
			residents[copysetIndex] = append(residents[copysetIndex], shard)
		}
	}
	for searchCount := 0; searchCount < maxSearchCount && len(outliers) > 0; searchCount++ {
		node := outliers[0]
		outliers = outliers[1:]
		deviation := planner.getDeviation(node)
		if deviation.ratio <= 1 {
			continue
		}
		if best := planner.findBestMove(node, deviation, residents); best.shard != nil {
			planner.startMove(best.shard, best.target)
			outliers = append(outliers, node)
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
// node below it. It ignores shards that are too small to reduce the deviation.
func (planner *planner) findBestMove(node identity.NodeID, deviation deviation, residents [][]*plannedShard) (best candidateMove) {
	meanShardLoad := planner.meanLoad[deviation.dimension] * float64(planner.memberCount) / float64(ReplicationFactor*len(planner.shards))
	copysets := planner.plan.Copysets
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
					shard.load.dot(loadVector{balanceMargin, balanceMargin, balanceMargin})
				if gain > best.gain && shard.load[deviation.dimension] >= minMovedShardLoad*meanShardLoad && !shard.isBusy && planner.canStartMove(shard, target) {
					best = candidateMove{shard: shard, target: target, gain: gain}
				}
			}
		}
	}
	return best
}
