package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/raftlog"
)

func makeClusterWithSpares(replicationFactor, spareCount int) func(*parameters) {
	return func(parameters *parameters) {
		parameters.replicationFactor, parameters.machineCount = replicationFactor, replicationFactor+spareCount
	}
}

// rebootOnBackup restarts target without its witness, on backup.
func (scenario *scenario) rebootOnBackup(target *machine, backup *memfs.FS) {
	target.powerOff(time.Second)
	scenario.runFor(time.Millisecond)
	target.disk, target.isRolledBack, scenario.damaged[target.id] = backup, true, true
}

// requireNoLeaderAmong fails if one of machines leads firstShard within 20 s.
func (scenario *scenario) requireNoLeaderAmong(machines []*machine) {
	hasLeader := scenario.waitUntil(func() bool {
		shard := scenario.findShard(firstShard)
		return slices.ContainsFunc(machines, func(machine *machine) bool { return shard.infos[machine.id].IsLeader })
	}, 20*time.Second)
	require.NoError(scenario.t, scenario.failure)
	require.False(scenario.t, hasLeader, "the voters of a former configuration elected a leader")
}

// requireRemoval waits until firstShard has no replica on removed.
func (scenario *scenario) requireRemoval(removed *machine) {
	isRemoved := func() bool { return scenario.findShard(firstShard).descriptor.FindReplica(removed.id) == nil }
	require.True(scenario.t, scenario.waitUntil(isRemoved, time.Minute), "failure: %v", scenario.failure)
}

func TestShardsGainNoVoterFromSpareNodesAndRecoverFromAReboot(t *testing.T) {
	t.Parallel()
	for replicationFactor := 1; replicationFactor < founderCount; replicationFactor++ {
		t.Run(fmt.Sprint("factor ", replicationFactor), func(t *testing.T) {
			runScenario(t, makeClusterWithSpares(replicationFactor, 3*min(replicationFactor-1, 1)), func(scenario *scenario) {
				scenario.runFor(20 * time.Second)
				for _, shard := range scenario.listShards() {
					require.Len(scenario.t, shard.descriptor.Replicas, replicationFactor)
				}
				for _, rebooted := range [][]*machine{scenario.machines[:1], scenario.machines} {
					for _, machine := range rebooted {
						machine.powerOff(time.Millisecond)
					}
					scenario.runFor(5 * time.Second)
					scenario.putKey(1, 1)
				}
			})
		})
	}
}

func TestLeaderAddsNoVoterWithoutRemovingOne(t *testing.T) {
	runScenario(t, makeClusterWithSpares(3, 1), func(scenario *scenario) {
		leader, generation := scenario.listVoters()[0].node, scenario.findShard(firstShard).descriptor.Generation
		failure := scenario.waitForCall(func(done func(*pb.Error)) {
			leader.Loop.Post(func() { leader.Store.AddReplica(firstShard, generation, scenario.machines[3].id, 0, done) })
		})
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
	})
}

func TestOldDisksAndAFounderThatMissedItsRepairElectNoLeader(t *testing.T) {
	t.Parallel()
	for _, replicationFactor := range []int{3, 5} {
		t.Run(fmt.Sprint("factor ", replicationFactor), func(t *testing.T) {
			runScenario(t, func(parameters *parameters) {
				makeClusterWithSpares(replicationFactor, 1)(parameters)
				parameters.repairDelay = 2 * time.Second
			}, func(scenario *scenario) {
				majority := scenario.machines[:scenario.getMaxDamagedCount()+1]
				absent, restored := majority[0], majority[1:]
				var backups []*memfs.FS
				for _, founder := range restored {
					backups = append(backups, founder.copyDisk())
				}
				absent.kill(forever)
				scenario.requireRemoval(absent)
				scenario.purgeKeys(1, 2)

				scenario.isolateMachines(majority...)
				for index, founder := range restored {
					scenario.rebootOnBackup(founder, backups[index])
				}
				absent.scheduleStart(0)
				scenario.requireNoLeaderAmong(majority)
			})
		})
	}
}

// The disks are copied when each has applied one step of a move: the learner, the joint configuration or its end. The shard then
// leaves all nodes of that move, which are cut off together.
func TestDisksFromEachStepOfAMoveCompleteNoFormerQuorum(t *testing.T) {
	t.Parallel()
	for _, replicationFactor := range []int{3, 5} {
		for step := range uint64(3) {
			t.Run(fmt.Sprintf("factor %d, step %d", replicationFactor, step), func(t *testing.T) {
				runScenario(t, makeClusterWithSpares(replicationFactor, replicationFactor+1), func(scenario *scenario) {
					scenario.restoreDisksFromMoveStep(step)
				})
			})
		}
	}
}

func (scenario *scenario) restoreDisksFromMoveStep(step uint64) {
	replicationFactor := scenario.getReplicationFactor()
	formerMembers, laterMembers := scenario.machines[:replicationFactor+1], scenario.machines[replicationFactor+1:]
	startSwap := func(from, to *machine) {
		scenario.requireProgress(scenario.findProblem)
		scenario.runFor(time.Second)
		leader, shard := scenario.listVoters()[0].node, scenario.findShard(firstShard).descriptor
		leader.Loop.Post(func() {
			leader.Store.AddReplica(firstShard, shard.Generation, to.id, shard.FindReplica(from.id).GetReplicaID(),
				func(failure *pb.Error) { require.Nil(scenario.t, failure) })
		})
	}
	scenario.client = scenario.newClient(false, 3*time.Second) // A direct simulated client has no feed of routes.
	scenario.putKey(1, 1)
	generation := scenario.findShard(firstShard).descriptor.Generation + 1 + step
	restoredIndexes := scenario.random.Perm(len(formerMembers))[:scenario.getMaxDamagedCount()]
	backups := map[int]*memfs.FS{}
	startSwap(formerMembers[0], formerMembers[replicationFactor])
	require.True(scenario.t, scenario.runUntil(func() bool {
		for _, index := range restoredIndexes {
			route := formerMembers[index].node.Store.GetRoute(firstShard)
			if backups[index] == nil && (route.GetShard().GetGeneration() >= generation || index == 0 && route == nil) {
				backups[index] = formerMembers[index].copyDisk()
			}
		}
		return len(backups) == len(restoredIndexes)
	}, time.Minute))
	scenario.requireRemoval(formerMembers[0])
	for index, former := range formerMembers[1:] {
		startSwap(former, laterMembers[index])
		scenario.requireRemoval(former)
	}
	scenario.purgeKeys(1, 2)

	scenario.isolateMachines(formerMembers...)
	for _, index := range restoredIndexes {
		scenario.rebootOnBackup(formerMembers[index], backups[index])
	}
	scenario.requireNoLeaderAmong(formerMembers)
}

// The disk is that of a smaller cluster with the same IDs, like one from before an earlier release added voters.
// With its witness, it is like the copy that a moved node has left behind.
func TestDiskWithFewerVotersThanTheReplicationFactorDoesNotStart(t *testing.T) {
	t.Parallel()
	for voterCount := 1; voterCount < founderCount; voterCount++ {
		for _, hasWitness := range []bool{false, true} {
			former := startScenario(t, 0, makeClusterWithSpares(voterCount, 0)).machines[0]
			scenario := startScenario(t, 0, nil)
			founder := scenario.machines[0]
			founder.kill(time.Second)
			scenario.runFor(time.Millisecond)
			founder.disk, founder.witness = former.copyDisk(), former.witness
			if !hasWitness {
				founder.witness = &raftlog.MemoryWitness{}
			}
			scenario.runFor(2 * time.Second)
			require.ErrorContains(t, scenario.failure, fmt.Sprintf("is %d, below the replication factor 5", voterCount))
		}
	}
}
