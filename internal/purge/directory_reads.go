package purge

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// readPage calls done with one page of the directory's rows, which is empty only if no span remains.
func (service *Service) readPage(scan *pb.ScanRequest, done func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error)) {
	service.options.Coordinator.ServeDirectory(&pb.Request{Scan: scan}, func(response *pb.Response) {
		var page pb.ScanResponse
		failure := cmp.Or(response.Error, convertDecodeError(page.UnmarshalVT(response.Scan.GetEncodedRows())))
		if remaining := response.Scan.GetRemainingSpan(); failure != nil {
			done(nil, nil, failure)
		} else if len(page.Rows) == 0 && remaining != nil { // The page has ended at the work limit.
			service.readPage(&pb.ScanRequest{Span: remaining, Limit: scan.Limit, Reverse: scan.Reverse}, done)
		} else {
			done(page.Rows, remaining, nil)
		}
	})
}

// findLastRow calls done with the directory's last row in span, or nil.
func (service *Service) findLastRow(span *pb.Span, done func(*pb.Row, *pb.Error)) {
	service.readPage(&pb.ScanRequest{Span: span, Reverse: true, Limit: 1}, func(rows []*pb.Row, _ *pb.Span, failure *pb.Error) {
		if len(rows) == 0 {
			done(nil, failure)
		} else {
			done(rows[0], nil)
		}
	})
}

// getRows calls done with the directory's rows of those keys that are present.
func (service *Service) getRows(keys [][]byte, done func([]*pb.Row, *pb.Error)) {
	if len(keys) == 0 {
		done(nil, nil)
		return
	}
	count := min(len(keys), pb.MaxMultiGetKeyCount)
	service.options.Coordinator.ServeDirectory(&pb.Request{MultiGet: &pb.MultiGetRequest{Keys: keys[:count]}}, func(response *pb.Response) {
		var page pb.ScanResponse
		if failure := cmp.Or(response.Error, convertDecodeError(page.UnmarshalVT(response.Scan.GetEncodedRows()))); failure != nil {
			done(nil, failure)
			return
		}
		service.getRows(keys[count:], func(rows []*pb.Row, failure *pb.Error) { done(append(rows, page.Rows...), failure) })
	})
}
