package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// runRemoteCommitScenario is runCommitScenario with separate clocks, and a home leader that has no replica of the participant.
func runRemoteCommitScenario(t *testing.T, script func(commitScenario)) {
	configure := func(parameters *parameters) { parameters.machineCount, parameters.shardCount = founderCount+1, 2 }
	t.Parallel()
	for seed := range uint64(5) {
		scenario := startScenario(t, seed, configure)
		started := commitScenario{scenario, scenario.machines[1], scenario.machines[2]}
		scenario.replaceVoter(participantKeyIndex, started.home, scenario.machines[founderCount])
		scenario.runFor(time.Second)
		scenario.transferLeader(firstShard, started.home)
		scenario.transferLeader(participantShard, started.participant)
		require.Nil(scenario.t, scenario.serveWrite(started.home, newCrossShardPut("first").Write).Error)
		started.separateClocks()
		script(started)
		require.NoError(t, scenario.finish().Err)
	}
}

func TestPollOfARemoteShardOrdersTheCallsAfterAnAnswer(t *testing.T) {
	runRemoteCommitScenario(t, func(scenario commitScenario) {
		scenario.dropOrders()
		commit := scenario.requireAnswer(scenario.startCall(scenario.home, newCrossShardPut("value")), time.Second).Write.CommitTimestamp
		cutoff := &pb.GetTimestampRequest{Spans: []*pb.Span{makeKeySpan(9, 10)}, CutoffTimeoutNanoseconds: uint64(5 * time.Second)}
		require.GreaterOrEqual(scenario.t, scenario.serveOnGateway(scenario.participant, &pb.Request{GetTimestamp: cutoff}).GetTimestamp.GetTimestamp(), commit)
		require.Greater(scenario.t, scenario.servePut(scenario.participant, participantKeyIndex), commit)
	})
}

func TestPollOfARemoteShardNeedsAQuorum(t *testing.T) {
	runRemoteCommitScenario(t, func(scenario commitScenario) {
		removeFault := scenario.dropOrders(scenario.machines[0], scenario.machines[3], scenario.machines[4])
		write := scenario.startCall(scenario.home, newCrossShardPut("value"))
		require.False(scenario.t, scenario.endsWithin(write, 300*time.Millisecond))
		require.True(scenario.t, scenario.home.findReplica(firstShard).GetState().Pending[0].IsDecided())
		removeFault()
		scenario.requireAnswer(write, 20*time.Second)
	})
}
