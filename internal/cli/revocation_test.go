package cli

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
)

// dialAs returns a client that reconnects within a millisecond.
func (cluster secureCluster) dialAs(user string, node *local.Node) pb.KeyValueClient {
	connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.loadConfig(user))),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: time.Millisecond, MaxDelay: time.Millisecond, Multiplier: 1}, MinConnectTimeout: time.Minute,
		}))
	require.NoError(cluster.t, err)
	cluster.t.Cleanup(func() { _ = connection.Close() })
	return pb.NewKeyValueClient(connection)
}

func TestRevokedUserIsRefusedByRestartingAndPausedNodes(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	node := cluster.Nodes[4]
	user, purge := cluster.dialAs("app", node), &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte("acme/")))}}
	cluster.requireExit(exitSuccess, "role", "grant", "purger", "range-delete", "--prefix", "acme/")
	for _, interrupt := range []func() error{node.Kill, func() error { return node.SendSignal(syscall.SIGSTOP) }} {
		cluster.requireExit(exitSuccess, "role", "assign", "purger", "app")
		cluster.requireExit(exitSuccess, "role", "wait")
		_, err := user.GetRoutes(t.Context(), &pb.GetRoutesRequest{})
		require.NoError(t, err)
		purge.Cutoff = runJSON[purgeRecord](cluster.commandRunner, "put", "acme/1", "hello").CommitTimestamp

		require.NoError(t, interrupt())
		cluster.requireExit(exitSuccess, "role", "unassign", "purger", "app")
		if processID, _ := node.GetProcessID(); processID == 0 {
			require.NoError(t, cluster.StartProcess(node))
		} else {
			require.NoError(t, node.SendSignal(syscall.SIGCONT))
		}
		require.Eventually(t, func() bool {
			_, err = user.Write(t.Context(), purge)
			return status.Code(err) != codes.Unavailable
		}, time.Minute, time.Millisecond)
		require.Equal(t, codes.PermissionDenied, status.Code(err), err)
		cluster.requireExit(exitSuccess, "get", "acme/1")
	}
}

func TestRoutesRevealNoKeysOfOtherTenants(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	for _, key := range []string{"d/secret", "e/own", "f/secret"} {
		cluster.requireExit(exitSuccess, "shard", "split", key)
	}
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,write", "--prefix", "e/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.requireExit(exitSuccess, "role", "wait")
	ownSpan := pb.NewSpan(keyspan.FromPrefix([]byte("e/")))
	for _, node := range cluster.Nodes {
		user := cluster.dialAs("app", node)
		routes, err := user.GetRoutes(t.Context(), &pb.GetRoutesRequest{})
		require.NoError(t, err)
		require.NotEmpty(t, routes.Routes)
		require.NotRegexp(t, "secret|chat", fmt.Sprint(routes))
		routes, err = user.GetRoutes(t.Context(), &pb.GetRoutesRequest{Span: pb.NewSpan(keyspan.FromKey([]byte("d/t")))})
		require.NoError(t, err)
		require.Empty(t, routes.Routes, "the answer tells on which side of a boundary the key lies")

		stream, err := user.Stream(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{
			{Direct: true, Principal: "admin", Scan: &pb.ScanRequest{Span: ownSpan}},
		}}))
		refusal, err := stream.Recv()
		require.NoError(t, err)
		require.NotEmpty(t, refusal.Responses[0].Error.GetRoutes())
		require.NotRegexp(t, "secret|chat", fmt.Sprint(refusal))
	}
	cluster.requireExit(exitSuccess, "put", "e/a", "first", "--user", "app")
	cluster.requireExit(exitSuccess, "put", "e/z", "second", "--user", "app")
	require.Regexp(t, `(?s)first.*second`, cluster.requireExit(exitSuccess, "scan", "--prefix", "e/", "--user", "app").stdout)
}

func TestLargePurgeNeedsItsOwnPermission(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "purger", "read,range-delete", "--prefix", "acme/")
	cluster.requireExit(exitSuccess, "role", "assign", "purger", "app")
	cluster.requireExit(exitSuccess, "role", "wait")
	purge := []string{"delete-range", "--prefix", "acme/", "--yes", "--allow-large", "--user", "app"}
	require.Contains(t, cluster.requireExit(exitPermissionDenied, purge...).stderr, "no allow-large permission")
	cluster.requireExit(exitSuccess, "role", "grant", "purger", "allow-large", "--prefix", "acme/")
	cluster.requireExit(exitSuccess, "role", "wait")
	cluster.requireExit(exitSuccess, purge...)
}
