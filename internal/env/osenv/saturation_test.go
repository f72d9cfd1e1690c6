package osenv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturationFollowsTheLastInterval(t *testing.T) {
	var meter saturationMeter
	for index, sample := range []struct {
		runTime, waitTime time.Duration
		isSaturated       bool
	}{
		{1000, 100, false}, {1100, 200, true},
		{900, 50, true}, // A thread has ended.
		{1000, 60, false},
	} {
		meter.addSample(sample.runTime, sample.waitTime)
		require.Equal(t, sample.isSaturated, meter.isSaturated, "sample %d", index)
	}
}
