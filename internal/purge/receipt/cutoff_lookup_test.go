package receipt

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// lookupCost counts what a lookup has read from the directory.
type lookupCost struct{ requestCount, rowCount int }

// findCutoffs runs a lookup whose multi-gets fail above maxKeyCount keys, as they do above their size limit.
func (cluster *testCluster) findCutoffs(query CutoffQuery, maxKeyCount int) (result Cutoffs, cost lookupCost) {
	serveRequest := func(request *pb.Request) *pb.Response {
		response, err := cluster.ServeSystem(cluster.t.Context(), request)
		require.NoError(cluster.t, err)
		return response
	}
	findCutoffs(func(request *pb.Request, respond func(*pb.Response)) {
		response := &pb.Response{Error: pb.NewInvalidError("too many keys")}
		if request.MultiGet == nil {
			response = serveRequest(request)
		} else if len(request.MultiGet.Keys) <= maxKeyCount {
			var page pb.ScanResponse
			for _, key := range request.MultiGet.Keys {
				page.Rows = append(page.Rows, serveRequest(&pb.Request{Get: &pb.GetRequest{Key: key}}).Get.Row)
			}
			page.Rows = slices.DeleteFunc(page.Rows, func(row *pb.Row) bool { return row == nil })
			response = &pb.Response{Scan: &pb.ScanPage{EncodedRows: shardpb.MustMarshal(&page), RowCount: uint32(len(page.Rows))}}
		}
		cost.requestCount++
		cost.rowCount += int(response.Scan.GetRowCount())
		respond(response)
	}, query, nil, func(cutoffs Cutoffs, failure *pb.Error) {
		require.Nil(cluster.t, failure)
		result = cutoffs
	})
	return result, cost
}

func TestCutoffsMatchAScanOfAllReceipts(t *testing.T) {
	cluster, random := newTestCluster(t), rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte {
		key := []byte(strings.Repeat("k", (maxIndexedPrefixBytes-2)*random.IntN(2)))
		for range 1 + random.IntN(6) {
			key = append(key, "\x00/k\xff"[random.IntN(4)])
		}
		return key
	}
	const receiptCount = 1500
	var receipts []*shardpb.Receipt
	for commit := uint64(2); commit < receiptCount; commit++ {
		receipt := &shardpb.Receipt{CommitTimestamp: commit, Cutoff: 1 + random.Uint64N(commit-1)}
		for range 1 + random.IntN(9)/8 {
			span := keyspan.Span{Start: drawKey(), End: drawKey()}
			if span.IsEmpty() || random.IntN(200) > 0 {
				span = keyspan.FromPrefix(append(span.Start, 'k'))
			}
			receipt.Spans = append(receipt.Spans, pb.NewSpan(span))
		}
		if random.IntN(4) == 0 {
			receipt.Keys = [][]byte{drawKey()}
		}
		receipts = append(receipts, receipt)
		cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: makeReceiptRows(receipt)})
	}
	for range 200 {
		query := CutoffQuery{CommittedAfter: hlc.Timestamp(random.IntN(receiptCount / 2))}
		query.CommittedThrough = hlc.Timestamp(random.IntN(receiptCount))
		for range random.IntN(20) {
			query.Keys = append(query.Keys, drawKey())
		}
		slices.SortFunc(query.Keys, bytes.Compare)
		expected := make([]hlc.Timestamp, len(query.Keys))
		for _, receipt := range receipts {
			if random.IntN(30) == 0 {
				query.ExemptIDs = append(query.ExemptIDs, receipt.GetPurgeID())
				continue
			}
			commit := hlc.Timestamp(receipt.CommitTimestamp)
			for index, key := range query.Keys {
				switch {
				case commit <= query.CommittedAfter || commit > query.CommittedThrough:
				case len(receipt.Keys) > 0 && bytes.Equal(receipt.Keys[0], key):
					expected[index] = commit - 1
				case slices.ContainsFunc(receipt.Spans, func(span *pb.Span) bool { return span.GetKeySpan().ContainsKey(key) }):
					expected[index] = max(expected[index], hlc.Timestamp(receipt.Cutoff))
				}
			}
		}
		actual, _ := cluster.findCutoffs(query, 5)
		require.Equal(t, expected, actual.ByKey, "keys %q", query.Keys)
	}
}

func TestCutoffLookupSkipsTheReceiptsOfOtherKeys(t *testing.T) {
	const receiptCount = 20_000
	cluster := newTestCluster(t)
	var rows []*pb.Mutation
	for index := range uint64(receiptCount) {
		span := pb.NewSpan(makePrefixSpan(fmt.Sprintf("t/%03d/%02d/", index/100, index%100)))
		rows = append(rows, makeReceiptRows(&shardpb.Receipt{CommitTimestamp: index + 2, Cutoff: index + 1, Spans: []*pb.Span{span}})...)
	}
	cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: rows})
	cluster.requireWrite(cluster.ServeSystem, expiryBounds{complete: 3, partial: 5}.makeWrite(nil))
	query := CutoffQuery{Keys: [][]byte{[]byte("t/000/07/a"), []byte("t/199/98/b")}, CommittedThrough: hlc.MaxTimestamp}
	cutoffs, cost := cluster.findCutoffs(query, pb.MaxMultiGetKeyCount)
	require.Equal(t, Cutoffs{ByKey: []hlc.Timestamp{8, 19_999}, ExpiredThrough: 5}, cutoffs)
	require.Less(t, cost.requestCount, 12)
	require.Less(t, cost.rowCount, receiptCount/15)
}
