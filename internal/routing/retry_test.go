package routing

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

func newFailure(name string) *pb.Error {
	return &pb.Error{Code: pb.ErrorCode(pb.ErrorCode_value["ERROR_CODE_"+name])}
}

func TestFinalErrorIsNotAppliedOnlyIfEveryAttemptWas(t *testing.T) {
	for _, test := range []struct {
		attempts []string
		isWrite  bool
		expected string
	}{
		{[]string{"NOT_LEADER", "WRONG_SHARD"}, true, "UNAVAILABLE"},
		{[]string{"NOT_LEADER", "OVERLOADED"}, true, "OVERLOADED"},
		{[]string{"CONFLICT"}, true, "UNAVAILABLE"},
		{[]string{"OUTCOME_UNKNOWN", "NOT_LEADER"}, true, "OUTCOME_UNKNOWN"},
		{[]string{"OUTCOME_UNKNOWN", "DISK_FULL"}, true, "OUTCOME_UNKNOWN"},
		{[]string{"OUTCOME_UNKNOWN", "INVALID_ARGUMENT"}, true, "OUTCOME_UNKNOWN"},
		{[]string{"OUTCOME_UNKNOWN", "REQUEST_EXPIRED"}, true, "OUTCOME_UNKNOWN"},
		{[]string{"OUTCOME_UNKNOWN", "PRECONDITION_FAILED"}, true, "PRECONDITION_FAILED"},
		{[]string{"OUTCOME_UNKNOWN", "BELOW_GC_THRESHOLD"}, true, "BELOW_GC_THRESHOLD"},
		{[]string{"OUTCOME_UNKNOWN", "ABORTED", "NOT_LEADER"}, true, "UNAVAILABLE"},
		{[]string{"OUTCOME_UNKNOWN"}, false, "UNAVAILABLE"},
		{[]string{"OUTCOME_UNKNOWN", "BELOW_GC_THRESHOLD"}, false, "BELOW_GC_THRESHOLD"},
	} {
		var retry Retry
		for _, name := range test.attempts {
			retry.RecordFailure(newFailure(name))
		}
		require.Equal(t, "ERROR_CODE_"+test.expected, retry.GetFinalError(test.isWrite).Code.String(), test.attempts)
	}
}

func TestSelectNodeSkipsTheSilentLeaderOfAnEarlierTerm(t *testing.T) {
	var retry Retry
	isAvailable := func(identity.NodeID) bool { return true }
	require.Equal(t, identity.NodeID(1), retry.SelectNode(newRoute(2, 1, "", "", 1, 5), isAvailable))
	retry.RecordFailure(newFailure("OUTCOME_UNKNOWN"))
	require.Equal(t, identity.NodeID(2), retry.SelectNode(newRoute(2, 1, "", "", 0, 6), isAvailable))
}

func TestSelectNodeAlternatesBetweenAFailingLeaderAndTheVoters(t *testing.T) {
	route := newRoute(2, 1, "", "", 3, 5)
	route.Shard.Replicas[3].Role = pb.ReplicaRole_REPLICA_ROLE_LEARNER
	var retry Retry
	var actual []identity.NodeID
	for range 6 {
		actual = append(actual, retry.SelectNode(route, func(node identity.NodeID) bool { return node != 2 }))
		require.True(t, retry.RecordFailure(newFailure("NOT_LEADER")))
	}
	require.Equal(t, []identity.NodeID{3, 1, 3, 5, 3, 1}, actual)
	require.Zero(t, retry.SelectNode(route, func(identity.NodeID) bool { return false }))
}

func TestOverloadKeepsTheLeaderAndBacksOff(t *testing.T) {
	route, isAvailable := newRoute(2, 1, "", "", 3, 5), func(identity.NodeID) bool { return true }
	var retry Retry
	for range 100 {
		require.EqualValues(t, 3, retry.SelectNode(route, isAvailable))
		require.True(t, retry.RecordFailure(newFailure("OVERLOADED")))
		require.GreaterOrEqual(t, retry.GetBackoff(route, 0), minBackoff)
	}
	require.Equal(t, MaxBackoff/2, retry.GetBackoff(route, 0))
	retry.RecordFailure(newFailure("NOT_LEADER"))
	require.Zero(t, retry.GetBackoff(newRoute(2, 1, "", "", 4, 6), 0))
}

func TestSequencerReportsTheLowestUnansweredSequence(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sequencer Sequencer
		var unanswered []uint64
		for expected := uint64(1); expected <= 50; expected++ {
			sequence, lowest := sequencer.Issue()
			unanswered = append(unanswered, sequence)
			require.Equal(t, expected, sequence)
			require.Equal(t, unanswered[0], lowest)
			for len(unanswered) > 0 && rapid.Bool().Draw(t, "release") {
				index := rapid.IntRange(0, len(unanswered)-1).Draw(t, "index")
				sequencer.Release(unanswered[index])
				unanswered = append(unanswered[:index], unanswered[index+1:]...)
			}
		}
	})
}
