package verification

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
)

func TestCancelledVerificationRequestsNoFurtherPage(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var startKeys []string
	requestPage := func(request *pb.ShardVerification, done func(*pb.ReplicaDigest, error)) {
		if startKeys = append(startKeys, string(request.Span.Start)); len(startKeys) == 3 {
			cancel()
		}
		require.LessOrEqual(t, len(startKeys), 3)
		done(encodeDigest(shard.Digest{RowCount: 1}, append([]byte("a"), request.Span.Start...)), nil)
	}
	var result error
	request := &pb.ShardVerification{Span: pb.NewSpan(keyspan.Span{})}
	sumDigestPages(ctx, request, shard.Digest{}, requestPage, func(_ *pb.ReplicaDigest, err error) { result = err })
	require.ErrorIs(t, result, context.Canceled)
	require.Equal(t, []string{"", "a", "aa"}, startKeys)
}
