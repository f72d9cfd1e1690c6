package cli

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestCommandUsesOneCluster(t *testing.T) {
	t.Parallel()
	own, other := localtest.StartCluster(t, local.Options{NodeCount: 1}), localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := commandRunner{t, []string{"--endpoints", own.Nodes[0].Address + "," + other.Nodes[0].Address}}
	for _, command := range []string{"put key value", "status", "verify", "delete-range --prefix a/ --yes"} {
		require.Contains(t, runner.requireExit(exitInvalidInput, strings.Fields(command)...).stderr, "two clusters")
	}

	app := &app{endpoints: own.GetEndpoints(), timeout: time.Minute}
	connection, err := app.connect()
	require.NoError(t, err)
	t.Cleanup(app.cleanups[0])
	_, err = pb.NewAdminClient(connection).GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(own.Kill(), other.Kill()))
	other.Nodes[0].Address = own.Nodes[0].Address
	require.NoError(t, other.StartNodes(t.Context(), other.Nodes...))
	_, err = pb.NewAdminClient(connection).GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{}, grpc.WaitForReady(true))
	require.ErrorContains(t, err, "expected cluster")
	_, err = app.dialClient(t.Context())
	require.ErrorContains(t, err, "expected cluster")
}
