package env

import "time"

// GetAlignedDelay returns the time from wallTime to a multiple of period, which is between half a period
// and one and a half. Periodic work that uses it shares one wake-up, which is most of an idle node's CPU time.
func GetAlignedDelay(wallTime time.Time, period time.Duration) time.Duration {
	return wallTime.Add(period).Round(period).Sub(wallTime)
}
