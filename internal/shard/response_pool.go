package shard

import (
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// These hold the parts of recycled responses. Without them, pages are half of a node's allocated bytes.
var (
	// A buffered response may keep the array of its rows. An unbuffered one gets the rows of a PageCache.
	bufferedResponses   = sync.Pool{New: newScanResponse}
	unbufferedResponses = sync.Pool{New: newScanResponse}
	getResponses        = sync.Pool{New: func() any { return &pb.Response{Get: &pb.GetResponse{}} }}
	unusedSpans         = sync.Pool{New: func() any { return &pb.Span{} }}
	unusedRows          = sync.Pool{New: func() any { return &pb.Row{} }}
)

func newScanResponse() any { return &pb.Response{Scan: &pb.ScanPage{}} }

// acquireSpan is pb.NewSpan with a recycled message.
func acquireSpan(span keyspan.Span) *pb.Span {
	message := unusedSpans.Get().(*pb.Span)
	message.Start, message.End, message.UnboundedStart, message.UnboundedEnd = span.Start, span.End, len(span.Start) == 0, span.IsUnbounded()
	return message
}

// RecycleResponse lets later reads reuse the memory of response, if it is a get's or a scan's. The caller must hold
// the only reference to it and to the messages in it. Rows without spare capacity are not reused: they may belong to a PageCache.
func RecycleResponse(response *pb.Response) {
	if get := response.Get; get != nil {
		if get.Row != nil {
			get.Row.Key, get.Row.Value = nil, nil
			unusedRows.Put(get.Row)
		}
		get.Row, *response = nil, pb.Response{Get: get}
		getResponses.Put(response)
		return
	}
	page := response.Scan
	if page == nil {
		return
	}
	if span := page.RemainingSpan; span != nil {
		span.Start, span.End, page.RemainingSpan = nil, nil, nil
		unusedSpans.Put(span)
	}
	*response, page.CompressedRows = pb.Response{Scan: page}, page.CompressedRows[:0]
	switch rows := page.EncodedRows; {
	case len(rows) == cap(rows):
		page.EncodedRows = nil
		unbufferedResponses.Put(response)
	case cap(rows) > maxSmallPageBytes:
		page.EncodedRows = nil
		bufferpool.Shared.Put(new(rows))
		fallthrough
	default:
		bufferedResponses.Put(response)
	}
}
