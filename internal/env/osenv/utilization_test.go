package osenv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runLoad records cycles of 2 ms with the given shares of a thread, and returns the time for which the meter was busy.
func runLoad(meter *utilizationMeter, duration time.Duration, loopShare, delegatedShare float64) (busyTime time.Duration) {
	for range duration / testInterval {
		endTime := meter.lastEndTime + testInterval
		meter.delegatedTime.Add(int64(delegatedShare * float64(testInterval)))
		if meter.recordCycle(endTime-time.Duration(loopShare*float64(testInterval)), endTime); meter.isBusy {
			busyTime += testInterval
		}
	}
	return busyTime
}

func TestLoopIsBusyFromABurstUntilItsTasksShrinkToo(t *testing.T) {
	var meter utilizationMeter
	require.Zero(t, runLoad(&meter, time.Second, 0.5, 0))
	require.GreaterOrEqual(t, runLoad(&meter, 100*time.Millisecond, 1, 0), 65*time.Millisecond)
	require.Equal(t, time.Second, runLoad(&meter, time.Second, 0.3, 0.9), "delegating alone must not end the mode")
	require.Less(t, runLoad(&meter, time.Second, 0.3, 0.3), 200*time.Millisecond)
	require.Zero(t, runLoad(&meter, time.Second, 0.73, 0))
}

func TestNeitherTasksNorOneLongCycleMakeALoopBusy(t *testing.T) {
	var meter utilizationMeter
	require.Zero(t, runLoad(&meter, time.Second, 0.4, 3))
	meter.recordCycle(meter.lastEndTime, meter.lastEndTime+20*time.Millisecond)
	require.False(t, meter.isBusy)
}
