package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// Leader load is balanced between pairs of nodes: one offers leaderships, and the other accepts
// those that leave it less utilized than the first. Each transfer lowers the higher of the two
// utilizations, and both sides use their own current load, so stale figures cause no oscillation.
const (
	// idleShardWeight is the request rate that a leadership counts as, so that idle shards spread too.
	idleShardWeight = 2
	// An offer needs a source above highLeaderLoad or a target below lowLeaderLoad, times the mean.
	highLeaderLoad = 1.06
	lowLeaderLoad  = 0.85
	// leaderMargin, times the mean, remains between the target's new load and the source's old one.
	leaderMargin = 0.04
	// urgentLeaderGap, times the mean, is a difference that is corrected without waiting.
	urgentLeaderGap = 0.4
	// maxTransferCount bounds the transfers that a node with capacity offers at a time.
	maxTransferCount = 64
)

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

// GetUtilization returns the quantity that is balanced. It is infinite without capacity.
func (load LeaderLoad) GetUtilization() float64 {
	if load.Capacity == 0 {
		return math.Inf(1)
	}
	return load.GetWeight() / load.Capacity
}

func (load LeaderLoad) getUtilizationWith(requestRate float64) float64 {
	load.Add(1, requestRate)
	return load.GetUtilization()
}

// ScaleTo returns the load that gives a node with capacity the same utilization. A load without capacity keeps its weight.
func (load LeaderLoad) ScaleTo(capacity float64) LeaderLoad {
	factor := capacity / cmp.Or(load.Capacity, capacity)
	return LeaderLoad{LeaderCount: factor * load.LeaderCount, RequestRate: factor * load.RequestRate, Capacity: capacity}
}

// ShouldTransfer reports whether a leadership with requestRate should go from source to target. preference is from CellIndex.GetPreference.
func ShouldTransfer(source, target, mean LeaderLoad, requestRate float64, preference int) bool {
	if source.Capacity == 0 || target.Capacity == 0 {
		return target.Capacity > 0
	}
	meanUtilization, sourceUtilization, newUtilization := mean.GetUtilization(), source.GetUtilization(), target.getUtilizationWith(requestRate)
	// The square root covers the sampling error of low rates.
	margin := max(leaderMargin*meanUtilization, math.Sqrt(max(source.RequestRate, 0))/source.Capacity)
	highUtilization := highLeaderLoad * meanUtilization
	isUneven := sourceUtilization > highUtilization || target.GetUtilization() < lowLeaderLoad*meanUtilization
	if preference < 0 { // Only an overloaded node gives a leadership away from its cell, so none returns at once.
		isUneven = sourceUtilization > highUtilization+margin
	}
	return isUneven && newUtilization+margin < sourceUtilization || preference > 0 && newUtilization <= highUtilization
}

// IsUrgentTransfer reports whether two loads are too far apart to be a fluctuation.
func IsUrgentTransfer(source, target, mean LeaderLoad) bool {
	return source.GetUtilization()-target.GetUtilization() > urgentLeaderGap*mean.GetUtilization()
}

// Leadership is a shard that a node leads and could transfer.
type Leadership struct {
	ShardID     identity.ShardID
	RequestRate float64
	// Candidates are the voters that could lead instead.
	Candidates []identity.NodeID
	// GetPreference returns the preference of a transfer to candidate.
	GetPreference func(candidate identity.NodeID) int
}

// Transfer is one leadership to offer.
type Transfer struct {
	ShardID     identity.ShardID
	RequestRate float64
	Target      identity.NodeID
	Preference  int
}

// PlanTransfers offers the busiest leaderships first, each to its preferred, then least loaded, candidate.
// It reorders leaderships and adds the offers to peerLoads.
func PlanTransfers(own, mean LeaderLoad, peerLoads map[identity.NodeID]LeaderLoad, leaderships []Leadership) []Transfer {
	slices.SortStableFunc(leaderships, func(left, right Leadership) int { return cmp.Compare(right.RequestRate, left.RequestRate) })
	var transfers []Transfer
	for _, leadership := range leaderships {
		var target identity.NodeID
		var targetPreference int
		for _, candidate := range leadership.Candidates {
			load, isKnown := peerLoads[candidate]
			preference := leadership.GetPreference(candidate)
			if own.Capacity == 0 { // Its two cell mates could not take its whole load.
				preference = 0
			}
			isBetter := cmp.Or(targetPreference-preference,
				cmp.Compare(load.getUtilizationWith(leadership.RequestRate), peerLoads[target].getUtilizationWith(leadership.RequestRate))) < 0
			if isKnown && (target == 0 || isBetter) && ShouldTransfer(own, load, mean, leadership.RequestRate, preference) {
				target, targetPreference = candidate, preference
			}
		}
		if target == 0 {
			continue
		}
		load := peerLoads[target]
		own.Add(-1, leadership.RequestRate)
		load.Add(1, leadership.RequestRate)
		peerLoads[target] = load
		transfers = append(transfers, Transfer{leadership.ShardID, leadership.RequestRate, target, targetPreference})
		if len(transfers) == maxTransferCount && own.Capacity > 0 {
			break
		}
	}
	return transfers
}

// IsHotShard reports whether a shard takes too much of one node for any transfer to balance it.
func IsHotShard(requestRate float64, mean LeaderLoad) bool {
	return requestRate > max(minSplitRequestRate, hotShardShare*mean.GetWeight())
}

// NeedsFinerShards reports whether a node that has nothing to transfer should split a shard.
func NeedsFinerShards(own, mean LeaderLoad) bool {
	// A split is permanent, so the excess must exceed the sampling error, as in ShouldTransfer.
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
