package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// replaceDiskEarly gives a follower of the directory an empty disk at once. The new node registers first,
// because the directory accepts that the old one is destroyed only after its report timeout.
func (scenario *scenario) replaceDiskEarly() {
	lost := scenario.machines[slices.IndexFunc(scenario.machines, func(machine *machine) bool { return !machine.node.Directory.IsLeader() })]
	lost.powerOff(time.Millisecond)
	scenario.damaged[lost.id] = true
	lost.replaceDisk()
}

func makeSmallCluster(machineCount int) func(*parameters) {
	return func(parameters *parameters) {
		parameters.machineCount, parameters.replicationFactor, parameters.shardCount = machineCount, machineCount, 2
	}
}

func TestDestroyedVoterIsSwappedForItsReplacement(t *testing.T) {
	for _, machineCount := range []int{3, 4} {
		t.Run(fmt.Sprint(machineCount, " nodes"), func(t *testing.T) {
			runScenario(t, makeSmallCluster(machineCount), func(scenario *scenario) {
				for range 2 {
					scenario.putKey(1, 2)
					scenario.replaceDiskEarly()
					scenario.requireProgress(scenario.findProblem)
					require.NoError(t, scenario.failure)
				}
				scenario.listVoters()[0].kill(forever)
				scenario.runFor(2 * time.Second)
				scenario.putKey(2, 1)
				require.Nil(t, scenario.tryScan())
			})
		})
	}
}

func TestClusterOfFourToleratesAFailureAfterADiskWasReplaced(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		scenario := startScenario(t, seed, makeSmallCluster(4))
		for range 2 {
			scenario.putKey(1, 2)
			scenario.replaceDiskEarly()
			scenario.runFor(time.Minute)
		}
		for _, shard := range scenario.listShards() {
			voters, _ := listVoterSets(shard.descriptor)
			require.Len(t, voters, 4)
		}
		scenario.machines[seed%4].kill(forever)
		scenario.runFor(2 * time.Second)
		scenario.putKey(2, 1)
		require.Nil(t, scenario.tryScan())
		require.NoError(t, scenario.finish().Err)
	}
}

func TestDestroyedVoterIsRemovedDuringFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 30
	for index := range uint64(2 * seedCount) {
		seed, machineCount := index%seedCount, 3+int(index/seedCount)
		t.Run(fmt.Sprint(machineCount, " nodes, seed ", seed), func(t *testing.T) {
			runScript(t, seed, makeSmallCluster(machineCount), func(scenario *scenario) {
				scenario.replaceDiskEarly()
				// The faults begin with the first joint configuration.
				require.True(t, scenario.runUntil(func() bool {
					return slices.ContainsFunc(scenario.listShards(), func(shard *shardReplicas) bool {
						incoming, outgoing := listVoterSets(shard.descriptor)
						return !slices.Equal(incoming, outgoing)
					})
				}, time.Minute))
				scenario.faults = []Fault{FaultKill, FaultPowerLoss, FaultPause, FaultPartition, FaultDroppedMessages, FaultDelayedMessages}
				scenario.loadDuration, scenario.callInterval, scenario.readBurstInterval = 2*time.Second, 20*time.Millisecond, time.Second
				scenario.faultInterval, scenario.minFaultDuration, scenario.maxFaultDuration = 300*time.Millisecond, time.Millisecond, 700*time.Millisecond
				scenario.actionInterval, scenario.faultsEnd = time.Second, scenario.getTime()+scenario.loadDuration
				scenario.startLoad()
				scenario.injectFault(scenario.drawTarget())
				scenario.runFaultPhase()
			})
		})
	}
}

func TestClusterOfFiveKeepsFiveVotersAfterOneOfTwoDestroyedDisksWasReplaced(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 2)
		for index, downtime := range []time.Duration{forever, time.Millisecond} {
			lost := scenario.machines[index]
			lost.powerOff(downtime)
			scenario.damaged[lost.id] = true
			lost.replaceDisk()
		}
		scenario.runFor(2 * time.Minute)
		for _, shard := range scenario.listShards() {
			voters, _ := listVoterSets(shard.descriptor)
			require.Len(t, voters, founderCount)
			require.NotNil(t, shard.descriptor.FindReplica(scenario.machines[1].id))
		}
	})
}
