package cli

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestCallsLeaveAnEndpointThatIsCutOffFromItsPeers(t *testing.T) {
	t.Parallel()
	var endpoints []string
	for _, isIsolated := range []bool{true, true, false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if method, _ := grpc.MethodFromServerStream(stream); isIsolated && method != pb.KeyValue_GetRoutes_FullMethodName {
				<-stream.Context().Done() // It answers only from memory.
			}
			return stream.SendMsg(&pb.GetRoutesResponse{ApiVersion: pb.APIVersion})
		}))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		endpoints = append(endpoints, listener.Addr().String())
	}
	app := &app{endpoints: endpoints}
	purges, err := app.connectPurges()
	require.NoError(t, err)
	for _, cleanup := range app.cleanups {
		t.Cleanup(cleanup)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = purges.ReleaseHold(ctx, &pb.ReleaseHoldRequest{Name: "case"})
	require.NoError(t, err)
}
