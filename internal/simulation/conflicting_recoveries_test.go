package simulation

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
)

// Two recoveries know nothing of each other. In half of the seeds the earlier one has the higher epoch. Both histories
// split, and a child of the earlier one has a replica on a node without its parent. The earlier one's nodes return under load and faults.
func TestNodesOfAnEarlierRecoveryReturn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runScript(t, seed, configureReturnAfterRecovery(seed), func(scenario *scenario) {
				scenario.recoverTwice(time.Duration(seed/2%2)*time.Minute, scenario.returnUnderLoad)
			})
		})
	}
}

// The candidate of the election that raises the surviving history's epoch is killed within 10 ms, and restarts at once.
func TestCandidateRestartsWhileItRaisesTheEpoch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runScript(t, seed, configureReturnAfterRecovery(seed), func(scenario *scenario) {
				scenario.recoverTwice(time.Duration(seed/2%2)*time.Minute, scenario.returnAndKillCandidate)
			})
		})
	}
}

func (scenario *scenario) returnAndKillCandidate(absent []*machine) {
	for _, stopped := range absent {
		stopped.scheduleStart(time.Millisecond)
	}
	var candidate *machine
	for deadline := scenario.getTime() + 10*time.Second; candidate == nil; scenario.runFor(100 * time.Microsecond) {
		require.Less(scenario.t, scenario.getTime(), deadline, "no election has raised the epoch")
		for _, member := range scenario.machines[:founderCount] {
			if !slices.Contains(absent, member) {
				if status := member.findReplica(firstShard).GetStatus(); identity.GetEpoch(status.Term) > status.Descriptor.GetEpoch() {
					candidate = member
				}
			}
		}
	}
	scenario.runFor(drawDuration(scenario.random, time.Microsecond, 10*time.Millisecond))
	candidate.kill(time.Millisecond)
	scenario.runFor(10 * time.Second)
	for _, member := range scenario.machines {
		require.NoError(scenario.t, member.node.Directory.CheckReadiness(), "node %d", member.id)
	}
}

func (scenario *scenario) splitAt(keyIndex int) {
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(makeKey(keyIndex), done) })
	}))
	scenario.runFor(time.Second)
}

// rebootAndRecover reboots present with clockOffset, and recovers every shard among them.
func (scenario *scenario) rebootAndRecover(present []*machine, clockOffset time.Duration) {
	for _, member := range present {
		member.scheduleStart(time.Millisecond)
		member.setClockOffset(clockOffset)
	}
	clear(scenario.observed.descriptors)
	scenario.runFor(2 * time.Second)
	scenario.recoverAmong(present)
	require.True(scenario.t, scenario.waitUntil(func() bool {
		return !slices.ContainsFunc(present, func(member *machine) bool { return !isRecovered(member) })
	}, 10*time.Second), "the recovery has not ended")
	scenario.runFor(5 * time.Second)
}

func (scenario *scenario) recoverTwice(firstClockOffset time.Duration, returnMachines func([]*machine)) {
	random, history := scenario.random, &scenario.history
	for keyIndex := range scenario.keyCount {
		scenario.putKey(keyIndex, 1)
	}
	scenario.runFor(time.Second)
	founders, spare := slices.Clone(scenario.machines[:founderCount]), scenario.machines[founderCount]
	random.Shuffle(len(founders), func(left, right int) { founders[left], founders[right] = founders[right], founders[left] })
	earlier, restored := []*machine{founders[0], founders[1], founders[2], spare}, founders[2]
	for _, member := range scenario.machines {
		member.powerOff(forever)
	}
	backup := restored.copyDisk()
	scenario.rebootAndRecover(earlier, firstClockOffset)

	writeCount, acknowledgedCount := len(history.writes), len(history.acknowledged)
	keyIndex := 1 + random.IntN(scenario.keyCount-1)
	scenario.splitAt(keyIndex)
	childID := spare.node.Routes.Find(makeKey(keyIndex)).Shard.Id
	scenario.moveReplica(childID, founders[0].id, spare.id)
	scenario.runFor(3 * time.Second)
	if firstClockOffset == 0 { // The checker has one clock.
		scenario.putKey(keyIndex, 1)
	}
	for _, write := range history.writes[writeCount:] {
		write.Outcome, write.Commit = checker.OutcomeUnknown, 0
	}
	history.acknowledged = history.acknowledged[:acknowledgedCount]
	require.NotEmpty(scenario.t, spare.node.Store.ListReplicas())
	for _, member := range earlier {
		member.powerOff(forever)
		member.setClockOffset(0)
	}

	restored.disk, restored.isRolledBack = backup, true
	scenario.rebootAndRecover(founders[2:], 0)
	for range random.IntN(3) {
		scenario.splitAt(1 + random.IntN(scenario.keyCount-1))
	}
	scenario.runFor(firstClockOffset)
	returnMachines([]*machine{founders[0], founders[1], spare})
	scenario.endFaults()
	scenario.requireProgress(scenario.findProblem)
	scenario.runFor(5 * time.Second)
	latest := founders[3].node.Routes
	for _, member := range scenario.machines {
		for _, info := range member.node.Store.ListReplicas() {
			require.NotEqual(scenario.t, childID, info.Descriptor.Id, "the ID of the earlier history's child, on node %d", member.id)
			if info.Descriptor.GetShardID() >= firstShard {
				require.Equal(scenario.t, latest.Find(info.Descriptor.Start).Shard.Id, info.Descriptor.Id, "replica on node %d", member.id)
			}
		}
	}
}
