package data

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func waitForNoConnections(t *testing.T, server *Server) {
	require.Eventually(t, func() bool { return server.Budgets.Connections.GetUsed() == 0 }, time.Minute, time.Millisecond)
}

func TestFramedConnectionsAboveTheirBudgetAreRefused(t *testing.T) {
	server, connect := startFramedTest(t)
	budget := &server.Budgets.Connections
	budget.Charge(budget.Limit - 1)
	first, err := connect()
	require.NoError(t, err)
	_, err = connect()
	require.ErrorContains(t, err, "raise --memory")
	require.NoError(t, exchangeWrite(first, 1))
	require.NoError(t, first.Close())
	budget.Release(budget.Limit - 1)
	waitForNoConnections(t, server)
}

func TestGRPCConnectionsAboveTheirBudgetAreRefused(t *testing.T) {
	for freeBytes, expected := range []codes.Code{codes.Unavailable, codes.OK} {
		server, connection := startGRPCServer(t, 1<<20, func(_ *pb.Request, respond func(*pb.Response)) {
			respond(&pb.Response{Get: &pb.GetResponse{}})
		})
		budget := &server.Budgets.Connections
		budget.Charge(budget.Limit - int64(freeBytes))
		_, err := pb.NewKeyValueClient(connection).Get(t.Context(), &pb.GetRequest{Key: []byte("key")})
		require.Equal(t, expected, status.Code(err))
		require.NoError(t, connection.Close())
		budget.Release(budget.Limit - int64(freeBytes))
		waitForNoConnections(t, server)
	}
}
