package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/transport"
)

// filterFirstShard drops the replica messages of firstShard for which isDelivered does not hold.
func (scenario *scenario) filterFirstShard(isDelivered func(message *replica.Message, payload []byte) bool) {
	scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		message, _ := replica.DecodeMessage(payload)
		return channel != transport.ChannelReplica || message.Shard != firstShard || isDelivered(&message, payload)
	})
}

func TestVoterDoesNotCampaignBeforeItAppliesACommittedMembershipChange(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		voters, hasCampaigned := scenario.listVoters(), false
		stalled := voters[2]
		scenario.isolateMachines(scenario.machines[5])
		stalled.process.SetStalled(env.TaskLog, true)
		scenario.startMove()
		scenario.requireCondition(func() bool {
			state := stalled.findReplica(firstShard).Inspect()
			return state.HasUnappliedChange && state.CommitIndex == state.LastIndex
		})
		scenario.filterFirstShard(func(message *replica.Message, _ []byte) bool {
			hasCampaigned = hasCampaigned || message.Raft.Type == raft.PreVote && message.From.GetNode() == stalled.id
			return false
		})
		voters[0].kill(forever)
		scenario.runFor(5 * time.Second)
		require.False(scenario.t, hasCampaigned)
		stalled.process.SetStalled(env.TaskLog, false)
		require.True(scenario.t, scenario.runUntil(func() bool { return hasCampaigned }, time.Minute))
	})
}

func TestLeaderRefusesADescriptorChangeWhileAnotherIsUnapplied(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		leader := scenario.listVoters()[0]
		scenario.startMove()
		failure := scenario.waitForCall(func(done func(*pb.Error)) {
			leader.process.Post(func() { leader.findReplica(firstShard).Split([][]byte{makeKey(3)}, []identity.ShardID{100}, nil, done) })
		})
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, failure.GetCode())
	})
}

func TestReplicaForgetsADescriptorChangeThatIsOverwritten(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		leader := scenario.listVoters()[0]
		deposed, term := leader.findReplica(firstShard), scenario.getTerm(leader, firstShard)
		scenario.isolateMachines(leader)
		leader.process.Post(func() { deposed.Split([][]byte{makeKey(3)}, []identity.ShardID{100}, nil, func(*pb.Error) {}) })
		scenario.runFor(2 * time.Second)
		require.True(scenario.t, deposed.Inspect().HasUnappliedChange)
		scenario.world.Heal()
		scenario.requireCondition(func() bool { return deposed.Inspect().LastTerm > term })
		require.False(scenario.t, deposed.Inspect().HasUnappliedChange)
	})
}

// The successor applies an entry of the previous term while it leads, but does not know that a later one is committed.
func TestNewLeaderServesNoLatestReadBeforeItsFirstCommit(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		setStalled := func(isStalled bool) {
			for _, follower := range voters[1:] {
				follower.process.SetStalled(env.TaskApply, isStalled)
			}
		}
		setStalled(true)
		scenario.putKey(1, 1)
		scenario.runFor(time.Second)
		scenario.putKey(1, 1)
		voters[0].kill(forever)
		scenario.filterFirstShard(func(message *replica.Message, _ []byte) bool { return message.Raft.Type != raft.Append })
		scenario.requireCondition(func() bool { return scenario.findShard(firstShard).infos[scenario.listVoters()[0].id].IsLeader })
		setStalled(false)
		scenario.runFor(20 * time.Millisecond)
		isAnswered := false
		scenario.client.sendAttempt(scenario.listVoters()[0], &pb.Request{Get: &pb.GetRequest{Key: makeKey(1)}},
			func(response *pb.Response) { isAnswered = response.Error == nil })
		scenario.runFor(100 * time.Millisecond)
		require.False(scenario.t, isAnswered)
		scenario.world.SetFilter(nil)
		scenario.requireCondition(func() bool { return isAnswered })
	})
}

func TestUnverifiedReplicaIgnoresADelayedTransfer(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters, request := scenario.listVoters(), []byte(nil)
		leader, target, term := voters[0], voters[1], scenario.getTerm(voters[0], firstShard)
		scenario.filterFirstShard(func(message *replica.Message, payload []byte) bool {
			if message.Raft.Type == raft.TimeoutNow {
				request = bytes.Clone(payload)
			}
			return request == nil
		})
		leader.process.Post(func() { require.Nil(scenario.t, leader.node.Store.TransferLeader(firstShard, target.id)) })
		scenario.requireCondition(func() bool { return request != nil })
		target.powerOff(time.Millisecond)
		scenario.filterFirstShard(func(message *replica.Message, _ []byte) bool { // The target is admitted, but gets no entries.
			return message.Kind != replica.KindRaft || message.To.GetNode() != target.id
		})
		scenario.runFor(3 * time.Second)
		scenario.filterFirstShard(func(message *replica.Message, _ []byte) bool { return message.Raft.Type == raft.TimeoutNow })
		leader.process.Post(func() { leader.transport.Send(target.id, transport.ChannelReplica, request) })
		scenario.runFor(50 * time.Millisecond)
		require.Equal(scenario.t, term, scenario.getTerm(target, firstShard))
	})
}

// A witness cannot show that no copy of the disk has acknowledged entries on another machine.
func TestIntactReplicaAcknowledgesNothingBeforeItsAdmission(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		restarted := scenario.listVoters()[1]
		restarted.kill(time.Millisecond)
		scenario.filterFirstShard(func(message *replica.Message, _ []byte) bool {
			require.False(scenario.t, message.Raft.Type == raft.AppendResponse && message.From.GetNode() == restarted.id)
			return message.Kind != replica.KindAdmission
		})
		scenario.putKey(1, 1)
		scenario.runFor(time.Second)
		require.True(scenario.t, restarted.findReplica(firstShard).IsIntact())
	})
}
