package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// The node answers as it does when another caller's change commits between the check of the policy and this change.
func TestRetentionChangeThatLosesARaceFailsItsPrecondition(t *testing.T) {
	var attemptCount atomic.Uint64
	client := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
		if method == pb.Purges_GetFence_FullMethodName {
			return stream.SendMsg(&pb.Fence{Token: 1 + attemptCount.Load()})
		} else if attemptCount.Add(1) == 1 {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE, "stale")
		}
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "the span has another policy")
	}).dial(t)
	_, err := client.SetRetention(t.Context(), NewPrefixSpan([]byte("t/")), time.Hour, RetentionOptions{IfPolicyID: "policy"})
	require.EqualValues(t, 2, attemptCount.Load())
	assert.ErrorIs(knownbug.ExpectFailure(t, "policy-conflict-reported-unknown"), err, ErrPreconditionFailed)
}
