package leadership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newSettledModel returns a model that has been idle, and then under loadFactor for a minute.
func newSettledModel(nodeCount, shardsPerNode int, stolenShares [][]float64, loadFactor float64) *model {
	model := newModel(nodeCount, shardsPerNode, stolenShares)
	model.measure(0, 20*time.Second)
	model.measure(loadFactor, time.Minute)
	return model
}

func TestFleetWithRecordedStealIsStableFromIdleToOverload(t *testing.T) {
	for _, test := range []struct{ loadFactor, maxTransferRate, minConcentratedShare float64 }{
		{0, 0, 0}, {0.1, 5, 0.99}, {1, 5, 0.85}, {2.1, 5, 0}, {5, 30, 0}, {10, 0, 0},
	} {
		t.Run(fmt.Sprint(test.loadFactor), func(t *testing.T) {
			t.Parallel()
			result := newSettledModel(120, 8, readStolenShares(t), test.loadFactor).measure(test.loadFactor, 450*time.Second)
			t.Logf("%+.3f", result)
			assert.LessOrEqual(t, result.transferRate, test.maxTransferRate)
			assert.GreaterOrEqual(t, result.concentratedShare, test.minConcentratedShare)
			if test.minConcentratedShare > 0 { // Even leaders would serve 9% of the requests on machines that lose over 30%.
				assert.Less(t, result.starvedShare, 0.04)
			}
		})
	}
}
