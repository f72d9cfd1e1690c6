package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// In a large fleet some node is always an outlier, and some copyset always looks like a better one
// for a moment. So a node is balanced only after a delay that falls with the cube of its deviation:
// 10 minutes at the threshold, 75 s at twice the threshold, and minOutlierDelay from five times.
// See journal/fleet-convergence.md.
const (
	minOutlierDelay = 5 * time.Second
	maxOutlierDelay = 10 * time.Minute
	// minRequestRateDelay outlasts the backlog of an outage, which says nothing about the lasting load.
	minRequestRateDelay = time.Minute
	// MembershipChangePeriod is how long the members of a changed link wait only minOutlierDelay.
	MembershipChangePeriod = time.Minute
	// moveDelayPerNode paces balancing, because every node receives each descriptor of a move.
	moveDelayPerNode = 50 * time.Microsecond
)

// Outlier is a node whose load is outside the thresholds.
type Outlier struct {
	Node identity.NodeID
	// IsStuck is true if the plan searched for a move that reduces the deviation, and none exists.
	IsStuck bool
	deviation
}

// outlierState describes a node that has been an outlier in consecutive plans.
type outlierState struct {
	// progress is the elapsed fraction of the node's delay.
	progress float64
	// toleratedRatio is the part of the deviation that no move could remove.
	toleratedRatio float64
}

// History decides from consecutive plans which outliers are balanced. Its times are monotonic.
type History struct {
	outliers map[identity.NodeID]outlierState
	// changeTimes holds when a link of each node last changed, within MembershipChangePeriod.
	changeTimes               map[identity.NodeID]time.Duration
	planTime, nextBalanceTime time.Duration
}

// NewHistory returns a history without plans.
func NewHistory() *History { return &History{changeTimes: map[identity.NodeID]time.Duration{}} }

// IsLastingOutlier returns Node.IsLastingOutlier for a plan that starts at now.
func (history *History) IsLastingOutlier(node identity.NodeID, now time.Duration) bool {
	return history.outliers[node].progress >= 1 && now >= history.nextBalanceTime
}

// RecordLayout notes the members of the links that are in current and not in previous.
func (history *History) RecordLayout(previous, current Layout, changeTime time.Duration) {
	oldGroups := slices.SortedFunc(slices.Values(previous.listGroups()), slices.Compare)
	for _, group := range current.listGroups() {
		if _, isOld := slices.BinarySearchFunc(oldGroups, group, slices.Compare); isOld {
			continue
		}
		for _, node := range group {
			history.changeTimes[node] = changeTime
		}
	}
}

// RecordPlan advances the delays of the plan's outliers, and resets those of the other nodes.
func (history *History) RecordPlan(plan Plan, nodeCount int, now time.Duration) {
	maps.DeleteFunc(history.changeTimes, func(_ identity.NodeID, changeTime time.Duration) bool {
		return now-changeTime >= MembershipChangePeriod
	})
	previous := history.outliers
	history.outliers = make(map[identity.NodeID]outlierState, len(plan.Outliers))
	for _, outlier := range plan.Outliers {
		state, wasOutlier := previous[outlier.Node]
		if outlier.IsStuck {
			state = outlierState{toleratedRatio: outlier.ratio - 1}
		} else if wasOutlier && !outlier.isUnmeasured {
			state.progress += float64(now-history.planTime) / float64(history.getDelay(outlier, state))
		}
		history.outliers[outlier.Node] = state
	}
	history.planTime = now
	if plan.BalanceMoveCount > 0 {
		history.nextBalanceTime = now + time.Duration(plan.BalanceMoveCount*nodeCount)*moveDelayPerNode
	}
}

func (history *History) getDelay(outlier Outlier, state outlierState) time.Duration {
	// Request rates fluctuate the most.
	if _, hasChanged := history.changeTimes[outlier.Node]; hasChanged && (outlier.dimension != requestRateDimension || outlier.ratio >= 2) {
		return minOutlierDelay
	}
	ratio := max(1, outlier.ratio-state.toleratedRatio)
	delay := time.Duration(float64(maxOutlierDelay) / (ratio * ratio * ratio))
	if outlier.dimension == requestRateDimension {
		return max(minRequestRateDelay, delay)
	}
	return max(minOutlierDelay, delay)
}
