package stagetrace

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// The upper bounds of a histogram's buckets double from firstBound.
const (
	firstBound  = 62500 * time.Nanosecond
	bucketCount = 16
)

// Histogram counts durations. It is safe for concurrent use.
type Histogram struct {
	// The last count has no upper bound.
	counts      [bucketCount + 1]atomic.Uint64
	nanoseconds atomic.Int64
}

// RecordDuration counts a duration that is not negative.
func (histogram *Histogram) RecordDuration(duration time.Duration) {
	histogram.counts[min(bits.Len64(uint64((duration-1)/firstBound)), bucketCount)].Add(1)
	histogram.nanoseconds.Add(int64(duration))
}

// GetCounts returns the number and the sum of the durations, and the cumulative count at each upper bound. Durations are in seconds.
func (histogram *Histogram) GetCounts() (count uint64, sum float64, cumulativeCounts map[float64]uint64) {
	cumulativeCounts = make(map[float64]uint64, bucketCount)
	for index := range bucketCount {
		count += histogram.counts[index].Load()
		cumulativeCounts[(firstBound << index).Seconds()] = count
	}
	return count + histogram.counts[bucketCount].Load(), time.Duration(histogram.nanoseconds.Load()).Seconds(), cumulativeCounts
}
