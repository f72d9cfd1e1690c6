package cli

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/version"
)

// A provisioning job applies its role assignments, its own included, again and again.
func TestRoleChangeInProgressDoesNotUndoTheRevocationOfItsCaller(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	connection, err := grpc.NewClient(cluster.Nodes[4].Address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.loadConfig("app"))),
		grpc.WithUnaryInterceptor(pb.InterceptWithFence))
	require.NoError(t, err)
	defer connection.Close()
	roles := pb.NewRolesClient(connection)
	assignment := &pb.ChangeRoleRequest{Action: pb.ChangeRoleRequest_ACTION_ADD, Role: &pb.Role{Name: "admin", Users: []string{"app"}}}

	var jobs sync.WaitGroup
	defer jobs.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 16 {
		jobs.Go(func() {
			for ctx.Err() == nil {
				_, _ = roles.ChangeRole(ctx, assignment)
			}
		})
	}
	for range 5 {
		cluster.requireExit(exitSuccess, "role", "assign", "admin", "app")
		cluster.requireExit(exitSuccess, "role", "wait")
		cluster.requireExit(exitSuccess, "role", "unassign", "admin", "app")
		_, err := roles.ChangeRole(t.Context(), assignment)
		require.Equal(t, codes.PermissionDenied, status.Code(err), err)
	}
}

func TestAdministrationSucceedsWhileOtherRolesChange(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "assign", "admin", "app")
	connection, err := grpc.NewClient(cluster.Nodes[4].Address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.loadConfig("app"))))
	require.NoError(t, err)
	defer connection.Close()
	for _, prefix := range []string{"a/", "b/", "c/"} {
		exitCodes := make(chan int, 1)
		go func() {
			exitCodes <- cluster.runWithInput("", "role", "grant", "other", "read", "--prefix", prefix).exitCode
		}()
		cluster.requireExit(exitSuccess, "shard", "split", prefix, "--user", "app")
		require.Equal(t, exitSuccess, <-exitCodes)
	}
	progress, err := pb.NewFleetClient(connection).PreSplit(t.Context(), &pb.PreSplitRequest{Keys: [][]byte{[]byte("x"), []byte("y")}})
	require.NoError(t, err)
	require.EqualValues(t, 2, progress.RemainingKeyCount)
	_, err = pb.NewAdminClient(connection).FinalizeVersion(t.Context(), &pb.FinalizeVersionRequest{Version: version.LatestClusterVersion})
	require.NoError(t, err)
}
