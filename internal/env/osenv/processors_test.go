package osenv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsDemand(t *testing.T) {
	planner, count := processorPlanner{maxCount: 32}, 32
	runSamples := func(sampleCount int, demandedCores, runningTasks float64) int {
		for range sampleCount {
			count = planner.planCount(min(demandedCores, float64(count)), runningTasks, count)
		}
		return count
	}
	require.Equal(t, minProcessorCount, runSamples(1, 0.1, 0))
	require.Equal(t, 17, runSamples(4, 12, 0))
	require.Equal(t, 17, runSamples(usageSampleCount-1, 0.1, 0))
	require.Equal(t, minProcessorCount, runSamples(1, 0.1, 0))
	require.Equal(t, 11, runSamples(1, 0.5, 10))
	require.Equal(t, 32, runSamples(4, 100, 0))
}
