package hlc

import (
	"cmp"
	"time"
)

// TimeSource reads a node's physical clocks.
type TimeSource interface {
	// GetWallTime may jump in either direction.
	GetWallTime() time.Time
	// GetMonotonicTime is the time since an arbitrary origin. It never decreases.
	GetMonotonicTime() time.Duration
}

// Clock is a node's hybrid logical clock. Correctness never depends on its accuracy.
// It belongs to the node's event loop.
type Clock struct {
	source    TimeSource
	maxOffset time.Duration
	highest   Timestamp
	// referenceOrigin is the peers' median wall time at monotonic time zero, or zero if unknown.
	referenceOrigin Timestamp
	// estimateOrigin is the same for the time of SetEstimate.
	estimateOrigin Timestamp
	// The ranges hold the values of referenceOrigin in the period that ends at periodEnd, and in the one before.
	currentRange, previousRange originRange
	periodEnd                   time.Duration
}

// rangePeriod is the least time for which GetRecentRange remembers a step of the reference.
const rangePeriod = 10 * time.Minute

type originRange struct{ lowest, highest Timestamp }

// NewClock returns a clock that tolerates offsets of up to maxOffset between nodes.
func NewClock(source TimeSource, maxOffset time.Duration) *Clock {
	return &Clock{source: source, maxOffset: maxOffset}
}

// GetMaxOffset returns the tolerated offset between nodes.
func (clock *Clock) GetMaxOffset() time.Duration { return clock.maxOffset }

// SetReference records the current median wall time of this node and its peers. While the local
// wall time is more than the maximum offset away from it, the clock follows the reference.
func (clock *Clock) SetReference(median Timestamp) {
	if !clock.HasReference() {
		// What was observed so far was checked only against the local wall time.
		clock.highest = min(clock.highest, median.Add(clock.maxOffset))
	}
	now := clock.source.GetMonotonicTime()
	origin := median.Add(-now)
	clock.referenceOrigin, clock.estimateOrigin = origin, origin
	if now >= clock.periodEnd {
		fresh := originRange{origin, origin}
		clock.previousRange, clock.currentRange, clock.periodEnd = cmp.Or(clock.currentRange, fresh), fresh, now+rangePeriod
	}
	clock.currentRange = originRange{min(clock.currentRange.lowest, origin), max(clock.currentRange.highest, origin)}
}

// GetRecentRange returns the lowest and highest present time that any recent reference implies. After
// a step of most clocks it is unknown which side was right. The clock must have had a reference.
func (clock *Clock) GetRecentRange() (earliest, latest Timestamp) {
	now, current, previous := clock.source.GetMonotonicTime(), clock.currentRange, clock.previousRange
	return min(current.lowest, previous.lowest).Add(now), max(current.highest, previous.highest).Add(now)
}

// SetEstimate records another node's reference, which the clock follows while it has none of its own.
func (clock *Clock) SetEstimate(now Timestamp) {
	clock.estimateOrigin = now.Add(-clock.source.GetMonotonicTime())
}

// HasEstimate reports whether the physical time has been checked against another clock.
func (clock *Clock) HasEstimate() bool { return clock.estimateOrigin != 0 }

// ClearReference keeps the last reference only as an estimate.
func (clock *Clock) ClearReference() { clock.referenceOrigin = 0 }

// HasReference reports whether a reference is set. Without one a wrong wall time goes unnoticed.
func (clock *Clock) HasReference() bool { return clock.referenceOrigin != 0 }

// GetReferenceTime returns the peers' median wall time, or else the estimate, or else the local wall time.
func (clock *Clock) GetReferenceTime() Timestamp {
	if !clock.HasEstimate() {
		return FromTime(clock.source.GetWallTime())
	}
	return cmp.Or(clock.referenceOrigin, clock.estimateOrigin).Add(clock.source.GetMonotonicTime())
}

// GetPhysicalTime returns the local wall time, or the reference if the two disagree.
func (clock *Clock) GetPhysicalTime() Timestamp {
	wall, reference := FromTime(clock.source.GetWallTime()), clock.GetReferenceTime()
	if wall > reference.Add(clock.maxOffset) || wall < reference.Add(-clock.maxOffset) {
		return reference
	}
	return wall
}

// GetTimestamp returns the physical time, or a value above every observed timestamp if that is higher.
func (clock *Clock) GetTimestamp() Timestamp {
	return max(clock.GetPhysicalTime(), clock.highest+1)
}

// Observe makes later timestamps exceed timestamp. It ignores a value more than the maximum
// offset ahead of the physical time, so that one wrong clock cannot advance the others.
func (clock *Clock) Observe(timestamp Timestamp) {
	if timestamp > clock.highest && timestamp <= clock.GetPhysicalTime().Add(clock.maxOffset) {
		clock.highest = timestamp
	}
}
