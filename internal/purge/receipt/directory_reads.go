package receipt

import (
	"bytes"
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// readPage calls done with one page of the directory's rows, which is empty only if no span remains.
func (service *Service) readPage(scan *pb.ScanRequest, done func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error)) {
	service.options.Coordinator.ServeSystem(&pb.Request{Scan: scan}, func(response *pb.Response) {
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
	service.options.Coordinator.ServeSystem(&pb.Request{MultiGet: &pb.MultiGetRequest{Keys: keys[:count]}}, func(response *pb.Response) {
		var page pb.ScanResponse
		if failure := cmp.Or(response.Error, convertDecodeError(page.UnmarshalVT(response.Scan.GetEncodedRows()))); failure != nil {
			done(nil, failure)
			return
		}
		service.getRows(keys[count:], func(rows []*pb.Row, failure *pb.Error) { done(append(rows, page.Rows...), failure) })
	})
}

// FindReceipt reads the receipt of a purge from the directory, with all of its spans and keys. It is nil unless all parts are stored.
func (service *Service) FindReceipt(purgeID string, done func(*shardpb.Receipt, *pb.Error)) {
	var receipt *shardpb.Receipt
	var readPage func(*pb.Span)
	readPage = func(span *pb.Span) {
		service.options.Coordinator.ServeSystem(&pb.Request{Scan: &pb.ScanRequest{Span: span}}, func(response *pb.Response) {
			var page pb.ScanResponse
			err := page.UnmarshalVT(response.Scan.GetEncodedRows())
			for _, row := range page.Rows {
				if bytes.HasSuffix(row.Key, []byte("/0000")) {
					receipt = new(shardpb.Receipt)
				}
				if receipt != nil && err == nil {
					err = receipt.UnmarshalVT(row.Value) // This appends the part's spans or keys.
				}
			}
			switch {
			case response.Error != nil:
				done(nil, response.Error)
			case err == nil && response.Scan.RemainingSpan != nil:
				readPage(response.Scan.RemainingSpan)
			default:
				done(receipt, convertDecodeError(err))
			}
		})
	}
	readPage(pb.NewSpan(makePrefixSpan(receiptPrefix + purgeID + "/")))
}

func convertDecodeError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decode a purge's row of the directory: %v", err)
}
