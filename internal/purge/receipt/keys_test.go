package receipt

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestReceiptWithTheMostKeysIsStoredInParts(t *testing.T) {
	const keyBytes = 16
	cluster := newTestCluster(t)
	write := &pb.WriteRequest{Purge: &pb.PurgeOptions{Name: "job", ListsKeys: true}}
	for index := pb.MaxPurgeKeyBytes / keyBytes; index > 0; index-- {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(nil, "%0*d", keyBytes, 2*index), Delete: true})
	}
	require.Nil(t, write.Validate())
	result := cluster.requireWrite(cluster.serveData, write)
	cluster.publishReceipts()
	purge, err := cluster.FindByName(t.Context(), "job")
	require.NoError(t, err)
	require.Equal(t, []any{result.PurgeId, result.CommitTimestamp - 1}, []any{purge.Id, purge.Cutoff})
	require.Equal(t, write.ListDeletedKeys(), purge.Keys)
	for number, expectedCount := range map[int]int{2: 1, 100_000: 1, 100_001: 0} {
		span := pb.NewSpan(makePrefixSpan(fmt.Sprintf("%0*d", keyBytes, number)))
		require.Len(t, cluster.listAll(&pb.ListPurgesRequest{Span: span, Limit: 10}), expectedCount, number)
	}

	write.Mutations = append(write.Mutations, &pb.Mutation{Key: []byte("a"), Delete: true})
	require.ErrorContains(t, write.Validate(), "1048577 bytes of keys")
	write.Purge = nil
	require.Nil(t, write.Validate(), "a batch without a receipt has no such limit")
}

func TestEntryOfAnEarlierFormatReplaysToAReceiptWithoutKeys(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.requireWrite(cluster.serveData, &pb.WriteRequest{
		RangeDeletes: []*pb.Span{pb.NewSpan(makePrefixSpan("a/"))}, Cutoff: uint64(cluster.now),
		Mutations: []*pb.Mutation{{Key: []byte("b"), Delete: true}},
	})
	require.Empty(t, cluster.data.GetState().Receipts[0].Keys)
}
