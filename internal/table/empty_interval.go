package table

import "github.com/wilvane/tidemark/internal/hlc"

// EmptyInterval holds read timestamps [From, Until) at which a ScanFilter omits every version of a
// subtree. No later tombstone invalidates it. The zero value holds none.
type EmptyInterval struct{ From, Until hlc.Timestamp }

// ContainsTimestamp reports whether readTimestamp is in the interval.
func (interval EmptyInterval) ContainsTimestamp(readTimestamp hlc.Timestamp) bool {
	return interval.From <= readTimestamp && readTimestamp < interval.Until
}

// Intersect returns the timestamps in both intervals.
func (interval EmptyInterval) Intersect(other EmptyInterval) EmptyInterval {
	return EmptyInterval{max(interval.From, other.From), min(interval.Until, other.Until)}
}

// EmptyIntervals holds three intervals of a subtree: before its first version, after its last one is
// hidden, and the last one that a scan found in between. The zero value holds none.
type EmptyIntervals struct {
	// lastFrom is zero if it is unknown.
	firstUntil, lastFrom hlc.Timestamp
	middle               EmptyInterval
}

// FindInterval returns the interval that holds readTimestamp.
func (intervals *EmptyIntervals) FindInterval(readTimestamp hlc.Timestamp) (_ EmptyInterval, isFound bool) {
	if intervals.lastFrom != 0 && intervals.lastFrom <= readTimestamp {
		return EmptyInterval{intervals.lastFrom, hlc.MaxTimestamp}, true
	}
	if readTimestamp < intervals.firstUntil {
		return EmptyInterval{Until: intervals.firstUntil}, true
	}
	return intervals.middle, intervals.middle.ContainsTimestamp(readTimestamp)
}

// ContainsTimestamp reports whether FindInterval succeeds.
func (intervals *EmptyIntervals) ContainsTimestamp(readTimestamp hlc.Timestamp) bool {
	return intervals.lastFrom != 0 && intervals.lastFrom <= readTimestamp || readTimestamp < intervals.firstUntil ||
		intervals.middle.ContainsTimestamp(readTimestamp)
}

// AddInterval replaces the interval of the same kind.
func (intervals *EmptyIntervals) AddInterval(added EmptyInterval) {
	switch {
	case added.From == 0:
		intervals.firstUntil = added.Until
	case added.Until == hlc.MaxTimestamp:
		intervals.lastFrom = added.From
	default:
		intervals.middle = added
	}
}

// AddVersion ends every interval at the timestamp of a version that is added to the subtree.
func (intervals *EmptyIntervals) AddVersion(timestamp hlc.Timestamp) {
	if intervals.lastFrom != 0 {
		intervals.middle, intervals.lastFrom = EmptyInterval{intervals.lastFrom, timestamp}, 0
	}
	intervals.firstUntil, intervals.middle.Until = min(intervals.firstUntil, timestamp), min(intervals.middle.Until, timestamp)
}
