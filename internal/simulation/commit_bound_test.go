package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// The home leader's disk stalls after it has stamped the decision, so it must not promise a later commit timestamp to a read.
func TestReadAboveTheLoggedDecisionOfASealedPurgeWaitsForIt(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		scenario.servePut(scenario.participant, participantKeyIndex)
		home := scenario.home.findReplica(firstShard)
		scenario.home.setSyncDuration(5 * time.Millisecond)
		purge, write := new(startedCall), scenario.makeSealedPurge("offboarding", homeKeyIndex, participantKeyIndex)
		scenario.home.process.Post(func() {
			scenario.serveWithSteps(scenario.home.node, write, func(response *pb.Response) { purge.response = response })
		})
		scenario.waitForPart()
		isDeciding := func() bool {
			return len(home.GetState().Pending) > 0 && home.Inspect().LastIndex > home.GetState().AppliedIndex
		}
		require.True(scenario.t, scenario.runUntil(isDeciding, time.Second))
		setLogsStalled(true, scenario.home)
		scenario.runFor(10 * time.Millisecond)
		require.False(scenario.t, home.GetState().Pending[0].IsDecided())

		timestamp := scenario.servePut(scenario.participant, participantKeyIndex-1)
		get := &pb.GetRequest{Key: makeKey(participantKeyIndex), ReadTimestamp: timestamp}
		read := scenario.startCall(scenario.participant, &pb.Request{Get: get})
		scenario.runFor(30 * time.Millisecond)
		setLogsStalled(false, scenario.home)
		require.Less(scenario.t, scenario.requireAnswer(purge, time.Second).Write.CommitTimestamp, timestamp)
		require.Nil(scenario.t, scenario.requireAnswer(read, time.Second).Get.Row)
	})
}
