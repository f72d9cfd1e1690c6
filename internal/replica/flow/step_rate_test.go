package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStepsAreRareOnlyAtALowRate(t *testing.T) {
	const stepCount = 2000
	var rate StepRate
	var now time.Duration
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct{ stepsPerSecond, expectedRareShare float64 }{{40, 1}, {1000, 0}, {80, 1}, {400, 0}} {
		rareCount := 0.0
		for range stepCount {
			if now += time.Duration(random.ExpFloat64() / test.stepsPerSecond * float64(time.Second)); rate.RecordStep(now) {
				rareCount++
			}
		}
		assert.InDelta(t, test.expectedRareShare, rareCount/stepCount, 0.02, "%v steps per second", test.stepsPerSecond)
	}
}
