package receipt

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func (cluster *testCluster) storeReceipt(prefix string, commit hlc.Timestamp) {
	receipt := &shardpb.Receipt{CommitTimestamp: uint64(commit), Spans: []*pb.Span{pb.NewSpan(makePrefixSpan(prefix))}}
	cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: makeReceiptRows(receipt)})
}

func TestSearchReadsFewOfTheRowsUnderAPrefix(t *testing.T) {
	const count = 5000
	for _, keyStep := range []int{1, count - 1, 1237} { // The keys ascend, descend or scatter with time.
		cluster := newTestCluster(t)
		for index := range count {
			cluster.now = cluster.now.Add(20 * time.Millisecond)
			cluster.storeReceipt(fmt.Sprintf("t/%04d/", index*keyStep%count), cluster.now)
		}
		var rowCount atomic.Uint32
		catalog := Catalog{ServeSystem: func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			response, err := cluster.ServeSystem(ctx, request)
			rowCount.Add(response.GetScan().GetRowCount())
			return response, err
		}}
		span := pb.NewSpan(makePrefixSpan("t/"))
		for _, request := range []*pb.ListPurgesRequest{
			{Span: span, Limit: 5}, {Span: span, Limit: 1000, CommittedAfter: uint64(cluster.now.Add(-90 * time.Millisecond))},
		} {
			page, err := catalog.List(t.Context(), request)
			require.NoError(t, err)
			require.Len(t, page.Purges, 5)
			require.Less(t, int(rowCount.Swap(0)), count/20)
		}
	}
}

func TestSearchFindsOldReceiptsWithoutEarlyRows(t *testing.T) {
	cluster := newTestCluster(t)
	commit := cluster.now.Add(time.Hour)
	cluster.storeReceipt("t/1/", commit)
	for _, marker := range []*pb.Mutation{{Delete: true}, {Value: []byte(formatTimestamp(commit))}} {
		marker.Key = []byte(uncheckedThroughKey)
		cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: []*pb.Mutation{marker}})
		request := &pb.ListPurgesRequest{Span: pb.NewSpan(makePrefixSpan("t/")), CommittedAfter: uint64(commit - 1), Limit: 1}
		require.Len(t, cluster.listAll(request), 1)
	}
}

func TestSearchReadsFewReceiptsBeyondItsPage(t *testing.T) {
	const receiptCount, spanCount = 100, 16 // A receipt has 256 KiB, so 8 fill a page.
	cluster := newTestCluster(t)
	for range receiptCount {
		cluster.now = cluster.now.Add(time.Second)
		receipt := &shardpb.Receipt{CommitTimestamp: uint64(cluster.now)}
		for index := range spanCount {
			receipt.Spans = append(receipt.Spans, pb.NewSpan(makePrefixSpan(fmt.Sprintf("t/%08190d", 2*index))))
		}
		cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: makeReceiptRows(receipt)})
	}
	var readBytes atomic.Int64
	catalog := Catalog{ServeSystem: func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		response, err := cluster.ServeSystem(ctx, request)
		if bytes.HasPrefix(request.Scan.GetSpan().GetStart(), []byte(receiptPrefix)) {
			readBytes.Add(int64(len(response.GetScan().GetEncodedRows())))
		}
		return response, err
	}}
	page, err := catalog.List(t.Context(), &pb.ListPurgesRequest{Span: pb.NewSpan(makePrefixSpan("t/")), Limit: maxListLength})
	require.NoError(t, err)
	require.NotEmpty(t, page.NextPageToken)
	require.Greater(t, readBytes.Load(), int64(maxListBytes))
	require.Less(t, readBytes.Load(), int64(3*maxListBytes))
}
