package osenv

import (
	"sync/atomic"
	"time"
)

const (
	// utilizationHorizon is the time over which the means forget. A saturated loop becomes busy within about as long.
	utilizationHorizon = 40 * time.Millisecond
	// A loop becomes busy above maxLightUtilization, and stays so until it and its delegated tasks together use under
	// minBusyDemand of one thread. Delegating adds wake-ups and cache misses, which widens the gap between the two.
	maxLightUtilization, minBusyDemand = 0.75, 0.7
)

// utilizationMeter decides whether a loop is busy. See journal/threads-follow-load.md.
type utilizationMeter struct {
	// delegatedTime is the duration of the tasks that have ended since the last cycle, in nanoseconds.
	delegatedTime atomic.Int64

	lastEndTime time.Duration
	// These are moving means, in threads. demand includes the delegated tasks.
	utilization, demand float64
	isBusy              bool
}

// recordCycle takes two monotonic times.
func (meter *utilizationMeter) recordCycle(startTime, endTime time.Duration) {
	cycleTime, window := float64(endTime-startTime), float64(utilizationHorizon+endTime-meter.lastEndTime)
	meter.lastEndTime = endTime
	meter.utilization = (meter.utilization*float64(utilizationHorizon) + cycleTime) / window
	meter.demand = (meter.demand*float64(utilizationHorizon) + cycleTime + float64(meter.delegatedTime.Swap(0))) / window
	meter.isBusy = meter.utilization > maxLightUtilization || meter.isBusy && meter.demand > minBusyDemand
}

// ShouldDelegate implements env.Loop.
func (loop *Loop) ShouldDelegate() bool { return loop.meter.isBusy }

// RecordDelegatedTime counts a task that the loop might run itself unless it is busy. It is safe for concurrent use.
func (loop *Loop) RecordDelegatedTime(duration time.Duration) {
	loop.meter.delegatedTime.Add(int64(duration))
}
