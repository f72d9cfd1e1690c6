package liveness

import (
	"slices"
	"time"
)

const (
	// An estimator keeps the highest sample of each of the last periodCount periods.
	ticksPerPeriod, periodCount = 4, 10
	// sustainedPeriodCount is how many of those periods must reach a latency for it to count. One event of
	// under a second does not; a lasting one counts after 1.6 s, and one that recurs each second after 4 s.
	sustainedPeriodCount = 4
)

// estimate is a latency's last sample and two of its quantiles. A node's sustained latency is compared with the recent ones
// of its peers, which rise earlier, so the first node to notice a common slowdown does not appear to be the only slow one.
type estimate struct{ current, recent, sustained time.Duration }

// estimator follows one latency. It gets one sample per tick.
type estimator struct {
	estimate
	maxima    [periodCount]time.Duration
	tickCount int
}

func (estimator *estimator) addSample(sample time.Duration) {
	maximum := &estimator.maxima[estimator.tickCount/ticksPerPeriod%periodCount]
	if estimator.tickCount%ticksPerPeriod == 0 {
		*maximum = 0
	}
	*maximum = max(*maximum, sample)
	estimator.current = sample
	estimator.tickCount++
	sorted := estimator.maxima
	slices.Sort(sorted[:])
	estimator.recent = sorted[periodCount-sustainedPeriodCount+1]
	if estimator.tickCount%ticksPerPeriod == 0 {
		estimator.sustained = sorted[periodCount-sustainedPeriodCount]
	}
}
