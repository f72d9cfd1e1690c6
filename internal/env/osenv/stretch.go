package osenv

import (
	"sync/atomic"
	"time"
)

// Where packets and wake-ups are expensive, a longer interval saves more waiting than it adds. It
// grows only while the loop is busy, and only as a part of the latency that requests have anyway.
// See journal/packets.md.
const (
	maxStretchedInterval = 8 * time.Millisecond
	// cycleTimeFactor leaves the loop idle for a third of the interval.
	cycleTimeFactor = 1.5
	// latencyDivisor exceeds twice the intervals for which a request waits, so that the interval
	// cannot sustain its own growth.
	latencyDivisor = 7
	// stretchSampleCount is the number of recent samples that each mean follows.
	stretchSampleCount = 128
)

// stretcher chooses the interval of a paced loop. Each sample is bounded, so that one pause changes little.
type stretcher struct {
	cycleTime time.Duration
	// latency may lose one of two concurrent samples.
	latency atomic.Int64
}

func (stretcher *stretcher) recordCycle(duration time.Duration) {
	stretcher.cycleTime += (min(duration, maxStretchedInterval) - stretcher.cycleTime) / stretchSampleCount
}

func (stretcher *stretcher) getLatency() time.Duration {
	return time.Duration(stretcher.latency.Load())
}

// recordLatency is safe for concurrent use.
func (stretcher *stretcher) recordLatency(latency time.Duration) {
	mean := stretcher.getLatency()
	stretcher.latency.Store(int64(mean + (min(latency, 2*mean+time.Millisecond, 2*latencyDivisor*maxStretchedInterval)-mean)/stretchSampleCount))
}

func (stretcher *stretcher) stretchInterval(interval time.Duration) time.Duration {
	return max(interval, min(time.Duration(cycleTimeFactor*float64(stretcher.cycleTime)),
		stretcher.getLatency()/latencyDivisor, maxStretchedInterval))
}
