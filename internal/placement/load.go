package placement

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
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
	planner.computeWeights(mean[bytesDimension])
	for index := range planner.shards {
		shard := &planner.shards[index]
		shard.load = normalize(shard.load)
		planner.addLoad(shard.destination, shard.load, 1)
		if shard.IsUnmeasured {
			for _, member := range shard.destination {
				planner.getLoad(member).isUnmeasured = true
			}
		}
	}
}

// nodeLoad is the sum of the loads of a node's shards, divided by its weight.
type nodeLoad struct {
	loadVector
	// weight is the node's share of the load. Its mean over the members is 1.
	weight float64
	// isUnmeasured is true if the load is partly an estimate.
	isUnmeasured bool
}

// computeWeights gives each member a share that follows its capacity, unless its disk would be over targetDiskUsage and fuller than the others.
func (planner *planner) computeWeights(meanBytes float64) {
	const targetDiskUsage, minWeight, scalingCount = 0.5, 0.05, 8
	members := slices.DeleteFunc(slices.Clone(planner.nodes), func(node Node) bool { return node.IsLeaving })
	getMean := func(measure func(Node) float64) float64 {
		var sum, count float64
		for _, node := range members {
			if value := measure(node); value > 0 {
				sum, count = sum+value, count+1
			}
		}
		return sum / max(count, 1)
	}
	meanCapacity := getMean(func(node Node) float64 { return node.Capacity })
	meanCapacityBytes := getMean(func(node Node) float64 { return float64(node.CapacityBytes) })
	scale := 1.0
	getWeight := func(node Node) float64 {
		weight := scale
		if node.Capacity > 0 {
			weight *= node.Capacity / meanCapacity
		}
		if node.IsOutOfSpace {
			weight = 0
		} else if node.CapacityBytes > 0 {
			weight = min(weight, float64(node.CapacityBytes)/min(meanCapacityBytes, max(meanBytes, 1)/targetDiskUsage))
		}
		return max(weight, minWeight)
	}
	for range scalingCount { // The other nodes take what a disk cannot hold.
		scale /= max(getMean(getWeight), minWeight)
	}
	meanWeight := getMean(getWeight)
	for _, node := range members {
		planner.getLoad(node.ID).weight = getWeight(node) / meanWeight
	}
}

func (planner *planner) getLoad(node identity.NodeID) *nodeLoad {
	load := planner.loads[node]
	if load == nil {
		load = &nodeLoad{weight: 1}
		planner.loads[node] = load
	}
	return load
}

func (planner *planner) addLoad(copyset Copyset, load loadVector, factor float64) {
	for _, member := range copyset {
		sum := planner.getLoad(member)
		sum.add(load, factor/sum.weight)
	}
}

func (planner *planner) sumLoads(copyset Copyset) (sum loadVector) {
	for _, member := range copyset {
		sum.add(planner.getLoad(member).loadVector, 1)
	}
	return sum
}
