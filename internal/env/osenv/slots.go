package osenv

import "time"

const (
	// A wake-up costs as much as a few requests, so a tick permits one regular cycle for each requestsPerCycle, itself included.
	requestsPerCycle, maxCyclesPerTick = 16, 3
	// It also has one urgent slot for each further requestsPerUrgentSlot.
	requestsPerUrgentSlot, maxUrgentSlotCount = 12, 4
	// replyDelay precedes an urgent slot, so that one cycle finds the replies of all nearby peers.
	replyDelay = 250 * time.Microsecond
)

// slotPlan limits the cycles that events start between two ticks. Regular slots are evenly spaced, and serve peers and
// writes. Urgent slots follow a cycle at once, but only while a read waits. Immediate slots come first, and delay no event.
type slotPlan struct {
	interval, spacing           time.Duration
	urgentCount, immediateCount int
	hasImmediateSlots           bool
}

// newSlotPlan follows a tick with requestCount requests.
func newSlotPlan(interval time.Duration, requestCount int) slotPlan {
	return slotPlan{
		interval: interval, spacing: interval / time.Duration(min(max(requestCount/requestsPerCycle, 1), maxCyclesPerTick)),
		urgentCount: min(requestCount/requestsPerUrgentSlot-1, maxUrgentSlotCount),
	}
}

func (plan *slotPlan) hasSlots() bool { return plan.spacing < plan.interval }

// takeSlot returns the earliest start of the cycle after that from startTime to endTime. It is at most nextTickTime.
func (plan *slotPlan) takeSlot(startTime, endTime, nextTickTime time.Duration, isUrgent bool) time.Duration {
	if plan.immediateCount > 0 {
		plan.immediateCount--
		return startTime
	}
	if isUrgent && plan.urgentCount > 0 && endTime+2*replyDelay < nextTickTime {
		plan.urgentCount--
		return endTime + replyDelay
	}
	if slotTime := startTime + plan.spacing; slotTime+plan.spacing/2 <= nextTickTime { // A later cycle would delay the tick.
		return slotTime
	}
	return nextTickTime
}
