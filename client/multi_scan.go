package client

import (
	"context"
	"math"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// MultiScanOptions selects the state and the rows that MultiScan reads.
type MultiScanOptions struct {
	// Timestamp, Reverse and KeysOnly are as in ScanOptions.
	Timestamp         Timestamp
	Reverse, KeysOnly bool
	// Limit is the most rows of each span. It is required, and its product with the number of spans is at most 100,000.
	Limit int
	// Unordered reads each span as a separate latest scan would, at its own timestamp. That takes the time of one read, but
	// the pages can have only a part of a batch. It has no effect with a Timestamp.
	Unordered bool
}

// MultiScan reads the first rows of 1 to 1,000 spans on any shards, at one timestamp, and returns a page for each, in the order of spans.
// A page can end before Limit, at about 1 MiB or behind many deleted rows. The call fails if the rows exceed 16 MiB.
func (client *Client) MultiScan(ctx context.Context, spans []Span, options MultiScanOptions) ([]Page, error) {
	if options.Limit < 0 {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "Limit is %d, expected at least 1", options.Limit)
	}
	scan := &pb.MultiScanRequest{
		ReadTimestamp: uint64(options.Timestamp), Limit: uint32(min(options.Limit, math.MaxInt32)),
		Reverse: options.Reverse, KeysOnly: options.KeysOnly, Unordered: options.Unordered,
	}
	var routed keyspan.Span
	for _, span := range spans {
		scan.Spans, routed.Start = append(scan.Spans, span.toProto()), spans[0].Start
	}
	response, err := client.fetchResponse(ctx, &pb.Request{MultiScan: scan}, routed)
	if err != nil {
		return nil, err
	}
	var decoded pb.MultiScanResponse
	if err := decoded.UnmarshalVTUnsafe(response.Scan.EncodedRows); err != nil || len(decoded.Pages) != len(spans) {
		return nil, newError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the response has %d valid pages, expected %d", len(decoded.Pages), len(spans))
	}
	pages := make([]Page, len(spans))
	for index, page := range decoded.Pages {
		pages[index] = Page{ReadTimestamp: Timestamp(page.ReadTimestamp), Rows: make([]Row, len(page.Rows))}
		if page.RemainingSpan != nil {
			pages[index].HasMore, pages[index].Remaining = true, convertSpan(page.RemainingSpan)
		}
		for rowIndex, row := range page.Rows {
			pages[index].Rows[rowIndex] = convertRow(row)
		}
	}
	return pages, nil
}
