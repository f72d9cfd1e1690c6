package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestRangeDeleteWithoutACutoffIsRefused(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	service, key := pb.NewKeyValueClient(dialNode(t, cluster.Nodes[0])), []byte("a/1")
	_, err := service.Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key}}})
	require.NoError(t, err)
	stream, err := service.Stream(t.Context())
	require.NoError(t, err)
	spans := []*pb.Span{{Start: []byte("a/"), End: []byte("a0")}}
	for _, options := range []*pb.PurgeOptions{nil, {Name: "job"}, {RequiresClaim: true}} {
		write := &pb.WriteRequest{RangeDeletes: spans, Purge: options}
		_, err := service.Write(t.Context(), write)
		require.Equal(t, codes.InvalidArgument, status.Code(err), "%v", options)
		require.ErrorContains(t, err, "GetTimestamp")
		require.NoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Write: write}}}))
		batch, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, batch.Responses[0].Error.GetCode(), "%v", options)
	}
	claim := &pb.PurgeOptions{Name: "job", RequiresClaim: true, ClaimsOnly: true, RunId: 1}
	_, err = service.Write(t.Context(), &pb.WriteRequest{RangeDeletes: spans, Purge: claim})
	require.ErrorContains(t, err, "no earlier run has claimed")
	read, err := service.Get(t.Context(), &pb.GetRequest{Key: key})
	require.NoError(t, err)
	require.NotNil(t, read.Row)
}
