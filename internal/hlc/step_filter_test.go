package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepFilterDelaysOnlyForwardSteps(t *testing.T) {
	source := &manualSource{}
	clock, filter := NewClock(source, time.Second), StepFilter{}
	for index, step := range []struct{ offsetHours, expectedHours time.Duration }{
		{0, 0}, {5, 0}, {0, 0}, {-5, -5}, {0, 0}, {5, 0}, {5, 0}, {5, 5}, {9, 5}, {0, 0},
		{0, 0}, {5, 0}, {5, 0}, {9, 5}, {9, 5}, {9, 9},
	} {
		source.monotonicTime += time.Minute
		trueTime := MinValidTimestamp.Add(source.monotonicTime)
		source.wallTime = trueTime.Add(step.offsetHours * time.Hour).ToTime()
		clock.SetReference(FromTime(source.wallTime))
		require.Equal(t, trueTime.Add(step.expectedHours*time.Hour), filter.GetTime(clock, 2*time.Minute), "step %d", index)
	}
}
