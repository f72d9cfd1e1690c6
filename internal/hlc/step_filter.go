package hlc

import "time"

// StepFilter delays a forward step of the physical time, for actions that cannot be undone when the
// clocks return. Its zero value is ready for use.
type StepFilter struct {
	// origin is the accepted physical time at monotonic time zero.
	origin Timestamp
	// While hasStepped, the physical time has disagreed with origin since stepTime.
	hasStepped bool
	stepTime   time.Duration
	// lowestOrigin is the lowest origin that the physical time has implied since stepTime.
	lowestOrigin Timestamp
	// startTime is when origin was first set.
	startTime time.Duration
}

// GetAge returns for how long the filter has observed clock with a reference. It cannot see an earlier step.
func (filter *StepFilter) GetAge(clock *Clock) time.Duration {
	if filter.origin == 0 {
		return 0
	}
	return clock.source.GetMonotonicTime() - filter.startTime
}

// GetTime returns the physical time of clock, without a forward step that is younger than delay. The
// return from a shorter backward step is not delayed. The caller calls it periodically.
func (filter *StepFilter) GetTime(clock *Clock, delay time.Duration) Timestamp {
	physicalTime, now := clock.GetPhysicalTime(), clock.source.GetMonotonicTime()
	if !clock.HasReference() {
		return physicalTime
	}
	origin := physicalTime.Add(-now)
	if filter.origin == 0 {
		filter.startTime = now
	}
	if !filter.hasStepped {
		filter.stepTime, filter.lowestOrigin = now, origin
	}
	filter.lowestOrigin = min(filter.lowestOrigin, origin)
	if now-filter.stepTime >= delay && filter.origin != 0 { // A further step forwards has not lasted yet.
		filter.origin = min(max(filter.origin, filter.lowestOrigin), origin)
		filter.stepTime, filter.lowestOrigin = now, origin
	}
	filter.hasStepped = filter.origin != 0 && time.Duration(origin-filter.origin).Abs() > clock.maxOffset
	if !filter.hasStepped {
		filter.origin = origin
	}
	return min(physicalTime, filter.origin.Add(now))
}
