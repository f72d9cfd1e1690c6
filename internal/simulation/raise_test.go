package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

// startOldScenario returns a cluster at clusterVersion that has two shards and the row 1.
func startOldScenario(t *testing.T, clusterVersion uint32) *scenario {
	cluster := newCluster(Options{Seed: 1, ClusterVersion: clusterVersion, Log: getEventWriter()})
	cluster.parameters = getScenarioParameters()
	cluster.shardCount = 2
	cluster.startMachines()
	cluster.requireProgress(cluster.findProblem)
	scenario := &scenario{cluster, t, cluster.newClient(true, 3*time.Second)}
	scenario.servePut(scenario.machines[0], 1)
	return scenario
}

// powerOffAndUpgrade starts all machines but the last with the new release.
func (scenario *scenario) powerOffAndUpgrade() {
	scenario.powerOffAll()
	for _, target := range scenario.machines {
		target.maxVersion = newRelease
	}
	scenario.machines[founderCount-1].scheduleStart(forever)
}

func (scenario *scenario) requireBaselineVersion() {
	require.True(scenario.t, scenario.hasRow(scenario.machines[0], 1))
	require.Nil(scenario.t, scenario.serveOnGateway(scenario.machines[0], makeAddRequest()).Error)
	scenario.runFor(3 * time.Second)
	for _, running := range scenario.listRunning() {
		require.EqualValues(scenario.t, baselineRelease, running.findReplica(firstShard).GetState().ClusterVersion)
	}
	require.NoError(scenario.t, scenario.failure)
}

func TestShardOfEachOldVersionIsRaisedWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	for clusterVersion := uint32(oldestRelease); clusterVersion <= lastOldRelease; clusterVersion++ {
		scenario := startOldScenario(t, clusterVersion)
		scenario.dropShardMessages(identity.DirectoryShardID)
		for _, target := range scenario.machines {
			target.installRelease(newRelease)
		}
		scenario.runFor(3 * time.Second)
		require.False(t, scenario.machines[0].node.Directory.IsSynced())
		scenario.requireBaselineVersion()
	}
}

func TestOldClusterThatNeedsARecoveryIsRaised(t *testing.T) {
	t.Parallel()
	scenario := startOldScenario(t, 3)
	scenario.powerOffAndUpgrade()
	scenario.runFor(5 * time.Second)
	require.EqualValues(t, 3, scenario.machines[0].findReplica(firstShard).GetState().ClusterVersion, "no shard has a leader")
	scenario.recoverAmong(scenario.listRunning())
	scenario.runFor(10 * time.Second)
	scenario.requireBaselineVersion()
}

// A frozen source refuses to log a version, so it must serve its merge without that.
func TestOldClusterIsRaisedInEachPhaseOfAMerge(t *testing.T) {
	for name, reachPhase := range mergePhases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := startOldScenario(t, 3)
			scenario.putEveryKey()
			scenario.runFor(2 * time.Second)
			scenario.offerMerge()
			reachPhase(scenario)
			scenario.upgradeAllMachines()
			scenario.runFor(5 * time.Second)
			require.NoError(t, scenario.findUnfinishedMerge())
			require.True(t, scenario.hasRow(scenario.machines[0], 9))
			scenario.deleteRow(makeKey(2)) // It becomes a counter.
			scenario.requireBaselineVersion()
		})
	}
}
