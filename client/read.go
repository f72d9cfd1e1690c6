package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// ReadOptions selects the state that Get reads.
type ReadOptions struct {
	// Timestamp makes the read repeatable. If it is zero, the read sees every write acknowledged earlier.
	Timestamp Timestamp
	// ReplicaNodeID names the node whose replica serves the read. Zero lets the client choose.
	ReplicaNodeID uint32
	// UsesSession makes it a read of the context's Session. It excludes the other fields.
	UsesSession bool
}

// GetResult is the state of one key.
type GetResult struct {
	// Row is zero unless Found is set.
	Row           Row
	Found         bool
	ReadTimestamp Timestamp
}

// ScanOptions selects the state and the rows that a scan reads.
type ScanOptions struct {
	// Timestamp makes the scan repeatable. If it is zero, the scan sees every write acknowledged earlier.
	Timestamp Timestamp
	// ReplicaNodeID names the node whose replicas serve the scan. Zero lets the client choose.
	ReplicaNodeID uint32
	// Limit is the most rows returned. Zero means every row for Scan, and 1,000 for ScanPage.
	Limit int
	// Reverse returns the rows in descending key order.
	Reverse bool
	// KeysOnly returns rows with empty values. No value leaves its replica.
	KeysOnly bool
	// Strict makes a latest scan of several shards return the rows of one instant during the call. It costs another round trip,
	// and fails at the timeout if the span keeps changing. It has no effect with a Timestamp.
	Strict bool
	// UsesSession makes it a read of the context's Session. It excludes Timestamp, ReplicaNodeID and Strict, so a page
	// that continues at an earlier one's timestamp omits it.
	UsesSession bool
	// BorrowsRows makes ScanPageAsync pass rows that are valid only until its callback returns,
	// which saves a copy and the garbage of each page. The blocking forms ignore it.
	BorrowsRows bool
}

// rowSlices holds the *[]Row of borrowed pages.
var rowSlices = sync.Pool{New: func() any { return new([]Row) }}

// Page is one part of a scan. Its rows share one buffer, which stays in memory while any is kept.
type Page struct {
	Rows          []Row
	ReadTimestamp Timestamp
	// Remaining is the unread part of the span if HasMore is set. To continue, scan it at
	// ReadTimestamp. It may turn out to hold no rows.
	Remaining Span
	HasMore   bool
}

// Get reads one key.
func (client *Client) Get(ctx context.Context, key []byte, options ReadOptions) (GetResult, error) {
	return waitForResult(ctx, client, func(done func(GetResult, error)) { client.GetAsync(ctx, key, options, done) })
}

// GetAsync is Get with a callback.
func (client *Client) GetAsync(ctx context.Context, key []byte, options ReadOptions, done func(GetResult, error)) {
	get := pb.GetRequest{Key: key, ReadTimestamp: uint64(options.Timestamp), ReplicaNodeId: options.ReplicaNodeID}
	call, err := client.newReadCall(ctx, &pb.Request{Get: &get}, keyspan.Span{Start: key}, options.UsesSession)
	if err != nil {
		done(GetResult{}, err)
		return
	}
	call.done = func(response *pb.Response, err error) {
		result := GetResult{ReadTimestamp: Timestamp(response.GetGet().GetReadTimestamp())}
		if row := response.GetGet().GetRow(); row != nil {
			result.Found = true
			result.Row = Row{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Timestamp: Timestamp(row.Timestamp)}
		}
		done(result, err)
	}
	call.startRead()
}

// ScanPage reads the first rows of span. A page ends at options.Limit, at about 1 MiB, or at the end of span.
// Behind many deleted rows it takes several requests, and the client's timeout applies to each.
func (client *Client) ScanPage(ctx context.Context, span Span, options ScanOptions) (Page, error) {
	options.BorrowsRows = false
	return waitForResult(ctx, client, func(done func(Page, error)) { client.ScanPageAsync(ctx, span, options, done) })
}

// ScanPageAsync is ScanPage with a callback.
func (client *Client) ScanPageAsync(ctx context.Context, span Span, options ScanOptions, done func(Page, error)) {
	client.continuePage(ctx, span, options, nil, done)
}

// continuePage requests options.Limit rows of span, which follow the encoded earlierRows of the same page.
func (client *Client) continuePage(ctx context.Context, span Span, options ScanOptions, earlierRows []byte, done func(Page, error)) {
	if options.Limit < 0 {
		done(Page{}, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "Limit is %d, expected at least 0", options.Limit))
		return
	}
	scan := pb.ScanRequest{
		Span:          span.toProto(),
		ReadTimestamp: uint64(options.Timestamp),
		ReplicaNodeId: options.ReplicaNodeID,
		Limit:         uint32(min(options.Limit, math.MaxInt32)),
		Reverse:       options.Reverse,
		KeysOnly:      options.KeysOnly,
		Strict:        options.Strict,

		AcceptsCompression: true,
	}
	call, err := client.newReadCall(ctx, &pb.Request{Scan: &scan}, keyspan.Span{Start: span.Start, End: span.End}, options.UsesSession)
	if err != nil {
		done(Page{}, err)
		return
	}
	call.done = func(response *pb.Response, err error) {
		if err != nil {
			done(Page{}, err)
			return
		}
		received := response.Scan
		if len(received.CompressedRows) > 0 {
			buffer, err := decompressRows(received)
			if err != nil {
				done(Page{}, err)
				return
			}
			defer bufferpool.Shared.Put(buffer)
		}
		if len(earlierRows) > 0 {
			received.EncodedRows = append(earlierRows, received.EncodedRows...)
		}
		switch missingCount := cmp.Or(options.Limit, pb.DefaultPageRows) - int(received.RowCount); {
		case received.RemainingSpan != nil && missingCount > 0 && len(received.EncodedRows) < pb.MaxPageBytes:
			next := options
			next.Timestamp, next.Limit, next.UsesSession = Timestamp(received.ReadTimestamp), missingCount, false
			client.continuePage(client.attachBinding(ctx, call.binding), convertSpan(received.RemainingSpan), next,
				bytes.Clone(received.EncodedRows), done)
		case options.BorrowsRows:
			rows := rowSlices.Get().(*[]Row)
			page, err := decodePage(response.Scan, (*rows)[:0])
			done(page, err)
			*rows = page.Rows
			rowSlices.Put(rows)
		default:
			response.Scan.EncodedRows = bytes.Clone(response.Scan.EncodedRows)
			done(decodePage(response.Scan, nil))
		}
	}
	call.startRead()
}

// Scanner reads a span page by page, all at one timestamp. It is not safe for concurrent use.
type Scanner struct {
	ctx     context.Context
	client  *Client
	span    Span
	options ScanOptions
}

// Scan returns a scanner of span, which refers to the span's slices. Nothing is read before All
// is iterated. The client's timeout applies to each page.
func (client *Client) Scan(ctx context.Context, span Span, options ScanOptions) *Scanner {
	return &Scanner{ctx: ctx, client: client, span: span, options: options}
}

// All yields the rows in order, while it reads the next page. An error is yielded last, with a zero
// Row. The rows share buffers as those of a Page do. Another iteration yields the same rows.
func (scanner *Scanner) All() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		scanner.ctx = scanner.client.BindContext(scanner.ctx)
		ctx, cancel := context.WithCancel(scanner.ctx)
		defer cancel()
		options, remainingRowCount := scanner.options, cmp.Or(scanner.options.Limit, math.MaxInt)
		options.BorrowsRows = false
		startPage := func(span Span) func() (Page, error) {
			return startWaitable(ctx, scanner.client, func(done func(Page, error)) { scanner.client.ScanPageAsync(ctx, span, options, done) })
		}
		// span is what is unread, and requested the part of it that the page in flight reads.
		span := scanner.span.toProto().GetKeySpan()
		for requested, waitForPage := span, startPage(scanner.span); waitForPage != nil; {
			page, err := waitForPage()
			if err != nil {
				yield(Row{}, err)
				return
			}
			scanner.options.Timestamp, scanner.options.UsesSession, waitForPage = page.ReadTimestamp, false, nil
			var unread *pb.Span
			if page.HasMore {
				unread = page.Remaining.toProto()
			}
			remaining := routing.GetRemainingSpan(span, requested, unread, options.Reverse)
			if remainingRowCount -= len(page.Rows); remaining != nil && remainingRowCount > 0 {
				// Later pages are as large as the server allows, and lie in one shard, so that
				// their rows do not pass through a second node.
				options.Timestamp, options.Limit, options.UsesSession = page.ReadTimestamp, remainingRowCount, false
				span = remaining.GetKeySpan()
				requested = scanner.client.findEdge(span, options.Reverse)
				waitForPage = startPage(convertSpan(pb.NewSpan(requested)))
			}
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

// GetReadTimestamp returns the scan's timestamp. For a latest scan it is zero until the first
// page has arrived.
func (scanner *Scanner) GetReadTimestamp() Timestamp { return scanner.options.Timestamp }
