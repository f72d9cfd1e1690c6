package osenv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGoalOutlastsFlushButNotLastingDecline(t *testing.T) {
	var planner heapGoalPlanner
	getGoal := func(liveBytes float64) float64 { return liveBytes * float64(100+planner.planPercent(liveBytes)) / 100 }
	require.InDelta(t, 3600, getGoal(1200), 1)
	require.InDelta(t, 3600, getGoal(950), 35)
	require.InDelta(t, 450, getGoal(100), 1)
	for range 100 {
		getGoal(100)
	}
	require.InDelta(t, 300, getGoal(100), 1)
}
