package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The absent node leaves a step at the bound. The merged shard then takes over a neighbor whose watermark has passed the purge.
func TestLaterMergeKeepsNoWatermarkStepAtAPurgedBound(t *testing.T) {
	t.Parallel()
	runScript(t, 1, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		addSixthMachine(parameters)
		parameters.historyDuration, parameters.erasureDeadline, parameters.repairDelay = 4*time.Second, 40*time.Second, 2*time.Second
	}, func(scenario *scenario) {
		scenario.putEveryKey()
		scenario.splitAt(4)
		key, absent := scenario.splitAtNewRow(), scenario.machines[founderCount]
		scenario.runFor(scenario.erasureDeadline)
		scenario.replaceVoter(1, scenario.machines[4], absent)
		absent.kill(110 * time.Second)
		scenario.runFor(20 * time.Second)
		receipt := scenario.purgeKeys(3, 4)
		scenario.runFor(scenario.erasureDeadline + 15*time.Second)
		require.False(t, scenario.hasBound(key))
		scenario.offerMergeOf(scenario.machines[0].node.Routes.Find(makeKey(4)).Shard)
		scenario.runFor(10 * time.Second)
		require.False(t, scenario.hasBound(makeKey(4)))
		for stepCount := 0; !scenario.isErasedAfter(receipt, time.Second); stepCount++ {
			require.Less(t, stepCount, 100, "the purge is not erased")
		}
		assert.Zero(t, scenario.countKey(key))
	})
}
