package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/store"
)

// runBeforeGrowth runs script on a cluster of count founders, which the operator lets grow to five nodes after growthDelay.
func runBeforeGrowth(t *testing.T, growthDelay time.Duration, script func(scenario *scenario, founders []*machine)) {
	t.Parallel()
	for count := 1; count <= maxDamagedCount; count++ {
		for seed := range uint64(10) {
			t.Run(fmt.Sprintf("%d founders, seed %d", count, seed), func(t *testing.T) {
				cluster := newCluster(Options{Seed: seed, Log: getEventWriter()})
				cluster.parameters = getScenarioParameters()
				cluster.missingFounderCount, cluster.growthDelay = founderCount-count, growthDelay
				cluster.startMachines()
				cluster.runFor(2 * time.Second)
				script(&scenario{cluster, t, cluster.newClient(true, 3*time.Second)}, cluster.machines[:count])
			})
		}
	}
}

func TestOneOrTwoFoundersGetNoVoterAndRecoverFromAReboot(t *testing.T) {
	runBeforeGrowth(t, time.Hour, func(scenario *scenario, founders []*machine) {
		scenario.runFor(20 * time.Second)
		require.Len(scenario.t, scenario.listRunning(), founderCount)
		for _, shard := range scenario.listShards() {
			require.Len(scenario.t, shard.descriptor.Replicas, len(founders))
		}
		for _, rebooted := range [][]*machine{founders[:1], founders} {
			for _, founder := range rebooted {
				founder.powerOff(time.Millisecond)
			}
			scenario.runFor(5 * time.Second)
			scenario.putKey(1, 1)
		}
		require.NoError(scenario.t, scenario.finish().Err)
	})
}

// restoreFounders lets the cluster grow, and then starts the founders, cut off and after a reboot, on copies of their disks
// from after stepCount changes of the first shard's replicas. It reports whether they elect a leader.
func (scenario *scenario) restoreFounders(founders []*machine, stepCount, joinAddressCount int) (hasLeader bool) {
	scenario.putKey(1, 1)
	generation := scenario.findShard(firstShard).descriptor.Generation + uint64(stepCount)
	require.True(scenario.t, scenario.runUntil(func() bool {
		return founders[0].node != nil && founders[0].node.Store.GetRoute(firstShard).GetShard().GetGeneration() >= generation
	}, time.Minute))
	var backups []*memfs.FS
	for _, founder := range founders {
		backups = append(backups, founder.copyDisk())
	}
	scenario.requireProgress(scenario.findProblem)
	scenario.runFor(2 * time.Second)
	scenario.purgeKeys(1, 2)

	scenario.isolateMachines(founders...)
	for index, founder := range founders {
		founder.powerOff(time.Second)
		scenario.runFor(time.Millisecond)
		founder.disk, founder.isRolledBack, scenario.damaged[founder.id] = backups[index], true, true
		founder.joinAddressCount = joinAddressCount
	}
	require.NoError(scenario.t, scenario.failure)
	isLeader := func(info store.ReplicaInfo) bool { return info.IsLeader }
	hasLeaderReplica := func(founder *machine) bool {
		return founder.node != nil && slices.ContainsFunc(founder.node.Store.ListReplicas(), isLeader)
	}
	// The invariants can end the run at the election, before the condition is evaluated.
	return scenario.waitUntil(func() bool { return slices.ContainsFunc(founders, hasLeaderReplica) }, 20*time.Second) || scenario.failure != nil
}

func TestFoundersOnDisksFromBeforeGrowthWaitForTheirCluster(t *testing.T) {
	runBeforeGrowth(t, 4*time.Second, func(scenario *scenario, founders []*machine) {
		hasLeader := scenario.restoreFounders(founders, scenario.random.IntN(5), founderCount)
		require.False(scenario.t, hasLeader, "old disks elected a leader: %v", scenario.failure)
		scenario.world.Heal()
		scenario.requireProgress(scenario.findProblem) // It needs no operator.
		scenario.checkRecovery()
		require.NoError(scenario.t, scenario.finish().Err)
	})
}

func TestKnownBugFoundersRestoredWithTheirShortListElectALeader(t *testing.T) {
	runBeforeGrowth(t, 4*time.Second, func(scenario *scenario, founders []*machine) {
		hasLeader := scenario.restoreFounders(founders, 0, len(founders))
		assert.False(knownbug.ExpectFailure(scenario.t, "former-sole-voter-serves"), hasLeader, "old disks elected a leader")
	})
}
