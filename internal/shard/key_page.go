package shard

import (
	"bytes"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
)

// scanWithoutValues reads one page of a scan with keys_only or count_only. The page ends about where
// one with values would, so it takes no longer. A PageCache never holds it.
func scanWithoutValues(view *lsm.View, request *pb.ScanRequest, readTimestamp hlc.Timestamp) (*pb.Response, error) {
	const rowOverheadBytes = 16
	builder, page := acquirePageBuilder(getRowLimit(request), readTimestamp), &pb.ScanPage{ReadTimestamp: uint64(readTimestamp)}
	defer pageBuilders.Put(builder)
	visitedBytes := 0
	unread, err := view.ScanRecentPage(request.Span.GetKeySpan(), hlc.Timestamp(request.WrittenAfter), readTimestamp, request.Reverse,
		func(key, value []byte, timestamp hlc.Timestamp) bool {
			if page.RowCount++; request.KeysOnly {
				builder.addRow(key, []byte{}, timestamp)
			}
			if visitedBytes += len(key) + len(value) + rowOverheadBytes; int(page.RowCount) < builder.limit && visitedBytes < pb.MaxPageBytes {
				return true
			}
			page.RemainingSpan = makeRemainingSpan(request, bytes.Clone(key))
			return false
		})
	if page.EncodedRows = bytes.Clone(builder.encodedRows); unread != nil {
		page.RemainingSpan = pb.NewSpan(*unread)
	}
	return &pb.Response{Scan: page}, err
}
