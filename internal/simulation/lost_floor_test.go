package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/store/storepb"
	"github.com/wilvane/tidemark/internal/transport"
)

// advanceSecondShard makes a cutoff of all keys take two polls, and exceed every clock and every entry of firstShard.
func (scenario *scenario) advanceSecondShard(firstLeader, secondLeader *machine) {
	scenario.transferLeader(firstShard, firstLeader)
	scenario.transferLeader(firstShard+1, secondLeader)
	scenario.advanceShard(makeKey(9), hlc.FromTime(scenario.world.GetWallTime().Add(time.Minute)))
	scenario.runFor(time.Second)
	scenario.client = scenario.newClient(true, time.Minute)
}

// dropChannel drops the messages of dropped from senders to receivers, until restore is called.
func (scenario *scenario) dropChannel(dropped transport.Channel, senders, receivers []*machine) (restore func()) {
	return scenario.world.AddInterceptor(func(from, to identity.NodeID, channel transport.Channel, _ []byte) (time.Duration, bool) {
		return 0, channel == dropped && slices.Contains(senders, scenario.findMachine(from)) &&
			slices.Contains(receivers, scenario.findMachine(to))
	})
}

func (scenario *scenario) requireCondition(condition func() bool) {
	scenario.t.Helper()
	require.True(scenario.t, scenario.runUntil(condition, 10*time.Second), scenario.failure)
}

func (machine *machine) findReplica(id identity.ShardID) *replica.Replica {
	replicas := machine.node.Store.AppendReplicas(nil)
	return replicas[slices.IndexFunc(replicas, func(local *replica.Replica) bool { return local.GetShardID() == id })]
}

func (scenario *scenario) requireNextPutAbove(cutoff uint64) {
	scenario.client = scenario.newClient(true, 20*time.Second)
	scenario.putKey(1, 1)
	require.Greater(scenario.t, scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit, cutoff)
}

// A voter reports the floor, returns on an old disk, and rejoins before any other voter has the floor.
func TestCutoffPollsAVoterAgainAfterItsRejoin(t *testing.T) {
	runScenario(t, addShardAndMachine, func(scenario *scenario) {
		machines := scenario.machines
		lateVoters, restored, gateway := machines[:2], machines[2], machines[5]
		scenario.advanceSecondShard(lateVoters[0], lateVoters[0])
		oldDisk := restored.copyDisk()
		defer scenario.dropChannel(transport.ChannelRPC, []*machine{gateway}, machines[3:5])()
		reportCounts := map[identity.NodeID]int{}
		for _, voter := range machines[:3] {
			countReport := func(*replica.Replica, *storepb.VoterReport) { reportCounts[voter.id]++ }
			voter.node.Store.Subscribe(store.Observer{OnVoterReport: countReport})
		}
		scenario.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, _ []byte) bool {
			isSecondPoll := channel == transport.ChannelRPC && from == gateway.id && reportCounts[to] > 0
			return (!isSecondPoll || to == restored.id) && (channel != transport.ChannelReplica || from != restored.id)
		})
		var response *pb.Response
		request := &pb.GetTimestampRequest{Spans: listAllSpans(), CutoffTimeoutNanoseconds: uint64(10 * time.Second)}
		scenario.client.sendAttempt(gateway, &pb.Request{GetTimestamp: request}, func(result *pb.Response) { response = result })
		scenario.runFor(50 * time.Millisecond)
		require.Equal(scenario.t, 2*scenario.shardCount, reportCounts[restored.id])

		restored.kill(time.Millisecond)
		restored.disk, restored.isRolledBack, scenario.damaged[restored.id] = oldDisk, true, true
		scenario.world.SetFilter(nil)
		resumePolls := scenario.dropChannel(transport.ChannelRPC, []*machine{gateway}, lateVoters)
		scenario.requireProgress(scenario.findProblem)
		defer scenario.dropChannel(transport.ChannelReplica, lateVoters, machines[2:])()
		resumePolls()
		scenario.requireCondition(func() bool { return response != nil })
		require.Nil(scenario.t, response.Error)
		for _, voter := range lateVoters {
			voter.kill(forever)
		}
		scenario.requireNextPutAbove(response.GetTimestamp.Timestamp)
	})
}

// The floor is durable on two lagging voters and the one that a move removes. The leader then ends the
// move, and crashes before its next log sync. Without the floor, it would form a quorum with the other two.
func TestEndOfAMoveIsNotDurableBeforeTheFloor(t *testing.T) {
	runScenario(t, addShardAndMachine, func(scenario *scenario) {
		machines := scenario.machines
		polled, others := machines[:3], machines[3:]
		outgoing, gateway, leader := polled[0], polled[1], others[0]
		scenario.transferLeader(identity.DirectoryShardID, leader)
		scenario.advanceSecondShard(leader, gateway)
		leading := leader.findReplica(firstShard)
		jointGeneration := leading.GetState().Descriptor.Generation + 2
		getGeneration := func() uint64 { return leading.GetState().Descriptor.Generation }
		defer scenario.dropChannel(transport.ChannelRPC, others, polled)()
		isPolled := false
		scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
			message, _ := replica.DecodeMessage(payload)
			switch {
			case channel != transport.ChannelReplica || message.Shard != firstShard || slices.Contains(others, scenario.findMachine(to)):
				return true
			case to == outgoing.id:
				return getGeneration() < jointGeneration || isPolled && getGeneration() == jointGeneration
			}
			return getGeneration() < jointGeneration-1 || len(message.Raft.Entries) == 0
		})
		require.Same(scenario.t, outgoing, scenario.startMove())
		scenario.requireCondition(func() bool { return getGeneration() == jointGeneration && leading.Inspect().HasUnappliedChange })
		scenario.runFor(50 * time.Millisecond)

		leader.process.SetStalled(env.TaskLog, true)
		restoreReplicas := scenario.dropChannel(transport.ChannelReplica, machines, others[1:])
		defer scenario.dropChannel(transport.ChannelRPC, polled, others)()
		cutoff := scenario.requireCutoff(gateway)
		isPolled = true
		scenario.requireCondition(func() bool { return getGeneration() > jointGeneration })
		leader.process.Post(leading.RequestCheckpoint)
		scenario.runFor(50 * time.Millisecond)
		leader.kill(time.Millisecond)
		restoreReplicas()
		scenario.world.SetFilter(nil)
		scenario.isolateMachines(others...)
		scenario.world.Schedule(10*time.Second, scenario.world.Heal)
		scenario.requireNextPutAbove(cutoff)
	})
}

func TestCutoffWaitsUntilAQuorumHasSyncedItsFloor(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		for _, stalled := range voters[2:] {
			stalled.process.SetStalled(env.TaskLog, true)
			defer stalled.process.SetStalled(env.TaskLog, false)
		}
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, scenario.sendOnce(voters[0], newCutoffRequest()).Error.GetCode())
	})
}

func TestWinnerOfAnElectionLearnsTheFloorFromItsVoters(t *testing.T) {
	runScenario(t, addShardAndMachine, func(scenario *scenario) {
		machines := scenario.machines
		scenario.advanceSecondShard(machines[0], machines[0])
		scenario.isolateMachines(machines[3:5]...)
		cutoff := scenario.requireCutoff(machines[5])
		machines[0].kill(forever)
		machines[1].kill(forever)
		scenario.world.SetFilter(func(from, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
			message, _ := replica.DecodeMessage(payload)
			isVote := message.Raft.Type == raft.PreVoteResponse || message.Raft.Type == raft.VoteResponse
			return channel != transport.ChannelReplica || from != machines[2].id || isVote
		})
		scenario.runFor(50 * time.Millisecond)
		scenario.world.Heal()
		scenario.requireCondition(func() bool { return machines[3].findReplica(firstShard).HasLeader() })
		scenario.world.SetFilter(nil)
		scenario.requireNextPutAbove(cutoff)
	})
}

func TestSilentLeaderDoesNotLowerACutoffBelowAWriteOfAnotherShard(t *testing.T) {
	runScenario(t, addShardAndMachine, func(scenario *scenario) {
		leader := scenario.separateLeaders()
		defer scenario.freezeLeader(leader)()
		scenario.putKey(1, 1)
		commit := scenario.history.highestTimestamp
		require.GreaterOrEqual(scenario.t, scenario.requireCutoff(scenario.machines[5]), commit)
	})
}

// On a shard that is ahead of the clocks, two leaders give their next rejoins the same timestamp.
func TestRejoinsOfDifferentLeadersHaveDifferentChecksums(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.advanceShard(makeKey(1), hlc.FromTime(scenario.world.GetWallTime().Add(time.Minute)))
		scenario.runFor(time.Second)
		restarted := scenario.machines[4]
		logRejoin := func(leader *machine) uint64 {
			scenario.filterFirstShard(func(message *replica.Message, _ []byte) bool { return len(message.Raft.Entries) == 0 })
			defer scenario.world.SetFilter(nil)
			leading := leader.findReplica(firstShard)
			lastIndex := leading.Inspect().LastIndex
			restarted.powerOff(time.Millisecond)
			scenario.requireCondition(func() bool { return leading.Inspect().LastIndex > lastIndex })
			status, _ := leading.GetVoterStatus()
			leader.kill(forever)
			restarted.kill(forever)
			return status.RejoinChecksum
		}
		scenario.transferLeader(firstShard, scenario.machines[0])
		discardedChecksum := logRejoin(scenario.machines[0])
		scenario.runFor(time.Second)
		require.NotEqual(scenario.t, discardedChecksum, logRejoin(scenario.listVoters()[0]))
	})
}
