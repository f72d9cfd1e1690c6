package osenv

import (
	"runtime"
	"time"
)

const (
	// minDedicatedCycleCount is the number of cycles per rateWindow from which a dedicated processor saves
	// more wake-ups than the runtime's monitor thread adds for it.
	minDedicatedCycleCount = 16
	// maxDedicatedWait bounds the delay of a garbage collection if preemption signals are disabled.
	maxDedicatedWait = 20 * time.Millisecond
)

// dedicationPlanner decides whether an unpaced loop keeps its processor while it waits. That hides the wait from the
// Go scheduler, which would otherwise switch threads several times per cycle. A loop that is idle, or whose
// cycles mostly wake other goroutines, waits in the scheduler instead. See journal/event-loop.md.
type dedicationPlanner struct {
	windowEndTime          time.Duration
	cycleCount, yieldCount int
	isDedicated            bool
}

func (planner *dedicationPlanner) recordCycle(now time.Duration, mustYield bool) {
	if planner.cycleCount++; mustYield {
		planner.yieldCount++
	}
	if now >= planner.windowEndTime {
		isDedicated := planner.cycleCount >= minDedicatedCycleCount && 2*planner.yieldCount < planner.cycleCount
		*planner = dedicationPlanner{windowEndTime: now + rateWindow, isDedicated: isDedicated && runtime.GOMAXPROCS(0) > 1}
	}
}

// RequestYield reports that the cycle may have woken a goroutine, which then starts on the loop's processor
// instead of waiting to be stolen from it. It is safe for concurrent use.
func (loop *Loop) RequestYield() { loop.mustYield.Store(true) }

// waitForWork returns when the next cycle should start, with the poller's events collected.
func (loop *Loop) waitForWork() {
	mustYield := loop.mustYield.Swap(false)
	loop.dedication.recordCycle(loop.cycleStartTime, mustYield)
	isPaced := loop.pacer.isPaced()
	isDedicated := isPaced || loop.dedication.isDedicated
	if isDedicated {
		loop.poller.detachFromRuntime()
	} else if loop.poller.attachToRuntime() != nil {
		isDedicated, mustYield = true, true // No file descriptor is free.
	}
	if loop.isDedicated.Store(isDedicated); isDedicated {
		loop.stats.DedicatedCycleCount++
	}
	deadline := loop.prepareWait(isPaced)
	if mustYield && (isDedicated || deadline <= loop.GetMonotonicTime()) {
		runtime.Gosched()
	}
	switch delay := deadline - loop.GetMonotonicTime(); {
	case delay <= 0:
	case isPaced:
		sleepWithProcessor(delay)
	case isDedicated:
		loop.poller.collectEvents(min(delay, maxDedicatedWait))
		return
	default:
		loop.poller.waitInRuntime()
		return
	}
	loop.poller.collectEvents(0)
}

// prepareWait returns the monotonic time of the next cycle. Unless isPaced is set, a Post ends the wait earlier.
func (loop *Loop) prepareWait(isPaced bool) time.Duration {
	if loop.stats.Interval = 0; isPaced {
		loop.stats.PacedCycleCount++
		loop.stats.Interval = loop.pacer.getCycleInterval()
		return loop.cycleStartTime + loop.pacer.getCycleDelay(loop.cycleWallTime)
	}
	deadline, hasTimer := loop.timers.GetNextDeadline()
	if !hasTimer {
		deadline = loop.cycleStartTime.Truncate(time.Hour) + 2*time.Hour
	}
	if deadline <= loop.GetMonotonicTime() || loop.deferred.HasCallback(loop.skippedPhase) {
		return 0
	}
	loop.poller.setDeadline(loop.origin.Add(deadline))
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	if loop.isWaiting = len(loop.posted) == 0; !loop.isWaiting {
		return 0
	}
	return deadline
}
