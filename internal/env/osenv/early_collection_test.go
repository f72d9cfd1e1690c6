package osenv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAHeapAboveItsPeakIsCollectedEarly(t *testing.T) {
	countCollections := func(peakHeapBytes, bytesPerInterval uint64) (collectionCount int) {
		planner := earlyCollectionPlanner{peakHeapBytes: peakHeapBytes}
		liveBytes, heapBytes := uint64(100<<20), uint64(100<<20)
		for range 55 * time.Second / heapGoalInterval {
			if heapBytes += bytesPerInterval; planner.needsCollection(liveBytes, heapBytes) {
				liveBytes += 1 << 20
				heapBytes = liveBytes
				collectionCount++
			}
		}
		return collectionCount
	}
	require.Equal(t, 5, countCollections(0, 1<<20))
	require.Zero(t, countCollections(1<<30, 1<<20), "the heap is below its peak")
	require.Zero(t, countCollections(0, 1<<10), "the node is idle")
}
