package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/transport"
)

// runDisjointMergeScenario moves sourceShard to five machines that have no other replica.
func runDisjointMergeScenario(t *testing.T, script func(scenario *scenario, sourceMachines []*machine)) {
	configure := func(parameters *parameters) { parameters.shardCount, parameters.machineCount = 2, 2*founderCount }
	runScenario(t, configure, func(scenario *scenario) {
		scenario.runFor(2 * time.Second)
		script(scenario, scenario.moveSourceToAddedMachines())
	})
}

func (scenario *scenario) moveSourceToAddedMachines() (sourceMachines []*machine) {
	sourceMachines = scenario.machines[founderCount:]
	for index, added := range sourceMachines {
		scenario.replaceVoter(9, scenario.machines[index], added)
		scenario.runFor(time.Second)
	}
	scenario.transferLeader(sourceShard, sourceMachines[0])
	scenario.putEveryKey()
	scenario.runFor(5 * time.Second)
	return sourceMachines
}

// Two voters miss the freeze, two lose it with their disks, and the fifth has removed its replica. None reaches the directory.
func TestFourUnfrozenReplicasDoNotReviveAMergedSource(t *testing.T) {
	for _, rebootsFifth := range []bool{false, true} {
		t.Run(fmt.Sprint(rebootsFifth), func(t *testing.T) {
			runDisjointMergeScenario(t, func(scenario *scenario, voters []*machine) {
				first, second := voters[1].copyDisk(), voters[2].copyDisk()
				scenario.offerMerge()
				scenario.runUntilMergePhase(firstShard, shard.MergeCopying)
				scenario.isolateMachines(voters[3:]...)
				scenario.requireCondition(func() bool { return voters[0].node.Store.FindReplica(sourceShard) == nil })
				scenario.rebootOnBackup(voters[1], first)
				scenario.rebootOnBackup(voters[2], second)
				if rebootsFifth {
					scenario.runFor(time.Duration(scenario.random.Int64N(int64(100 * time.Millisecond))))
					voters[0].powerOff(time.Second)
				}
				scenario.isolateMachines(voters...)
				scenario.runFor(15 * time.Second)
				for _, gateway := range voters {
					require.NotNil(scenario.t, scenario.serveOnGateway(gateway, newLatestGet(9)).Error)
				}
			})
		})
	}
}

func TestRecoveryInEachPhaseOfAMergeOfDisjointShards(t *testing.T) {
	for name, reachPhase := range mergePhases {
		t.Run(name, func(t *testing.T) {
			runDisjointMergeScenario(t, func(scenario *scenario, sourceMachines []*machine) {
				scenario.client.routes.Update(sourceMachines[0].node.Routes.Find(makeKey(9)))
				scenario.purgeKeys(8, 9)
				scenario.offerMerge()
				reachPhase(scenario)
				scenario.runFor(time.Duration(scenario.random.Int64N(int64(5 * time.Millisecond))))
				for _, voters := range [][]*machine{scenario.machines, sourceMachines} {
					for position, index := range scenario.random.Perm(founderCount) {
						voters[index].powerOff([]time.Duration{time.Millisecond, forever}[position/3])
					}
				}
				scenario.runFor(time.Second)
				scenario.recoverAmong(scenario.listRunning())
				scenario.runFor(10 * time.Second)
				require.NoError(scenario.t, scenario.findUnfinishedMerge())
				require.True(scenario.t, scenario.hasRow(scenario.listRunning()[0], 9))
				require.False(scenario.t, scenario.hasRow(scenario.listRunning()[0], 8))
				scenario.endFaults()
				scenario.allowRecovery()
			})
		})
	}
}

// The full disks cancel the merge, and have no space to flush the target's last put.
func TestShardsServeAfterDisksFillDuringAMerge(t *testing.T) {
	for _, phase := range []string{"copying", "frozen"} {
		t.Run(phase, func(t *testing.T) {
			runMergeScenario(t, func(scenario *scenario) {
				scenario.separateLeaders()
				scenario.offerMerge()
				scenario.runUntilMergePhase(firstShard, shard.MergeCopying)
				scenario.client.runWrite(scenario.makePut(1), cutoffFromClient, func(*pb.Error) {})
				mergePhases[phase](scenario)
				restore := scenario.dropChannel(transport.ChannelRPC, scenario.machines[1:], scenario.machines[:1])
				scenario.runFor(100 * time.Millisecond)
				for _, full := range scenario.machines {
					scenario.setFreeDiskPercent(full, 2)
				}
				scenario.runFor(3 * time.Second)
				restore()
				scenario.runFor(10 * time.Second)
				require.Nil(scenario.t, scenario.tryScan())
				for _, full := range scenario.machines {
					full.disk.SetCapacity(memfs.DefaultCapacityBytes)
					require.NoError(scenario.t, full.disk.Remove(dataDirectory+"/.filler"))
				}
			})
		})
	}
}
