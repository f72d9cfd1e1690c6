package osenv

import (
	"context"
	"os"
	"runtime"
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
	// An early collection needs this much time and allocation since the last collection.
	minEarlyCollectionInterval = 10 * time.Second
	minEarlyCollectionBytes    = 32 << 20
)

// heapGoalPlanner chooses GOGC so that the heap goal follows the peak of the live heap.
type heapGoalPlanner struct{ peakLiveBytes float64 }

// planPercent takes the live heap after a collection, which is positive.
func (planner *heapGoalPlanner) planPercent(liveBytes float64) int {
	planner.peakLiveBytes = min(max(liveBytes, planner.peakLiveBytes*(1-heapGoalDecay)), liveBytes*maxPeakRatio)
	return int(100*heapGoalFactor*planner.peakLiveBytes/liveBytes) - 100
}

// earlyCollectionPlanner makes a slowly allocating node reuse its garbage before the heap grows to its goal.
// In a virtual machine, fresh memory can cost 5 ms per MiB. See journal/request-path-profile.md.
type earlyCollectionPlanner struct {
	peakHeapBytes, liveBytes uint64
	timeSinceCollection      time.Duration
}

// needsCollection is called every heapGoalInterval. liveBytes changes with each collection.
func (planner *earlyCollectionPlanner) needsCollection(liveBytes, heapBytes uint64) bool {
	if planner.timeSinceCollection += heapGoalInterval; liveBytes != planner.liveBytes {
		planner.liveBytes, planner.timeSinceCollection = liveBytes, 0
	}
	isGrowing := heapBytes > planner.peakHeapBytes
	planner.peakHeapBytes = max(planner.peakHeapBytes, heapBytes)
	return isGrowing && planner.timeSinceCollection >= minEarlyCollectionInterval &&
		heapBytes >= liveBytes+max(liveBytes/8, minEarlyCollectionBytes)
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
	var earlyPlanner earlyCollectionPlanner
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for previousBytes := uint64(0); ctx.Err() == nil; sleepUntilNextPeriod(heapGoalInterval) {
		if metrics.Read(samples); samples[0].Value.Uint64() != previousBytes {
			previousBytes = samples[0].Value.Uint64()
			debug.SetGCPercent(planner.planPercent(float64(previousBytes)))
		}
		if earlyPlanner.needsCollection(previousBytes, samples[1].Value.Uint64()) {
			runtime.GC()
		}
	}
}
