package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A voter restarts just after the target has accepted the offer, so the target gives the merge up.
func TestAbandonedMergeOfAPurgedBoundIsRepeatedSoon(t *testing.T) {
	t.Parallel()
	runScript(t, 1, configureAutomaticMerges, func(scenario *scenario) {
		scenario.putEveryKey()
		key := scenario.splitAtNewRow()
		scenario.purgeKeys(3, 4)
		isMerging := func(candidate *machine) bool { return candidate.node.Directory.Merges.GetStats().ActiveCount > 0 }
		for deadline := scenario.getTime() + time.Minute; !slices.ContainsFunc(scenario.machines, isMerging); scenario.runFor(100 * time.Microsecond) {
			require.Less(t, scenario.getTime(), deadline)
		}
		scenario.machines[slices.IndexFunc(scenario.machines, func(candidate *machine) bool { return !isMerging(candidate) })].kill(3 * time.Second)
		scenario.runFor(3 * time.Second)
		require.True(t, scenario.hasBound(key))
		require.True(t, scenario.waitUntil(func() bool { return !scenario.hasBound(key) }, 5*time.Second))
	})
}
