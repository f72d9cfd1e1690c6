package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueDelayIsTheDurationAboveTheRecentMinimum(t *testing.T) {
	var meter queueDelayMeter
	var now time.Duration
	recordWrites := func(period, duration time.Duration) time.Duration {
		for endTime := now + period; now < endTime; {
			now += duration
			meter.recordWrite(now, duration)
		}
		return meter.getDelay(now).Round(time.Millisecond)
	}
	require.Zero(t, recordWrites(time.Second, 10*time.Millisecond), "a slow disk has no queue delay")
	require.Equal(t, 20*time.Millisecond, recordWrites(baseDurationWindow, 30*time.Millisecond))
	require.Zero(t, meter.getDelay(now+time.Second), "the log is idle")
	require.Zero(t, recordWrites(time.Second, 10*time.Millisecond))
	require.Zero(t, recordWrites(3*baseDurationWindow, 30*time.Millisecond), "the minimum has expired")
}
