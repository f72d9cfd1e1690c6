package metrics

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// The alert TidemarkOverloaded selects the code "overloaded".
func TestRefusalOfARateLimitDoesNotCountAsOverloaded(t *testing.T) {
	registry, operation := NewRegistry(), GetUnaryOperation(new(pb.GetRequest))
	for _, isRateLimited := range []bool{true, true, false} {
		registry.RecordRequest(operation, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OVERLOADED, IsRateLimited: isRateLimited}, 0)
	}
	counters, err := registry.GatherCounters()
	require.NoError(t, err)
	require.InDelta(t, 1, counters["request_errors_total:overloaded:get"], 0)
	require.InDelta(t, 2, counters["request_errors_total:rate_limited:get"], 0)
}
