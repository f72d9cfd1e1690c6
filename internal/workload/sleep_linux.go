package workload

import (
	"time"

	"github.com/wilvane/tidemark/internal/env/osenv"
)

// openSleeper returns a sleep function for one goroutine. An idle runtime rounds time.Sleep up to a millisecond,
// which would count as latency, and would merge independent arrivals.
func openSleeper() (sleep func(time.Duration), closeSleeper func()) {
	alarm, err := osenv.NewAlarm()
	if err != nil {
		return time.Sleep, func() {}
	}
	return func(duration time.Duration) {
		alarm.SetDelay(duration)
		alarm.WaitForExpiry()
	}, alarm.Close
}
