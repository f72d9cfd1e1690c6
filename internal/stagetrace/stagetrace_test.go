package stagetrace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySampledRequestsReadTheClock(t *testing.T) {
	clockReadCount := 0
	recorder := NewRecorder(func() time.Duration {
		clockReadCount++
		return 0
	})
	for range 10 * SamplePeriod {
		trace := recorder.StartTrace()
		recorder.FinishStage(&trace, ReadConfirm)
	}
	count, _, cumulativeCounts := recorder.GetHistogram(ReadConfirm)
	require.EqualValues(t, 10, count)
	require.EqualValues(t, 10, cumulativeCounts[firstBound.Seconds()])
	require.Equal(t, 20, clockReadCount)
}

func TestStagesPartitionTheDuration(t *testing.T) {
	var now time.Duration
	recorder := NewRecorder(func() time.Duration { return now })
	trace := recorder.StartTrace()
	now = time.Minute
	recorder.FinishStageAt(&trace, WriteBatch, time.Millisecond)
	recorder.FinishStage(&trace, WriteCommit)

	_, sum, cumulativeCounts := recorder.GetHistogram(WriteBatch)
	require.InDelta(t, 0.001, sum, 1e-12)
	require.Equal(t, []uint64{0, 1, 1}, []uint64{cumulativeCounts[0.0005], cumulativeCounts[0.001], cumulativeCounts[2.048]})
	count, sum, cumulativeCounts := recorder.GetHistogram(WriteCommit)
	require.InDelta(t, 59.999, sum, 1e-9)
	require.Equal(t, []uint64{0, 1}, []uint64{cumulativeCounts[2.048], count})
}
