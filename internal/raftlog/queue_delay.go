package raftlog

import (
	"sync/atomic"
	"time"
)

const (
	// baseDurationWindow is the period of the minimums from which queueDelayMeter takes the duration of an undelayed write.
	baseDurationWindow = time.Minute
	// queueDelayWeight is the number of writes over which the delay is smoothed.
	queueDelayWeight = 4
	// queueDelayLifetime is for how long the last write's result describes the disk.
	queueDelayLifetime = 100 * time.Millisecond
)

// queueDelayMeter estimates how long log writes wait for other disk requests, as their duration above the recent minimum.
// Times are monotonic. Only getDelay is safe for concurrent use.
type queueDelayMeter struct {
	// minDuration is that of the window that ends at windowEndTime, and previousMinDuration that of its predecessor.
	minDuration, previousMinDuration, windowEndTime time.Duration
	delay, expiryTime                               atomic.Int64
	// expectedEndTime is when the write in progress would end without a delay, or zero.
	expectedEndTime atomic.Int64
}

func (meter *queueDelayMeter) getBaseDuration() time.Duration {
	return min(meter.minDuration, meter.previousMinDuration)
}

func (meter *queueDelayMeter) recordStart(startTime time.Duration) {
	meter.expectedEndTime.Store(int64(startTime + meter.getBaseDuration()))
}

func (meter *queueDelayMeter) recordWrite(endTime, duration time.Duration) {
	if meter.windowEndTime == 0 {
		meter.minDuration = duration
	}
	if endTime >= meter.windowEndTime {
		meter.previousMinDuration, meter.minDuration, meter.windowEndTime = meter.minDuration, duration, endTime+baseDurationWindow
	}
	meter.minDuration = min(meter.minDuration, duration)
	smoothed, delay := time.Duration(meter.delay.Load()), duration-meter.getBaseDuration()
	meter.expectedEndTime.Store(0)
	meter.delay.Store(int64(smoothed + (delay-smoothed)/queueDelayWeight))
	meter.expiryTime.Store(int64(endTime + max(queueDelayLifetime, syncDurationLifetime*duration)))
}

func (meter *queueDelayMeter) getDelay(now time.Duration) (delay time.Duration) {
	if now < time.Duration(meter.expiryTime.Load()) {
		delay = time.Duration(meter.delay.Load())
	}
	if expectedEndTime := time.Duration(meter.expectedEndTime.Load()); expectedEndTime != 0 {
		delay = max(delay, now-expectedEndTime)
	}
	return delay
}

// EstimateQueueDelay returns by how much the current or the recent writes exceed the fastest one of the last minute or two.
// It is zero for an idle log, and safe for concurrent use.
func (log *Log) EstimateQueueDelay() time.Duration {
	return log.queueDelay.getDelay(log.options.Loop.GetMonotonicTime())
}
