package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type manualSource struct {
	wallTime      time.Time
	monotonicTime time.Duration
}

func (source *manualSource) GetWallTime() time.Time          { return source.wallTime }
func (source *manualSource) GetMonotonicTime() time.Duration { return source.monotonicTime }

func TestObserveIgnoresTimestampsBeyondMaxOffset(t *testing.T) {
	clock := NewClock(&manualSource{wallTime: MinValidTimestamp.ToTime()}, time.Second)
	clock.Observe(MinValidTimestamp.Add(time.Second) + 1)
	require.Equal(t, MinValidTimestamp, clock.GetTimestamp())
	clock.Observe(MinValidTimestamp.Add(time.Second))
	require.Equal(t, MinValidTimestamp.Add(time.Second)+1, clock.GetTimestamp())
}

func TestClockFollowsReferenceAfterJump(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		source := &manualSource{wallTime: MinValidTimestamp.ToTime(), monotonicTime: time.Minute}
		clock := NewClock(source, time.Second)
		clock.SetReference(MinValidTimestamp)
		source.wallTime, source.monotonicTime = source.wallTime.Add(jump), source.monotonicTime+time.Second
		require.Equal(t, MinValidTimestamp.Add(time.Second), clock.GetTimestamp())
	}
}

func TestAddSaturates(t *testing.T) {
	require.Equal(t, Timestamp(0), Timestamp(5).Add(-time.Second))
	require.Equal(t, MaxTimestamp, (MaxTimestamp - 5).Add(time.Second))
}
