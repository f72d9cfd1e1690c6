package simulation

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

// runGivenUpOperations acknowledges writes, purges, splits and moves, whose outcome the checker then takes for unknown.
func (scenario *scenario) runGivenUpOperations() {
	history := &scenario.history
	writeCount, acknowledgedCount := len(history.writes), len(history.acknowledged)
	for range 1 + scenario.random.IntN(20) {
		switch keyIndex := scenario.random.IntN(scenario.keyCount); scenario.random.IntN(10) {
		case 0:
			_ = scenario.tryWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.Span{Start: makeKey(keyIndex)})}})
		case 1:
			_ = scenario.waitForCall(func(done func(*pb.Error)) {
				scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(makeKey(keyIndex), done) })
			})
		case 2:
			shard := scenario.machines[0].node.Routes.Find(makeKey(keyIndex)).Shard
			scenario.moveReplica(shard.Id, drawElement(scenario.random, shard.Replicas...).GetNode(), scenario.machines[founderCount].id)
		default:
			scenario.putKey(keyIndex, 1)
		}
	}
	scenario.runFor(drawDuration(scenario.random, time.Millisecond, time.Second))
	for _, write := range history.writes[writeCount:] {
		write.Outcome, write.Commit = checker.OutcomeUnknown, 0
	}
	history.acknowledged = history.acknowledged[:acknowledgedCount]
}

// recoverAmong founds a successor of the running machines, and waits until they run again.
func (scenario *scenario) recoverAmong(members []*machine) {
	operator := scenario.newOperator(members, func(delay time.Duration) bool {
		scenario.runFor(delay)
		return scenario.failure == nil
	})
	survey, err := operator.SurveyCluster()
	require.NoError(scenario.t, err)
	require.NoError(scenario.t, survey.Refusal)
	_, err = operator.FoundSuccessor(survey, scenario.random.Uint64()|1)
	require.NoError(scenario.t, err)
	_, err = operator.SurveyCluster()
	require.NoError(scenario.t, errors.Join(scenario.failure, err))
}

func isRecovered(member *machine) bool {
	for _, info := range member.node.Store.ListReplicas() {
		if !info.IsVerified {
			return false
		}
	}
	return true
}

// The disks of a majority lose what was acknowledged, and the operator recovers without the others. Those return
// with that history while the recovered one is under load and faults.
func TestNodesReturnAfterARecoveryThatGaveUpWrites(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runScript(t, seed, configureReturnAfterRecovery(seed), returnAfterRecovery)
		})
	}
}

func configureReturnAfterRecovery(seed uint64) func(*parameters) {
	return func(parameters *parameters) {
		addSixthMachine(parameters)
		parameters.givesUpEntries, parameters.callInterval = true, 20*time.Millisecond
		parameters.faults = []Fault{FaultKill, FaultIsolation, FaultPause, FaultDelayedMessages}
		parameters.faultInterval, parameters.maxFaultDuration = 300*time.Millisecond, time.Second
		parameters.actions, parameters.actionInterval = []action{actionSplit, actionTransfer, actionTransfer}, 300*time.Millisecond
		parameters.readBurstInterval, parameters.loadDuration, parameters.maxSplitCount = 200*time.Millisecond, 3*time.Second, 2
		parameters.budgets.LogBytes = []int64{8 << 10, 64 << 20}[seed%2]
	}
}

// giveUp runs operations, stops absent, and recovers the earlier disks of present.
func (scenario *scenario) giveUp(operations func(), absent, present []*machine) {
	var backups []*memfs.FS
	for _, restored := range present {
		backups = append(backups, restored.copyDisk())
	}
	operations()
	for _, stopped := range absent {
		stopped.stopRandomly(forever)
	}
	for index, restored := range present {
		restored.powerOff(time.Millisecond)
		restored.disk, restored.isRolledBack = backups[index], true
	}
	clear(scenario.observed.descriptors)
	scenario.runFor(time.Second)
	present = scenario.listRunning()
	scenario.recoverAmong(present)
	require.True(scenario.t, scenario.waitUntil(func() bool {
		return !slices.ContainsFunc(present, func(member *machine) bool { return !isRecovered(member) })
	}, 10*time.Second), "the recovery has not ended")
}

// moveReplica ignores a refusal.
func (scenario *scenario) moveReplica(shardID uint64, from, to identity.NodeID) {
	request := &pb.MoveReplicaRequest{ShardId: shardID, FromNodeId: uint32(from), ToNodeId: uint32(to)}
	_ = scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.MoveReplica(request, done) })
	})
}

func returnAfterRecovery(scenario *scenario) {
	random := scenario.random
	for keyIndex := range scenario.keyCount {
		scenario.putKey(keyIndex, 1)
	}
	scenario.runFor(time.Second)
	founders := slices.Clone(scenario.machines[:founderCount])
	random.Shuffle(len(founders), func(left, right int) { founders[left], founders[right] = founders[right], founders[left] })
	absentCount := 1 + random.IntN(2)
	absent := slices.Concat(founders[:absentCount], scenario.machines[founderCount:])
	scenario.giveUp(scenario.runGivenUpOperations, absent, founders[absentCount:])
	scenario.returnUnderLoad(absent)
}

func (scenario *scenario) returnUnderLoad(absent []*machine) {
	for _, stopped := range absent {
		stopped.scheduleStart(drawDuration(scenario.random, time.Millisecond, 2*time.Second))
	}
	scenario.faultsEnd = scenario.getTime() + scenario.loadDuration
	scenario.startLoad()
	scenario.runFaultPhase()
	scenario.allowRecovery() // It wipes the disks of the predecessor.
}

func TestVoterErasedByAGivenUpMoveIsRebuilt(t *testing.T) {
	t.Parallel()
	runScript(t, 1, func(parameters *parameters) {
		addSixthMachine(parameters)
		parameters.givesUpEntries = true
	}, func(scenario *scenario) {
		absent := scenario.machines[founderCount-1:]
		scenario.giveUp(func() {
			scenario.moveReplica(uint64(firstShard), absent[0].id, absent[1].id)
			scenario.runFor(5 * time.Second)
		}, absent, scenario.machines[:founderCount-1])
		scenario.endFaults()
		scenario.allowRecovery()
		scenario.runFor(30 * time.Second)
		require.NoError(t, scenario.findProblem())
	})
}

func (scenario *scenario) splitAt(keyIndex int) {
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(makeKey(keyIndex), done) })
	}))
	scenario.runFor(time.Second)
}
