package client

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// CountResult is the exact number of rows in a span at ReadTimestamp.
type CountResult struct {
	RowCount      uint64
	ReadTimestamp Timestamp
}

// CountRows counts the rows of span at one timestamp. The replicas read every row and send none.
// The client's timeout applies to each page.
func (client *Client) CountRows(ctx context.Context, span Span, options ReadOptions) (CountResult, error) {
	ctx = client.BindContext(ctx)
	result := CountResult{ReadTimestamp: options.Timestamp}
	for remaining := span.toProto(); remaining != nil; {
		scan := &pb.ScanRequest{
			Span: remaining, ReadTimestamp: uint64(result.ReadTimestamp), ReplicaNodeId: options.ReplicaNodeID, CountOnly: true,
		}
		response, err := client.fetchResponse(ctx, &pb.Request{Scan: scan}, remaining.GetKeySpan())
		if err != nil {
			return CountResult{}, err
		}
		result.RowCount += uint64(response.Scan.RowCount)
		result.ReadTimestamp, remaining = Timestamp(response.Scan.ReadTimestamp), response.Scan.RemainingSpan
	}
	return result, nil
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
