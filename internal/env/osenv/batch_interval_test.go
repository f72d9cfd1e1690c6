package osenv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopsWithShortTicksShareTheFirstBatchOfAPeriod(t *testing.T) {
	const period, startTime = 8 * time.Millisecond, 1_800_000_000 * time.Second
	listBatchOffsets := func(paceIndex int) (offsetsMs []float64) {
		pacer := newPacer(2*time.Millisecond, 0)
		pacer.paceIndex = paceIndex
		interval := pacer.getTickInterval()
		for offset := time.Duration(0); offset <= period; offset += interval {
			if pacer.isBatchDue(startTime+offset-interval, startTime+offset) {
				offsetsMs = append(offsetsMs, float64(offset)/float64(time.Millisecond))
			}
		}
		return offsetsMs
	}
	require.Equal(t, []float64{0, 3, 5.5, 8}, listBatchOffsets(0))
	require.Equal(t, []float64{0, 8}, listBatchOffsets(len(paces)-1))
}
