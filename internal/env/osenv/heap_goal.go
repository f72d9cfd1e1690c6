package osenv

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	heapGoalInterval = 100 * time.Millisecond
	// heapGoalFactor keeps marking, which delays reads, below 1% of the time. The runtime's default is 2.
	heapGoalFactor = 3
	// heapGoalDecay is the share of the peak that each collection forgets.
	heapGoalDecay = 0.005
	// maxPeakRatio bounds the goal after the live heap has shrunk.
	maxPeakRatio = 1.5
)

// heapGoalPlanner chooses GOGC so that the heap goal follows the peak of the live heap.
type heapGoalPlanner struct{ peakLiveBytes float64 }

// planPercent takes the live heap after a collection, which is positive.
func (planner *heapGoalPlanner) planPercent(liveBytes float64) int {
	planner.peakLiveBytes = min(max(liveBytes, planner.peakLiveBytes*(1-heapGoalDecay)), liveBytes*maxPeakRatio)
	return int(100*heapGoalFactor*planner.peakLiveBytes/liveBytes) - 100
}

// StabilizeHeapGoal runs until ctx ends, unless GOGC is set. Each flush shrinks the live heap. The
// runtime would then return hundreds of megabytes to the kernel, and fault them in again seconds
// later, wherever it next allocates. The memory limit still applies.
func StabilizeHeapGoal(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(100)
	var planner heapGoalPlanner
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for previousBytes := uint64(0); ctx.Err() == nil; sleepUntilNextPeriod(heapGoalInterval) {
		if metrics.Read(samples); samples[0].Value.Uint64() != previousBytes {
			previousBytes = samples[0].Value.Uint64()
			debug.SetGCPercent(planner.planPercent(float64(previousBytes)))
		}
	}
}
