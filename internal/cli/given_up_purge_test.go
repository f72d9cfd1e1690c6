package cli

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// givenUpDirectory reports every purge as given up.
type givenUpDirectory struct{ pb.UnimplementedPurgesServer }

func (givenUpDirectory) GetPurge(context.Context, *pb.GetPurgeRequest) (*pb.Purge, error) {
	return &pb.Purge{State: pb.PurgeState_PURGE_STATE_GIVEN_UP}, nil
}

func TestPurgeWaitFailsForAGivenUpPurge(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterKeyValueServer(server, cutoffEndpoint{})
	pb.RegisterPurgesServer(server, givenUpDirectory{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	app := &app{endpoints: []string{listener.Addr().String()}, timeout: time.Minute, stderr: io.Discard}
	_, err = app.waitForErasure(ctx, &pb.GetPurgeRequest{Name: "job"})
	app.cleanups[0]()
	require.Equal(t, exitCheckFailed, getExitCode(err))
}
