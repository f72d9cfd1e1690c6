package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestRetentionChangeThatLosesARaceFailsItsPrecondition(t *testing.T) {
	const stale, refused = pb.ErrorCode_ERROR_CODE_STALE_FENCE, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED
	for name, test := range map[string]struct {
		codes    []pb.ErrorCode
		expected error
	}{
		"every attempt is refused":      {[]pb.ErrorCode{stale, refused}, ErrPreconditionFailed},
		"an attempt may have committed": {[]pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNAVAILABLE, stale, refused}, ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Uint64
			client := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
				if method == pb.Purges_GetFence_FullMethodName {
					return stream.SendMsg(&pb.Fence{Token: 1 + attemptCount.Load()})
				}
				return pb.NewError(test.codes[attemptCount.Add(1)-1], "injected")
			}).dial(t)
			_, err := client.SetRetention(t.Context(), NewPrefixSpan([]byte("t/")), time.Hour, RetentionOptions{IfPolicyID: "policy"})
			require.EqualValues(t, len(test.codes), attemptCount.Load())
			require.ErrorIs(t, err, test.expected)
		})
	}
}
