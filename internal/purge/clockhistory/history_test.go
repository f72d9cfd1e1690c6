package clockhistory

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBoundedHistoryUnderstatesNoStep(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var observed []observation
	var known history
	var current observation
	for range 2000 {
		current.endTime += time.Duration(random.Int64N(int64(time.Minute)))
		current.offset += time.Duration(random.Int64N(int64(4*time.Second))) - time.Second
		observed, known = append(observed, current), known.addObservations(current.endTime, current)
		require.LessOrEqual(t, len(known), maxOffsetCount)
		age := time.Duration(random.Int64N(int64(current.endTime) + 1))
		var expected time.Duration
		for _, earlier := range observed {
			if current.endTime-earlier.endTime <= age {
				expected = max(expected, current.offset-earlier.offset)
			}
		}
		require.GreaterOrEqual(t, Steps{history: known, current: current}.GetForwardStep(age), expected)
	}
}

func TestStepEndsOnceItIsOlderThanTheAge(t *testing.T) {
	current := observation{time.Hour, 3 * time.Minute}
	steps := Steps{history: history(nil).addObservations(current.endTime, observation{0, time.Minute}, current), current: current}
	require.Equal(t, time.Hour, steps.GetForwardStep(2*time.Minute))
	require.Zero(t, steps.GetForwardStep(2*time.Minute-1))
}
