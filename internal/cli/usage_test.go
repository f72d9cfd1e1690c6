package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestMultiGetKeysCountAndUsageCrossShards(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("a/2"), []byte("a/3")}}))
	first := runJSON[writeOutput](runner, "put", "a/1", "old")
	for _, key := range []string{"a/1", "a/2/x", "a/3", "b/1"} {
		runner.requireExit(exitSuccess, "put", key, "value")
	}
	require.Equal(t, usageRecord{3, 26}, runJSON[usageRecord](runner, "usage", "--prefix", "a/"))
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/2/", "--yes", "--cutoff-timeout", "30s")
	require.Equal(t, usageRecord{2, 16}, runJSON[usageRecord](runner, "usage", "--prefix", "a/"))
	require.Equal(t, "about 2 rows, 16 B\n", runner.requireExit(exitSuccess, "usage", "--prefix", "a/").stdout)
	require.EqualValues(t, 2, runJSON[countRecord](runner, "count", "--prefix", "a/").RowCount)

	require.Equal(t, []string{"a/3=value", "a/1=value"}, runner.readRows("get", "a/3", "a/2/x", "a/1"))
	require.Equal(t, []string{"a/1=old"}, runner.readRows("get", "a/4", "a/1", "--at", first.CommitTimestamp))
	require.Contains(t, runner.runWithInput("", "get", "a/3", "a/1", "--replica", "1").stderr, "expected 1 key")

	rows := runJSON[readOutput](runner, "scan", "--prefix", "a/", "--keys-only").Rows
	require.Len(t, rows, 2)
	require.Equal(t, "a/3", rows[1]["key"])
	require.NotContains(t, rows[1], "value")
	require.NotContains(t, runner.requireExit(exitSuccess, "scan", "--prefix", "a/", "--keys-only").stdout, "VALUE")
}

func TestMultiGetCountAndUsageNeedTheReadPermission(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "reader", "read", "--prefix", "acme/")
	cluster.requireExit(exitSuccess, "role", "grant", "reader", "write", "--prefix", "other/")
	cluster.requireExit(exitSuccess, "role", "grant", "reader", "read", "--prefix", "zeta/")
	cluster.requireExit(exitSuccess, "role", "assign", "reader", "app")
	cluster.requireExit(exitSuccess, "role", "wait")
	user := cluster.dialAs("app", cluster.Nodes[4])
	requireCode := func(expected codes.Code, prefix string) {
		span := pb.NewSpan(keyspan.FromPrefix([]byte(prefix)))
		_, err := user.MultiGet(t.Context(), &pb.MultiGetRequest{Keys: [][]byte{[]byte("zeta/1"), []byte(prefix + "1")}})
		require.Equal(t, expected, status.Code(err), err)
		_, err = user.Scan(t.Context(), &pb.ScanRequest{Span: span, CountOnly: true})
		require.Equal(t, expected, status.Code(err), err)
		_, err = user.GetUsage(t.Context(), &pb.GetUsageRequest{Span: span})
		require.Equal(t, expected, status.Code(err), err)
	}
	requireCode(codes.OK, "acme/")
	requireCode(codes.PermissionDenied, "other/")
	cluster.requireExit(exitSuccess, "role", "revoke", "reader", "read", "--prefix", "acme/")
	requireCode(codes.PermissionDenied, "acme/")
}
