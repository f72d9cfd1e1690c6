package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestHeldTombstonesWithOneCommitTimestampKeepTheirOwnIDs(t *testing.T) {
	const commit = 1000
	receipts := []*shardpb.Receipt{
		{Id: &pb.RequestId{Sequence: 1}, CommitTimestamp: commit, Spans: []*pb.Span{{Start: []byte("a"), End: []byte("b")}}},
		{Id: &pb.RequestId{Sequence: 2}, CommitTimestamp: commit, Spans: []*pb.Span{{Start: []byte("x"), End: []byte("y")}}},
	}
	index := purgeIndex{}
	for _, receipt := range receipts {
		index.addReceipt(receipt, keyspan.Span{})
	}
	for _, receipt := range receipts {
		require.Equal(t, shardpb.ConvertRequestID(receipt.Id), index.findID(tombstone.Tombstone{Span: receipt.Spans[0].GetKeySpan(), Commit: commit}))
	}
}
