package cli

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestCommandsFenceTheirChanges(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var lastToken atomic.Uint64
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		var request pb.CreateHoldRequest
		switch method, _ := grpc.MethodFromServerStream(stream); {
		case method == pb.Purges_GetFence_FullMethodName:
			return stream.SendMsg(&pb.Fence{Token: lastToken.Add(1)})
		case method == pb.Purges_CreateHold_FullMethodName && stream.RecvMsg(&request) == nil && request.Fence.GetToken() == 1:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE, "stale")
		}
		return stream.SendMsg(&pb.Hold{Timestamp: request.Fence.GetToken()})
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	app := new(app)
	app.endpoints = []string{listener.Addr().String()}
	app.clusterID.Store(7)
	purges, err := app.connectPurges()
	require.NoError(t, err)
	for _, cleanup := range app.cleanups {
		t.Cleanup(cleanup)
	}
	request := &pb.CreateHoldRequest{Name: "export"}
	for _, expectedToken := range []uint64{2, 3} { // An export renews its hold with the same request.
		hold, err := purges.CreateHold(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expectedToken, hold.Timestamp)
	}
}
