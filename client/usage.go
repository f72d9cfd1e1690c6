package client

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// CountResult is the exact number of rows in a span at ReadTimestamp.
type CountResult struct {
	RowCount      uint64
	ReadTimestamp Timestamp
}

// CountRows counts the rows of span at one timestamp. The replicas read every row and send none.
// It counts about one shard per node at a time. The client's timeout applies to each page.
func (client *Client) CountRows(ctx context.Context, span Span, options ReadOptions) (CountResult, error) {
	group, ctx := errgroup.WithContext(client.BindContext(ctx))
	var rowCount atomic.Uint64
	countPage := func(span *pb.Span, timestamp uint64, limit uint32) (*pb.ScanPage, error) {
		scan := &pb.ScanRequest{Span: span, ReadTimestamp: timestamp, ReplicaNodeId: options.ReplicaNodeID, CountOnly: true, Limit: limit}
		response, err := client.fetchReadResponse(ctx, &pb.Request{Scan: scan}, span.GetKeySpan(), options.UsesSession)
		rowCount.Add(uint64(response.GetScan().GetRowCount()))
		return response.GetScan(), err
	}
	var firstLimit uint32
	findSegment := client.newSegmentFinder(ctx)
	if _, rest := cutFirstShard(findSegment, span.toProto()); rest != nil { // The first page then only fixes the timestamp.
		firstLimit = 1
	}
	first, err := countPage(span.toProto(), uint64(options.Timestamp), firstLimit)
	options.UsesSession = false
	group.SetLimit(max(1, len(client.listNodeConnections())))
	for remaining := first.GetRemainingSpan(); remaining != nil; {
		var part *pb.Span
		part, remaining = cutFirstShard(findSegment, remaining)
		group.Go(func() error {
			for part != nil {
				page, err := countPage(part, first.ReadTimestamp, 0)
				if err != nil {
					return err
				}
				part = page.RemainingSpan
			}
			return nil
		})
	}
	err = cmp.Or(err, group.Wait())
	if err != nil {
		return CountResult{}, err
	}
	return CountResult{RowCount: rowCount.Load(), ReadTimestamp: Timestamp(first.ReadTimestamp)}, nil
}

// cutFirstShard divides span at the end of its first known shard. rest is nil if nothing follows.
func cutFirstShard(findSegment func([]byte) routing.Segment, span *pb.Span) (first, rest *pb.Span) {
	part := findSegment(span.Start).Span.Intersect(span.GetKeySpan())
	if part.ContainsSpan(span.GetKeySpan()) {
		return span, nil
	}
	return pb.NewSpan(part), pb.NewSpan(keyspan.Span{Start: part.End, End: span.GetKeySpan().End})
}

// Usage is an estimate of the current rows of a span.
type Usage struct {
	RowCount uint64
	// ByteCount is the size of their keys and values, before compression and replication.
	ByteCount uint64
}

// GetUsage estimates the rows of span from a sample of each shard.
func (client *Client) GetUsage(ctx context.Context, span Span) (Usage, error) {
	request := &pb.Request{GetUsage: &pb.GetUsageRequest{Span: span.toProto()}}
	response, err := client.fetchResponse(ctx, request, keyspan.Span{Start: span.Start})
	return Usage{RowCount: response.GetGetUsage().GetRowCount(), ByteCount: response.GetGetUsage().GetByteCount()}, err
}
