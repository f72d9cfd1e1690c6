package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/version"
)

// startBeforeBoundPrefixes returns a cluster of the last version in which a point delete marks no bound.
func startBeforeBoundPrefixes(t *testing.T) *scenario {
	cluster := newCluster(Options{Seed: 0, ClusterVersion: uint32(version.BoundPrefixes) - 1, Log: getEventWriter()})
	cluster.parameters = getScenarioParameters()
	configureAutomaticMerges(&cluster.parameters)
	cluster.startMachines()
	cluster.requireProgress(cluster.findProblem)
	cluster.runFor(time.Second)
	return &scenario{cluster, t, cluster.newClient(true, 3*time.Second)}
}

// upgradeAllMachines stops all machines at once, and starts them with the new release.
func (scenario *scenario) upgradeAllMachines() {
	for _, target := range scenario.machines {
		target.installRelease(newRelease)
	}
	scenario.runFor(2 * time.Second)
	scenario.requireProgress(scenario.findProblem)
}

// An operator has chosen both bounds. The first was the key of a row, and the second, whose shard has also had a deletion, never was.
func TestManualBoundOfARowDeletedBeforeAnUpgradeLeavesEveryFile(t *testing.T) {
	t.Parallel()
	scenario := startBeforeBoundPrefixes(t)
	key := scenario.splitAtNewRow()
	scenario.splitAt(6)
	for _, index := range []int{5, 7, 8} {
		scenario.putKey(index, 1)
	}
	scenario.deleteRow(key)
	scenario.deleteRow(makeKey(7))
	scenario.runFor(scenario.erasureDeadline)
	scenario.upgradeAllMachines()
	scenario.runFor(2 * scenario.erasureDeadline)
	require.True(t, scenario.hasBound(makeKey(6)), "a bound that no deletion has touched")
	assert.Zero(knownbug.ExpectFailure(t, "split-key-outlives-erasure"), scenario.countKey(key))

	if scenario.hasBound(key) { // The documented workaround.
		require.Nil(t, scenario.tryMerge())
	}
	scenario.runFor(2 * scenario.erasureDeadline)
	assert.Zero(t, scenario.countKey(key))
	require.NoError(t, scenario.failure)
}
