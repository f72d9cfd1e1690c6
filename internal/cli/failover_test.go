package cli

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// endpointHandler decides the outcome of a call to a fake node. Nil gives an empty response.
type endpointHandler func(ctx context.Context, isProbe bool) error

func connectToFakeNodes(t *testing.T, handlers ...endpointHandler) pb.PurgesClient {
	app := new(app)
	for _, handle := range handlers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(stream)
			if err := handle(stream.Context(), method == pb.KeyValue_GetRoutes_FullMethodName || method == pb.Purges_GetFence_FullMethodName); err != nil {
				return err
			}
			return stream.SendMsg(&pb.GetRoutesResponse{ApiVersion: pb.APIVersion})
		}))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		app.endpoints = append(app.endpoints, listener.Addr().String())
	}
	purges, err := app.connectPurges()
	require.NoError(t, err)
	for _, cleanup := range app.cleanups {
		t.Cleanup(cleanup)
	}
	return purges
}

func TestAdministrationCallsFailOver(t *testing.T) {
	t.Parallel()
	answerCall := func(context.Context, bool) error { return nil }
	refuseCall := func(context.Context, bool) error { return status.Error(codes.Unavailable, "the node is starting") }
	ignoreCall := func(ctx context.Context, _ bool) error { <-ctx.Done(); return ctx.Err() }
	failFromFirstCall := func(fail endpointHandler) endpointHandler {
		var hasFailed atomic.Bool
		return func(ctx context.Context, isProbe bool) error {
			if isProbe && !hasFailed.Load() {
				return nil
			}
			hasFailed.Store(true)
			return fail(ctx, isProbe)
		}
	}
	for name, first := range map[string]endpointHandler{"starting": refuseCall, "paused": ignoreCall} {
		_, err := connectToFakeNodes(t, first, answerCall).ChangeSettings(t.Context(), &pb.ChangePurgeSettingsRequest{})
		require.NoError(t, err, "%s before the call", name)
		_, err = connectToFakeNodes(t, failFromFirstCall(first), answerCall).ListPurges(t.Context(), &pb.ListPurgesRequest{})
		require.NoError(t, err, "%s during the call", name)
	}

	_, err := connectToFakeNodes(t, failFromFirstCall(refuseCall), answerCall).ChangeSettings(t.Context(), &pb.ChangePurgeSettingsRequest{})
	require.Equal(t, exitOutcomeUnknown, getExitCode(err), "a change is sent once")
	_, err = connectToFakeNodes(t, refuseCall, refuseCall).ListPurges(t.Context(), &pb.ListPurgesRequest{})
	require.ErrorContains(t, err, "the node is starting")
}
