package receipt

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestRowsOfOneSequentialJobSpreadOverTheKeySpace(t *testing.T) {
	const receiptCount = 3200
	counts := map[string]int{}
	for index := range uint64(receiptCount) {
		for _, row := range makeReceiptRows(&shardpb.Receipt{
			Id: &pb.RequestId{ClientId: 7, Sequence: index, Timestamp: 1}, CommitTimestamp: index + 1,
			Name: fmt.Sprintf("retention/%06d", index), Spans: []*pb.Span{pb.NewSpan(makePrefixSpan("t/"))},
		}) {
			for _, prefix := range []string{receiptPrefix, namePrefix} {
				if bytes.HasPrefix(row.Key, []byte(prefix)) {
					counts[string(row.Key[:len(prefix)+1])]++
				}
			}
		}
	}
	require.Len(t, counts, 2*len(partitionDigits))
	for prefix, count := range counts {
		require.InEpsilon(t, receiptCount/len(partitionDigits), count, 0.3, prefix)
	}
}

func TestLookupsIncludeLegacyRows(t *testing.T) {
	cluster := newTestCluster(t)
	var expectedIDs []string
	query := CutoffQuery{CommittedThrough: hlc.MaxTimestamp}
	var expectedCutoffs []hlc.Timestamp
	for index := range uint64(60) {
		name := fmt.Sprintf("t/%02d", index)
		receipt := &shardpb.Receipt{
			Id: &pb.RequestId{Sequence: index}, Cutoff: uint64(cluster.now - 1), CommitTimestamp: uint64(cluster.now),
			Name: name, Spans: []*pb.Span{pb.NewSpan(makePrefixSpan(name))},
		}
		rows := makeReceiptRows(receipt)
		legacyRows := []*pb.Mutation{
			{Key: makeLegacyPartKey(getPartID(rows[1].Key)), Value: rows[1].Value}, {Key: NameRow.makeLegacyKey(name), Value: rows[2].Value},
		}
		rows = [][]*pb.Mutation{rows, slices.Concat(rows[:1], legacyRows), slices.Concat(rows, legacyRows)}[index%3]
		cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: rows})
		found, err := cluster.FindByName(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, receipt.GetPurgeID(), found.GetId())
		expectedIDs = slices.Insert(expectedIDs, 0, found.Id)
		query.Keys, expectedCutoffs = append(query.Keys, []byte(name)), append(expectedCutoffs, hlc.Timestamp(receipt.Cutoff))
	}
	for _, span := range []*pb.Span{nil, pb.NewSpan(makePrefixSpan("t/"))} {
		var actualIDs []string
		for _, purge := range cluster.listAll(&pb.ListPurgesRequest{Span: span, Limit: 7}) {
			actualIDs = append(actualIDs, purge.Id)
		}
		require.Equal(t, expectedIDs, actualIDs)
	}
	cutoffs, _ := cluster.findCutoffs(query, pb.MaxMultiGetKeyCount)
	require.Equal(t, expectedCutoffs, cutoffs.ByKey)
}
