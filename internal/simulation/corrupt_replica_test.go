package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The replica knows no peer, and its node has already cached the descriptor that removed it.
func TestCorruptReplicaThatHasLeftItsShardIsRemoved(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		parameters.machineCount++
		parameters.historyDuration, parameters.erasureDeadline = 100*time.Millisecond, 4*time.Second
	}, func(scenario *scenario) {
		const manifestPath = dataDirectory + "/tables/MANIFEST"
		scenario.putKey(1, 1)
		scenario.runFor(5 * time.Second)
		removed := scenario.startMove()
		manifest := removed.disk.ReadFile(manifestPath)
		scenario.runFor(15 * time.Second)
		require.False(scenario.t, removed.node.Store.HasShardFiles(firstShard))

		replaceFile(removed.stopForDamage(), manifestPath, manifest)
		require.True(scenario.t, scenario.runUntil(func() bool { return removed.node != nil }, time.Second))
		require.Contains(scenario.t, removed.node.Store.Repair.ListCorruptShards(), firstShard)
		require.True(scenario.t, scenario.waitUntil(func() bool { return !removed.node.Store.HasShardFiles(firstShard) }, 10*time.Second))
	})
}
