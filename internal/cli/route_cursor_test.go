package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestRouteCursorFollowsRoles(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	for _, key := range []string{"e/", "e/own", "f/secret"} {
		cluster.requireExit(exitSuccess, "shard", "split", key)
	}
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read", "--prefix", "d/")
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read", "--prefix", "g/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.requireExit(exitSuccess, "role", "wait")
	user := cluster.dialAs("app", cluster.Nodes[0])
	cursor := []byte("not a cursor")
	fetchChanges := func() *pb.GetRoutesResponse {
		response, err := user.GetRoutes(t.Context(), &pb.GetRoutesRequest{Cursor: cursor})
		require.NoError(t, err)
		require.NotContains(t, fmt.Sprint(response), "secret")
		cursor = response.Cursor
		return response
	}
	require.NotEmpty(t, fetchChanges().Routes)

	cluster.requireExit(exitSuccess, "shard", "split", "g/own")
	require.Eventually(t, func() bool { return strings.Contains(fmt.Sprint(fetchChanges()), "g/own") }, time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		response := fetchChanges()
		return len(response.Routes)+len(response.Nodes) == 0
	}, time.Minute, 10*time.Millisecond)

	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read", "--prefix", "e/")
	cluster.requireExit(exitSuccess, "role", "wait")
	require.Contains(t, fmt.Sprint(fetchChanges()), "e/own", "the grant reveals a route that has not changed")
}
