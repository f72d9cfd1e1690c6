package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestCallIsRefusedIfNoNodeHasItsService(t *testing.T) {
	client := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
		if method == pb.Purges_GetFence_FullMethodName {
			return stream.SendMsg(&pb.Fence{Token: 1})
		}
		return status.Errorf(codes.Unimplemented, "unknown service %s", method)
	}).dial(t)
	_, err := client.CreateBackup(t.Context(), "file://"+t.TempDir())
	require.ErrorIs(t, err, ErrPreconditionFailed)
	var watchError error
	for _, watchError = range client.Watch(t.Context(), NewPrefixSpan([]byte("a")), WatchOptions{}) {
		break
	}
	require.ErrorIs(t, watchError, ErrPreconditionFailed)
}
