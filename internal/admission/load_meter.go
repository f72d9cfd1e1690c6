package admission

import (
	"math"
	"time"
)

const (
	// A loop that is busy for maxUtilization of utilizationInterval is saturated. One that stays below minUtilization is not, even if
	// other work leaves no core idle.
	minUtilization, maxUtilization  = 1.0 / 3, 0.9
	utilizationInterval, basePeriod = 50 * time.Millisecond, time.Second
)

// loadMeter separates the delay that a node's requests cause from that of its links and disks.
type loadMeter struct {
	options *Options
	// recent covers utilizationInterval, and sustained basePeriod.
	recent, sustained utilizationSample
	// baseDelay is the lowest estimate since the last period below minUtilization began. The estimates of a busier loop include
	// its cycles, which a higher limit would lengthen again. minEstimate is the lowest of the current period.
	baseDelay, minEstimate time.Duration
}

// utilizationSample describes the time before endTime, when the loop had been busy for busyTime.
type utilizationSample struct {
	utilization       float64
	endTime, busyTime time.Duration
}

func (sample *utilizationSample) advanceTo(now, busyTime time.Duration) {
	*sample = utilizationSample{float64(busyTime-sample.busyTime) / float64(now-sample.endTime), now, busyTime}
}

func (meter *loadMeter) updateSamples(now time.Duration) {
	if now-meter.recent.endTime < utilizationInterval || meter.options.GetBusyTime == nil {
		return
	}
	busyTime, estimate := meter.options.GetBusyTime(), time.Duration(0)
	if meter.recent.advanceTo(now, busyTime); meter.options.EstimateBaseDelay != nil {
		estimate = meter.options.EstimateBaseDelay()
	}
	meter.baseDelay, meter.minEstimate = min(meter.baseDelay, estimate), min(meter.minEstimate, estimate)
	if now-meter.sustained.endTime >= basePeriod {
		if meter.sustained.advanceTo(now, busyTime); meter.sustained.utilization < minUtilization {
			meter.baseDelay = meter.minEstimate
		}
		meter.minEstimate = math.MaxInt64
	}
}

// isSaturated reports whether more running requests of class would only wait. Long scans have workers of their own, and most
// of those that have no limit are short.
func (meter *loadMeter) isSaturated(class Class, runningCost int64) bool {
	switch options := meter.options; {
	case meter.recent.utilization > maxUtilization:
		return true
	case class == ClassLongScan:
		return options.CountWaitingScans != nil && 2*int64(options.CountWaitingScans()) > runningCost
	default:
		return options.LacksCores != nil && options.LacksCores() && max(meter.recent.utilization, meter.sustained.utilization) > minUtilization
	}
}
