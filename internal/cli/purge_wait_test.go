package cli

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// recoveringDirectory fails the first call for a receipt.
type recoveringDirectory struct {
	pb.UnimplementedPurgesServer
	callCount atomic.Int64
}

func (directory *recoveringDirectory) GetPurge(context.Context, *pb.GetPurgeRequest) (*pb.Purge, error) {
	if directory.callCount.Add(1) == 1 {
		return nil, status.Error(codes.Unavailable, "shard 1 has no leader")
	}
	return &pb.Purge{State: pb.PurgeState_PURGE_STATE_ERASED}, nil
}

func TestPurgeWaitMayStartDuringAnOutage(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterKeyValueServer(server, cutoffEndpoint{})
	pb.RegisterPurgesServer(server, &recoveringDirectory{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	app := &app{endpoints: []string{listener.Addr().String()}, timeout: time.Minute, stderr: io.Discard}
	purge, err := app.waitForErasure(t.Context(), &pb.GetPurgeRequest{Name: "job"})
	app.cleanups[0]()
	require.NoError(t, err)
	require.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, purge.State)
}
