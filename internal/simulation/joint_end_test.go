package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// loseQuorumOfOldVoters ends a move, and stops the replaced node and two other old voters. The directory has recorded the
// end, but the three survivors of firstShard have not learned of its commit.
func (scenario *scenario) loseQuorumOfOldVoters(stop func(*machine)) (survivors []*machine) {
	scenario.putKey(1, 1)
	voters, replaced := scenario.listVoters(), scenario.startMove()
	stopped := []*machine{replaced, voters[0], voters[2]}
	survivors = slices.DeleteFunc(slices.Clone(scenario.machines[:founderCount+1]), func(machine *machine) bool { return slices.Contains(stopped, machine) })
	hasLeft := func(machine *machine) bool {
		return machine.node.Store.GetRoute(firstShard).Shard.FindReplica(replaced.id) == nil
	}
	hasCommittedEnd := func() bool {
		state := voters[0].findReplica(firstShard).Inspect()
		isJoint := state.Applied.Descriptor.FindReplica(replaced.id).GetRole() == pb.ReplicaRole_REPLICA_ROLE_OUTGOING
		return hasLeft(voters[0]) || isJoint && state.HasUnappliedChange && state.CommitIndex > state.Applied.AppliedIndex
	}
	scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		if channel != transport.ChannelReplica || !hasCommittedEnd() {
			return true
		}
		message, err := replica.DecodeMessage(payload)
		return err != nil || message.Shard != firstShard
	})
	scenario.stepUntil(func() bool { return hasLeft(voters[0]) }, "the leader ends the move")
	scenario.runFor(10 * time.Second) // The nodes save their copies of the directory.
	require.False(scenario.t, slices.ContainsFunc(survivors, hasLeft))
	for _, machine := range stopped {
		stop(machine)
	}
	scenario.world.SetFilter(nil)
	return survivors
}

func TestThreeNewVotersServeAfterAMoveWhoseEndTheDirectoryRecorded(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		scenario.loseQuorumOfOldVoters(func(machine *machine) { machine.kill(forever) })
		scenario.runFor(10 * time.Second)
		require.NoError(scenario.t, scenario.tryPutUnlessWaiting(1, firstShard, ""))
	})
}

func TestRecoverEndsAMoveWhoseEndTheDirectoryRecorded(t *testing.T) {
	runScenario(t, addThreeMachines, func(scenario *scenario) {
		scenario.moveDirectoryQuorum()
		for _, survivor := range scenario.loseQuorumOfOldVoters(func(machine *machine) { machine.powerOff(forever) }) {
			survivor.powerOff(time.Millisecond)
		}
		scenario.runFor(time.Second)
		scenario.allowRecovery()
		scenario.runFor(10 * time.Second)
		require.NoError(scenario.t, scenario.tryPutUnlessWaiting(1, firstShard, unprovenReason))
	})
}
