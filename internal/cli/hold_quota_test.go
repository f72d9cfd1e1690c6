package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
)

func TestTenantCannotSplitShardsWithoutLimit(t *testing.T) {
	t.Parallel()
	options := local.Options{NodeCount: 1}
	for index := range 257 {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "app/%03d", index))
	}
	cluster := startSecureClusterWithOptions(t, options)
	for _, user := range []string{"app", "guest"} {
		cluster.requireExit(exitSuccess, "role", "grant", user, "read,hold", "--prefix", user+"/")
		cluster.requireExit(exitSuccess, "role", "assign", user, user)
	}
	cluster.requireExit(exitSuccess, "role", "wait")
	result := cluster.requireExit(exitPermissionDenied, "hold", "create", "--prefix", "app/000/", "--name", "case-1", "--user", "app")
	require.Contains(t, result.stderr, "would split a shard")
	cluster.requireExit(exitSuccess, "hold", "create", "--start", "app/001", "--end", "app/002", "--name", "case-2", "--user", "app")
	cluster.requireExit(exitSuccess, "export", "--prefix", "app/003/", "--user", "app")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "guest/", "--name", "case-3", "--user", "guest")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "app/000/", "--name", "case-1")
}

// fillHolds creates holds in the prefix of user, with ever shorter bounds, until the shortest is refused.
func (cluster secureCluster) fillHolds(user string, durationSeconds uint32) {
	connection, err := grpc.NewClient(cluster.Nodes[0].Address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.loadConfig(user))),
		grpc.WithUnaryInterceptor(pb.InterceptWithFence))
	require.NoError(cluster.t, err)
	defer connection.Close()
	holdCount := 0
	for paddingBytes := 8000; paddingBytes > 0; {
		span := keyspan.FromPrefix([]byte(user + "/" + strings.Repeat("x", paddingBytes)))
		_, err = pb.NewPurgesClient(connection).CreateHold(cluster.t.Context(), &pb.CreateHoldRequest{
			Name: fmt.Sprint(user, holdCount), Span: pb.NewSpan(span), Timestamp: uint64(time.Now().UnixNano()), DurationSeconds: durationSeconds,
		})
		if err == nil {
			holdCount++
		} else if code := pb.GetErrorCode(err); code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			require.Contains(cluster.t, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT}, code, err)
			paddingBytes /= 2
		}
	}
	require.Positive(cluster.t, holdCount)
}

func TestHoldsOfOneTenantBlockNoOther(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{NodeCount: 1})
	for user, permissions := range map[string]string{"guest": "read", "scraper": "hold", "app": "read,hold"} {
		cluster.requireExit(exitSuccess, "role", "grant", user, permissions, "--prefix", user+"/")
		cluster.requireExit(exitSuccess, "role", "assign", user, user)
	}
	cluster.requireExit(exitSuccess, "role", "wait")
	cluster.fillHolds("guest", 3600)
	cluster.fillHolds("scraper", 0)
	for _, user := range []string{"app", "admin"} {
		cluster.requireExit(exitSuccess, "export", "--prefix", "app/", "--user", user)
		cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "app/", "--name", "case-"+user, "--user", user)
	}
}
