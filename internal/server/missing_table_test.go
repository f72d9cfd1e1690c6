package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestVerifyReportsARemovedTableAndKeepsTheOnlyReplicaRunning(t *testing.T) {
	t.Parallel()
	node := localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	connection, key := dialNode(t, node), []byte("k")
	_, err := pb.NewKeyValueClient(connection).Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: []byte("value")}}})
	require.NoError(t, err)
	_, err = pb.NewFleetClient(connection).SplitShard(t.Context(), &pb.SplitShardRequest{Key: []byte("m")}) // It flushes the row.
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*.table"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}

	stream, err := pb.NewAdminClient(connection).Verify(t.Context(), &pb.VerifyRequest{Span: &pb.Span{Start: key, End: []byte("l")}})
	require.NoError(t, err)
	verification, err := stream.Recv()
	require.NoError(t, err)
	require.Contains(t, verification.Replicas[0].Error.GetMessage(), ".table is missing")
	response, err := pb.NewKeyValueClient(connection).Get(t.Context(), &pb.GetRequest{Key: key})
	require.NoError(t, err)
	require.Contains(t, response.String(), `"value"`)
}
