package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

// measureDelay records one plan per second with outlier, and returns the time until the node is balanced.
func measureDelay(history *History, outlier Outlier) time.Duration {
	startTime := history.planTime
	for now := startTime; ; now += time.Second {
		history.RecordPlan(Plan{Outliers: []Outlier{outlier}}, 900, now)
		if history.IsLastingOutlier(outlier.Node, now) || now-startTime > time.Hour {
			return now - startTime
		}
	}
}

func TestOutlierDelayFallsWithTheDeviation(t *testing.T) {
	for name, test := range map[string]struct {
		deviation     deviation
		hasNewCopyset bool
		stuckRatio    float64
		expected      time.Duration
	}{
		"at the threshold":           {deviation: deviation{ratio: 1}, expected: 10 * time.Minute},
		"twice the threshold":        {deviation: deviation{ratio: 2}, expected: 75 * time.Second},
		"far outside":                {deviation: deviation{ratio: 20}, expected: 5 * time.Second},
		"far outside, request rate":  {deviation: deviation{ratio: 20, dimension: requestRateDimension}, expected: time.Minute},
		"new copyset":                {deviation: deviation{ratio: 1}, hasNewCopyset: true, expected: 5 * time.Second},
		"new copyset, request rate":  {deviation: deviation{ratio: 1, dimension: requestRateDimension}, hasNewCopyset: true, expected: 10 * time.Minute},
		"stuck":                      {deviation: deviation{ratio: 9}, stuckRatio: 9, expected: 10 * time.Minute},
		"stuck, and the load rises":  {deviation: deviation{ratio: 10}, stuckRatio: 9, expected: 75 * time.Second},
		"unmeasured, never balanced": {deviation: deviation{ratio: 20, isUnmeasured: true}, expected: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			history := NewHistory()
			history.RecordLayout(Layout{Cells: []Copyset{{1, 7}}}, Layout{Cells: []Copyset{{1, 7}, {2, 3}}}, 0)
			if test.hasNewCopyset {
				history.RecordLayout(Layout{}, Layout{Cells: []Copyset{{2, 7}}}, 0)
			}
			if test.stuckRatio > 0 {
				history.RecordPlan(Plan{Outliers: []Outlier{{Node: 7, IsStuck: true, deviation: deviation{ratio: test.stuckRatio}}}}, 900, 0)
			}
			require.InDelta(t, test.expected.Seconds(), measureDelay(history, Outlier{Node: 7, deviation: test.deviation}).Seconds(), 1)
		})
	}
}

func TestBalanceMovesArePacedByTheNodeCount(t *testing.T) {
	history, outlier := NewHistory(), Outlier{Node: 7, deviation: deviation{ratio: 20}}
	now := measureDelay(history, outlier)
	history.RecordPlan(Plan{Outliers: []Outlier{outlier}, BalanceMoveCount: 80}, 1000, now)
	require.False(t, history.IsLastingOutlier(7, now+3*time.Second))
	require.True(t, history.IsLastingOutlier(7, now+4*time.Second))
}

func TestUnmeasuredShardsAreNotEmpty(t *testing.T) {
	cluster := newLoadedCluster(t, 30, 600)
	for index := range cluster.shards {
		if shard := &cluster.shards[index]; shard.Descriptor.FindReplica(7) != nil {
			shard.Bytes, shard.RequestRate, shard.IsUnmeasured = 0, 0, true
		}
	}
	plan, _ := cluster.runRound()
	require.Empty(t, plan.Moves)

	// The budget of a repair is that of large shards.
	cluster.nodes[6].IsLive, cluster.nodes[6].IsLeaving = false, true
	plan = MakePlan(Input{Topology: cluster.getTopology(), Shards: cluster.shards, Layout: cluster.layout})
	require.NotEmpty(t, plan.Moves)
	receivedCounts := map[identity.NodeID]int{}
	for _, move := range plan.Moves {
		added := move.Target[slices.IndexFunc(move.Target, func(node identity.NodeID) bool { return move.Descriptor.FindReplica(node) == nil })]
		receivedCounts[added]++
		require.LessOrEqual(t, receivedCounts[added], repairBudget/maxMoveCost)
	}
}
