package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The absent node has had a replica on only one side of the bound. It returns long after the merge, and 15 s before the deadline.
func TestPurgedBoundIsErasedSoonAfterAnAbsentNodeReturns(t *testing.T) {
	const margin = 15 * time.Second
	t.Parallel()
	runScript(t, 1, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		addSixthMachine(parameters)
		parameters.historyDuration, parameters.erasureDeadline, parameters.repairDelay = 30*time.Second, 3*time.Minute, 5*time.Second
	}, func(scenario *scenario) {
		scenario.putEveryKey()
		key, absent := scenario.splitAtNewRow(), scenario.machines[founderCount]
		scenario.runFor(scenario.erasureDeadline)
		scenario.replaceVoter(1, scenario.machines[4], absent)
		absent.kill(scenario.erasureDeadline - margin)
		receipt := scenario.purgeKeys(3, 4)
		require.False(t, scenario.isErasedAfter(receipt, scenario.erasureDeadline/2))
		require.False(t, scenario.hasBound(key))
		isErased := scenario.isErasedAfter(receipt, scenario.erasureDeadline/2)
		assert.True(t, isErased, "%v", scenario.describeErasure(receipt).Delays)
		scenario.requireErasure(receipt)
		require.Zero(t, scenario.countKey(key))
	})
}
