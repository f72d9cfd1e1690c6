package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/raftlog"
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
	return scenario.waitForLeaderAmong(founders)
}

// waitForLeaderAmong reports whether a replica on founders becomes a leader.
func (scenario *scenario) waitForLeaderAmong(founders []*machine) (hasLeader bool) {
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

func TestKnownBugDisksThatMovedFoundersLeftBehindElectALeader(t *testing.T) {
	runBeforeGrowth(t, 4*time.Second, func(scenario *scenario, founders []*machine) {
		var moveBackActions []func()
		for _, founder := range founders {
			founder.kill(time.Millisecond)
			disk, witness := founder.copyDisk(), founder.witness
			founder.witness = &raftlog.MemoryWitness{}
			moveBackActions = append(moveBackActions, func() {
				founder.disk, founder.witness, founder.isRolledBack, scenario.damaged[founder.id] = disk, witness, true, true
			})
		}
		scenario.requireProgress(scenario.findProblem)
		scenario.purgeKeys(1, 2)

		scenario.isolateMachines(founders...)
		for index, founder := range founders {
			founder.kill(time.Second)
			scenario.runFor(time.Millisecond)
			moveBackActions[index]()
			require.Equal(scenario.t, founderCount, founder.joinAddressCount)
		}
		hasLeader := scenario.waitForLeaderAmong(founders)
		assert.False(knownbug.ExpectFailure(scenario.t, "left-behind-copy-serves"), hasLeader, "old disks elected a leader")
	})
}

func TestKnownBugTwoOldDisksAndAFounderThatMissedTheGrowthElectALeader(t *testing.T) {
	t.Parallel()
	cluster := newCluster(Options{Log: getEventWriter()})
	cluster.parameters = getScenarioParameters()
	cluster.machineCount, cluster.missingFounderCount, cluster.repairDelay = founderCount+1, founderCount-3, 2*time.Second
	cluster.startMachines()
	scenario, founders, laterMachines := &scenario{cluster, t, cluster.newClient(true, 3*time.Second)}, cluster.machines[:3], cluster.machines[3:]
	for _, later := range laterMachines {
		later.scheduleStart(time.Hour)
	}
	scenario.runFor(2 * time.Second)
	scenario.requireServingVoters(3)
	backups := []*memfs.FS{founders[0].copyDisk(), founders[1].copyDisk()}
	founders[2].kill(time.Hour)
	for _, later := range laterMachines {
		later.scheduleStart(0)
	}
	scenario.requireServingVoters(founderCount)
	scenario.purgeKeys(1, 2)

	scenario.isolateMachines(founders...)
	for index, founder := range founders[:2] {
		founder.powerOff(time.Second)
		scenario.runFor(time.Millisecond)
		founder.disk, founder.isRolledBack, scenario.damaged[founder.id] = backups[index], true, true
		founder.joinAddressCount = founderCount
	}
	founders[2].scheduleStart(0)
	hasLeader := scenario.waitForLeaderAmong(founders)
	assert.False(knownbug.ExpectFailure(t, "three-founders-serve"), hasLeader, "old disks elected a leader")
}

// runWithTwoVoters runs script on a cluster that has grown from one node to two, which have joinAddressCounts. The other machines
// are down, and no operator runs `tidemark recover`.
func runWithTwoVoters(t *testing.T, joinAddressCounts [2]int, script func(scenario *scenario, voters []*machine)) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprintf("lists of %v, seed %d", joinAddressCounts, seed), func(t *testing.T) {
			t.Parallel()
			cluster := newCluster(Options{Seed: seed, Log: getEventWriter()})
			cluster.parameters = getScenarioParameters()
			cluster.missingFounderCount, cluster.growthDelay = founderCount-1, time.Hour
			cluster.startMachines()
			for _, later := range cluster.machines[2:] {
				later.scheduleStart(time.Hour)
			}
			voters := cluster.machines[:2]
			voters[1].joinAddressCount = joinAddressCounts[1]
			cluster.runFor(2 * time.Second)
			voters[0].joinAddressCount = joinAddressCounts[0]
			voters[0].kill(time.Millisecond)
			scenario := &scenario{cluster, t, cluster.newClient(true, 3*time.Second)}
			scenario.requireServingVoters(2)
			script(scenario, voters)
			require.NoError(t, scenario.failure)
		})
	}
}

// requireServingVoters waits until each shard has a leader and voterCount verified voters.
func (scenario *scenario) requireServingVoters(voterCount int) {
	scenario.t.Helper()
	isIncomplete := func(shard *shardReplicas) bool {
		var verifiedCount, leaderCount int
		for id, info := range shard.infos {
			if member := info.Descriptor.FindReplica(id); info.IsVerified && member != nil && member.Role == pb.ReplicaRole_REPLICA_ROLE_VOTER {
				verifiedCount++
			}
			if info.IsLeader {
				leaderCount++
			}
		}
		return verifiedCount != voterCount || leaderCount != 1
	}
	require.True(scenario.t, scenario.runUntil(func() bool {
		shards := scenario.listShards()
		return len(shards) > 0 && !slices.ContainsFunc(shards, isIncomplete)
	}, time.Minute), "a shard lacks a leader or %d verified voters; failure: %v", voterCount, scenario.failure)
}

func TestTwoVotersWithLongListsNeedNoOperatorAfterProcessRestarts(t *testing.T) {
	runWithTwoVoters(t, [2]int{3, 3}, func(scenario *scenario, voters []*machine) {
		for _, restarted := range [][]*machine{voters[:1], voters[1:], voters} {
			scenario.runFor(drawDuration(scenario.random, time.Microsecond, 100*time.Millisecond))
			for _, voter := range restarted {
				voter.kill(time.Millisecond)
			}
			scenario.requireServingVoters(2)
		}
	})
}

func TestFirstRecoverServesAfterOneOfTwoVotersReboots(t *testing.T) {
	runWithTwoVoters(t, [2]int{3, 3}, func(scenario *scenario, voters []*machine) {
		scenario.runFor(2 * time.Second)
		drawElement(scenario.random, voters...).powerOff(time.Millisecond)
		scenario.runFor(10 * time.Second)
		require.False(scenario.t, scenario.findShard(firstShard).infos[voters[0].id].IsLeader)
		scenario.permitRecoveries(scenario.listShards(), func() {})
		scenario.requireServingVoters(2)
	})
}

// The other voter is killed after its vote, which has cleared its intact flag.
func TestOnlyTheListOfARebootedVoterDecidesWhetherItsShardWaits(t *testing.T) {
	runWithTwoVoters(t, [2]int{2, 1}, func(scenario *scenario, voters []*machine) {
		scenario.runFor(2 * time.Second)
		voters[0].powerOff(time.Millisecond)
		require.True(scenario.t, scenario.runUntil(func() bool {
			return !scenario.findShard(firstShard).infos[voters[1].id].IsIntact
		}, time.Minute))
		scenario.runFor(drawDuration(scenario.random, time.Microsecond, 3*time.Millisecond))
		voters[1].kill(time.Millisecond)
		scenario.requireServingVoters(2)
	})
}

func TestShardGrowsUnderALeaderWithAShortListIfItsOtherVoterHasALongOne(t *testing.T) {
	runWithTwoVoters(t, [2]int{founderCount, 2}, func(scenario *scenario, voters []*machine) {
		require.True(scenario.t, scenario.waitUntil(func() bool {
			founder := voters[0].node
			founder.Loop.Post(func() { _ = founder.Store.TransferLeader(firstShard, voters[1].id) })
			return scenario.findShard(firstShard).infos[voters[1].id].IsLeader
		}, time.Minute))
		for _, later := range scenario.machines[2:] {
			later.scheduleStart(0)
		}
		scenario.requireServingVoters(founderCount)
	})
}

// The manual lets a cluster grow with more addresses than it has nodes.
func TestThreeVotersWithLongListsRecoverFromAPowerLoss(t *testing.T) {
	runWithTwoVoters(t, [2]int{founderCount, founderCount}, func(scenario *scenario, _ []*machine) {
		scenario.machines[2].scheduleStart(0)
		scenario.requireServingVoters(3)
		scenario.runFor(2 * time.Second)
		for _, voter := range scenario.machines[:3] {
			voter.powerOff(time.Millisecond)
		}
		scenario.requireServingVoters(3)
	})
}
