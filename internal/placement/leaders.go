package placement

import (
	"cmp"
	"math"
)

// idleShardWeight is the request rate that a leadership counts as, so that idle shards spread too.
const idleShardWeight = 2

// Splits by load and for balance are relative to a node's mean, so that a cluster has as few
// shards as balance needs: each active shard costs a log entry in every batch.
const (
	// A shard above hotShardShare splits at once, and one above divisibleShardShare splits if its
	// node stays above stuckLeaderLoad with nothing to transfer.
	hotShardShare       = 0.75
	divisibleShardShare = 0.2
	stuckLeaderLoad     = 1.12
	minSplitRequestRate = 40
	// A shard above largeShardShare of a node's mean bytes is too coarse for the planner.
	largeShardShare = 0.125
	minSplitBytes   = 2 << 20
)

// LeaderLoad is the work of one node as a leader.
type LeaderLoad struct {
	LeaderCount, RequestRate float64
	// Capacity has the same unit on all nodes. A node with none should lead nothing.
	Capacity float64
}

// GetWeight returns the request rate, including that which each leadership counts as.
func (load LeaderLoad) GetWeight() float64 {
	return load.RequestRate + idleShardWeight*load.LeaderCount
}

// Add accounts for shardCount more shards, or fewer if it is negative, with requestRate each.
func (load *LeaderLoad) Add(shardCount, requestRate float64) {
	load.LeaderCount += shardCount
	load.RequestRate += shardCount * requestRate
}

// AddLoad adds the load and the capacity of another node.
func (load *LeaderLoad) AddLoad(other LeaderLoad) {
	load.LeaderCount += other.LeaderCount
	load.RequestRate += other.RequestRate
	load.Capacity += other.Capacity
}

// GetRelativeLoad returns the weight per capacity. It is infinite without capacity.
func (load LeaderLoad) GetRelativeLoad() float64 {
	if load.Capacity == 0 {
		return math.Inf(1)
	}
	return load.GetWeight() / load.Capacity
}

// ScaleTo returns the load that gives a node with capacity the same relative load. A load without capacity keeps its weight.
func (load LeaderLoad) ScaleTo(capacity float64) LeaderLoad {
	factor := capacity / cmp.Or(load.Capacity, capacity)
	return LeaderLoad{LeaderCount: factor * load.LeaderCount, RequestRate: factor * load.RequestRate, Capacity: capacity}
}

// IsHotShard reports whether a shard takes too much of one node for any transfer to balance it.
func IsHotShard(requestRate float64, mean LeaderLoad) bool {
	return requestRate > max(minSplitRequestRate, hotShardShare*mean.GetWeight())
}

// NeedsFinerShards reports whether a node that has nothing to transfer should split a shard.
func NeedsFinerShards(own, mean LeaderLoad) bool {
	// A split is permanent, so the excess must exceed the sampling error.
	return own.GetWeight() > stuckLeaderLoad*mean.GetWeight()+math.Sqrt(max(own.RequestRate, 0))
}

// IsDivisible reports whether halves of a shard would still matter for balance.
func IsDivisible(requestRate float64, mean LeaderLoad) bool {
	return requestRate > max(minSplitRequestRate, divisibleShardShare*mean.GetWeight())
}

// IsTooLargeToBalance reports whether a shard of shardBytes holds too much of a node's mean bytes.
func IsTooLargeToBalance(shardBytes uint64, meanBytes float64, nodeCount, voterCount int) bool {
	return nodeCount > voterCount && float64(shardBytes) > max(minSplitBytes, largeShardShare*meanBytes)
}
