package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/version"
)

func TestVerifyComparesTheDirectory(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	admin := pb.NewAdminClient(dialNode(t, cluster.Nodes[0]))
	// A node is ready before the directory has its first rows. This call returns only once the directory serves.
	_, err := admin.FinalizeVersion(t.Context(), &pb.FinalizeVersionRequest{Version: version.LatestClusterVersion})
	require.NoError(t, err)
	stream, err := admin.Verify(t.Context(), &pb.VerifyRequest{IncludeDirectory: true})
	require.NoError(t, err)
	for _, expected := range []identity.ShardID{2, identity.DirectoryShardID} {
		verification, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, uint64(expected), verification.ShardId)
		require.Nil(t, verification.Replicas[0].Error)
		require.Equal(t, expected == identity.DirectoryShardID, verification.Replicas[0].RowCount > 0)
	}
}
