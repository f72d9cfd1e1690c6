package cli

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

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

func TestQueuedHoldsFollowChangesOfRoles(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "legal", "hold", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "assign", "legal", "app")
	cluster.requireExit(exitSuccess, "role", "wait")
	channel, err := grpc.NewClient(cluster.Nodes[0].Address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.loadConfig("app"))),
		grpc.WithUnaryInterceptor(pb.InterceptWithFence))
	require.NoError(t, err)
	defer channel.Close()
	// The node runs a user's calls one at a time, so most are still queued when changeRoles runs.
	createHolds := func(prefix string, changeRoles func()) (results []codes.Code) {
		const callCount = 30
		errs := make(chan error, callCount)
		for index := range callCount {
			go func() {
				request := &pb.CreateHoldRequest{Name: fmt.Sprint(prefix, index), Span: &pb.Span{Start: []byte("chat/a"), End: []byte("chat/b")}}
				_, err := pb.NewPurgesClient(channel).CreateHold(t.Context(), request)
				errs <- err
			}()
		}
		changeRoles()
		for range callCount {
			results = append(results, status.Code(<-errs))
		}
		return results
	}
	countHolds := func() int {
		return len(runJSON[map[string][]any](cluster.commandRunner, "hold", "list")["holds"])
	}
	waitForHold := func(earlierCount int) {
		for deadline := time.Now().Add(time.Minute); countHolds() == earlierCount; {
			require.True(t, time.Now().Before(deadline), "no hold was created")
		}
	}
	results := createHolds("kept", func() {
		waitForHold(0)
		cluster.requireExit(exitSuccess, "role", "assign", "monitor", "scraper")
	})
	require.NotContains(t, results, codes.PermissionDenied)

	expectedCount := countHolds()
	createHolds("revoked", func() {
		waitForHold(expectedCount)
		cluster.requireExit(exitSuccess, "role", "unassign", "legal", "app")
		expectedCount = countHolds()
	})
	require.Equal(t, expectedCount, countHolds())
}
