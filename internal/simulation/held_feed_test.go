package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

func TestFeedThatPrecedesTheHistoryFailsAlikeUnderAnotherUsersHold(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = 2*time.Second, 10*time.Second
	})
	gateway, span := scenario.machines[0], makeKeySpan(8, 10)
	scenario.addToRole(gateway, &pb.Role{Name: "readers", Users: []string{"app", "lawyer"}, ReadSpans: []*pb.Span{span}})
	scenario.addToRole(gateway, &pb.Role{Name: "legal", Users: []string{"lawyer"}, ReadHeldSpans: []*pb.Span{span}})
	_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.Hold, *pb.Error)) {
		service.Holds.CreateHold(&pb.CreateHoldRequest{Name: "case", Span: span}, hold.Owner{Principal: "lawyer"}, done)
	})
	require.Nil(t, failure)
	request := &pb.WatchRequest{Span: span, FromTimestamp: scenario.servePut(gateway, 8)}
	scenario.servePut(gateway, 9)
	scenario.runFor(20 * time.Second)

	for _, gateway := range scenario.machines {
		refusal := scenario.recordFeed(gateway, "app", request).failure
		require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, refusal.GetCode(), "%v", refusal)
		require.NotContains(t, refusal.Message, "held")
		require.Greater(t, refusal.Timestamp, request.FromTimestamp)
		require.Equal(t, codeDenied, scenario.recordFeed(gateway, "without-read", request).failure.GetCode())
		require.Nil(t, scenario.recordFeed(gateway, "lawyer", request).failure)
	}
}
