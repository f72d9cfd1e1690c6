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
		filter.stepTime = now
	}
	filter.hasStepped = filter.origin != 0 && time.Duration(origin-filter.origin).Abs() > clock.maxOffset && now-filter.stepTime < delay
	if !filter.hasStepped {
		filter.origin = origin
	}
	return min(physicalTime, filter.origin.Add(now))
}
