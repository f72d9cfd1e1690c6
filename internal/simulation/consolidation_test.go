package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/version"
)

const preSplitShardCount = 96

// startPreSplitCluster returns a cluster of clusterVersion with one row in each of preSplitShardCount shards, except the last emptyCount.
func startPreSplitCluster(t *testing.T, clusterVersion uint32, emptyCount int) *scenario {
	cluster := newCluster(Options{Seed: 1, ClusterVersion: clusterVersion, Log: getEventWriter()})
	cluster.parameters = getScenarioParameters()
	cluster.shardCount, cluster.keyCount, cluster.mergesAutomatically, cluster.isBalancing = preSplitShardCount, preSplitShardCount, true, true
	cluster.startMachines()
	cluster.requireProgress(cluster.findProblem)
	started := &scenario{cluster, t, cluster.newClient(true, 3*time.Second)}
	for index := range preSplitShardCount - emptyCount {
		started.putKey(index, 1)
	}
	return started
}

func (scenario *scenario) upgradeAndFinalize() {
	scenario.upgradeAllMachines()
	scenario.runOnAnyNode(scenario.finalizeUpgrade)
}

// writeUntilConsolidated writes to random shards, and calls injectFault every ten seconds.
func (scenario *scenario) writeUntilConsolidated(maxShardCount int, injectFault func()) {
	for deadline := scenario.getTime() + 20*time.Minute; len(scenario.listDataShards()) > maxShardCount; injectFault() {
		require.Less(scenario.t, scenario.getTime(), deadline, "%d shards remain", len(scenario.listDataShards()))
		for range 10 {
			_ = scenario.tryWrite(scenario.makePut(scenario.random.IntN(preSplitShardCount))) // The checker accepts either outcome.
			scenario.runFor(time.Second)
		}
	}
}

func TestUpgradedClusterConsolidatesAcrossCrashes(t *testing.T) {
	t.Parallel()
	scenario := startPreSplitCluster(t, uint32(version.LargeShards)-1, 0)
	scenario.upgradeAndFinalize()
	scenario.writeUntilConsolidated(preSplitShardCount*2/3, func() {
		scenario.runFor(time.Duration(scenario.random.Int64N(int64(time.Second))))
		drawElement(scenario.random, scenario.listRunning()...).kill(time.Second)
	})
	scenario.runFor(2 * time.Minute)
	assert.GreaterOrEqual(t, len(scenario.listDataShards()), placement.PreferredShardsPerNode*founderCount)
	require.Nil(t, scenario.tryScan())
	scenario.checkRecovery()
	require.NoError(t, scenario.finish().Err)
}

func TestConsolidationKeepsNewAndEmptyPreSplitShards(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clusterVersion uint32
		emptyCount     int
	}{"new": {newRelease, 0}, "empty": {uint32(version.LargeShards) - 1, preSplitShardCount - 1}} {
		scenario := startPreSplitCluster(t, test.clusterVersion, test.emptyCount)
		scenario.upgradeAndFinalize()
		scenario.runFor(time.Minute)
		assert.Len(t, scenario.listDataShards(), preSplitShardCount, name)
	}
}
