package simulation

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
)

// runMultiScan reads the keys of get as spans, and records each page as a read.
func (client *client) runMultiScan(get *pb.MultiGetRequest, isUnordered bool) {
	cluster, history, startTime := client.cluster, &client.cluster.history, client.cluster.getTime()
	request := &pb.MultiScanRequest{ReadTimestamp: get.ReadTimestamp, Limit: 1000, Reverse: len(get.Keys)%2 == 0, Unordered: isUnordered}
	var spans []checker.Span
	for pair := range slices.Chunk(get.Keys, 2) {
		pair = slices.SortedFunc(slices.Values(pair), slices.Compare)
		span := &pb.Span{Start: pair[0], End: append(slices.Clone(pair[len(pair)-1]), 0)}
		request.Spans, spans = append(request.Spans, span), append(spans, convertSpan(span))
	}
	history.activeCount++
	client.startCall(&pb.Request{MultiScan: request}, startTime+client.timeout, func(response *pb.Response) {
		history.activeCount--
		if cluster.countOutcome("multi-scan", response.Error); response.Error != nil {
			return
		}
		var decoded pb.MultiScanResponse
		if err := decoded.UnmarshalVT(response.Scan.EncodedRows); err != nil || len(decoded.Pages) != len(spans) {
			cluster.reportFailure("multi-scan of %d spans: %d pages, error %v", len(spans), len(decoded.Pages), err)
			return
		}
		isComplete := !slices.ContainsFunc(decoded.Pages, func(page *pb.ScanResponse) bool { return page.RemainingSpan != nil })
		for index, page := range decoded.Pages {
			record := checker.Read{
				StartTime: startTime, EndTime: cluster.getTime(), Span: spans[index], IsReverse: request.Reverse, IsLatest: request.ReadTimestamp == 0,
			}
			if !request.Unordered || !record.IsLatest {
				record.Timestamp = response.Scan.ReadTimestamp
			}
			if record.IsStrict = record.IsLatest && (request.Unordered || index == 0 && isComplete); record.IsStrict && !request.Unordered {
				record.OtherSpans = spans[1:]
			}
			encodedRows, _ := (&pb.ScanResponse{Rows: page.Rows}).MarshalVT()
			if err := addPage(&record, &pb.Response{Scan: &pb.ScanPage{EncodedRows: encodedRows, ReadTimestamp: page.ReadTimestamp}}); err != nil {
				cluster.reportFailure("multi-scan of %v: %v", request.Spans, err)
			}
			if page.RemainingSpan == nil {
				history.reads = append(history.reads, record)
			}
		}
	})
}
