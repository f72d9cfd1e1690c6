// Package hlc provides hybrid logical clock timestamps.
package hlc

import (
	"math"
	"time"
)

// Timestamp is a hybrid logical clock value in Unix nanoseconds. Zero means none.
type Timestamp uint64

const (
	// MinValidTimestamp is 2020-01-01T00:00:00Z. A lower value from a caller has the wrong unit.
	MinValidTimestamp Timestamp = 1_577_836_800_000_000_000
	// MinOrigin is 1971-01-01T00:00:00Z. It replaces MinValidTimestamp for the origins of loaded rows and for what is
	// compared with them. Today's time in seconds, milliseconds or microseconds is still below it.
	MinOrigin Timestamp = 31_536_000_000_000_000
	// MaxTimestamp is above every timestamp that a clock returns.
	MaxTimestamp Timestamp = math.MaxUint64
)

// FromTime converts a wall time to a timestamp. Times before 1970 give zero.
func FromTime(wallTime time.Time) Timestamp { return Timestamp(max(wallTime.UnixNano(), 0)) }

// ToTime converts the timestamp to a wall time in UTC.
func (timestamp Timestamp) ToTime() time.Time {
	return time.Unix(int64(timestamp/1e9), int64(timestamp%1e9)).UTC()
}

// Add returns timestamp+duration, saturating at zero and MaxTimestamp.
func (timestamp Timestamp) Add(duration time.Duration) Timestamp {
	if duration < 0 {
		return timestamp - min(timestamp, Timestamp(-duration))
	}
	return timestamp + min(MaxTimestamp-timestamp, Timestamp(duration))
}
