package shardpb

import "time"

// ClockOffsetLease is how long after its time a ClockOffset covers the writes of its leader.
const ClockOffsetLease = 2 * time.Second

// HasSameClock reports whether the times of both offsets are comparable.
func (x *ClockOffset) HasSameClock(other *ClockOffset) bool {
	return x.IsElapsedTime == other.IsElapsedTime && x.BootId == other.BootId
}

// IsEqual reports whether all fields are equal.
func (x *ClockOffset) IsEqual(other *ClockOffset) bool {
	return x.HasSameClock(other) && x.Offset == other.Offset && x.Time == other.Time
}
