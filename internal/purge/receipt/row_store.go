package receipt

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// rowStore reads and writes the rows of the system shards on the node's loop.
type rowStore struct {
	serve func(*pb.Request, func(*pb.Response))
}

// readPage calls done with one page of the rows, which is empty only if no span remains.
func (store rowStore) readPage(scan *pb.ScanRequest, done func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error)) {
	store.serve(&pb.Request{Scan: scan}, func(response *pb.Response) {
		var page pb.ScanResponse
		failure := cmp.Or(response.Error, convertDecodeError(page.UnmarshalVT(response.Scan.GetEncodedRows())))
		if remaining := response.Scan.GetRemainingSpan(); failure != nil {
			done(nil, nil, failure)
		} else if len(page.Rows) == 0 && remaining != nil { // The page has ended at the work limit, or with its shard.
			store.readPage(&pb.ScanRequest{Span: remaining, Limit: scan.Limit, Reverse: scan.Reverse, WrittenAfter: scan.WrittenAfter}, done)
		} else {
			done(page.Rows, remaining, nil)
		}
	})
}

// findLastRow calls done with the last row in span, or nil.
func (store rowStore) findLastRow(span *pb.Span, done func(*pb.Row, *pb.Error)) {
	store.readPage(&pb.ScanRequest{Span: span, Reverse: true, Limit: 1}, func(rows []*pb.Row, _ *pb.Span, failure *pb.Error) {
		if len(rows) == 0 {
			done(nil, failure)
		} else {
			done(rows[0], nil)
		}
	})
}

// getRows calls done with the rows of those keys that are present.
func (store rowStore) getRows(keys [][]byte, done func([]*pb.Row, *pb.Error)) {
	if len(keys) == 0 {
		done(nil, nil)
		return
	}
	count := min(len(keys), pb.MaxMultiGetKeyCount)
	store.serve(&pb.Request{MultiGet: &pb.MultiGetRequest{Keys: keys[:count]}}, func(response *pb.Response) {
		var page pb.ScanResponse
		if failure := cmp.Or(response.Error, convertDecodeError(page.UnmarshalVT(response.Scan.GetEncodedRows()))); failure != nil {
			done(nil, failure)
			return
		}
		store.getRows(keys[count:], func(rows []*pb.Row, failure *pb.Error) { done(append(rows, page.Rows...), failure) })
	})
}

// FindReceipt reads the receipt of a purge, with all of its spans and keys. It is nil unless all parts are stored.
func (store rowStore) FindReceipt(purgeID string, done func(*shardpb.Receipt, *pb.Error)) {
	store.readParts(pb.NewSpan(makePrefixSpan(getPartition(purgeID)+purgeID+"/")), nil, func(receipt *shardpb.Receipt, failure *pb.Error) {
		if receipt != nil || failure != nil {
			done(receipt, failure)
		} else {
			store.readParts(pb.NewSpan(makePrefixSpan(legacyPartition+purgeID+"/")), nil, done)
		}
	})
}

// readParts adds the parts in span to receipt, which is nil before the first part.
func (store rowStore) readParts(span *pb.Span, receipt *shardpb.Receipt, done func(*shardpb.Receipt, *pb.Error)) {
	store.readPage(&pb.ScanRequest{Span: span}, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		for _, row := range rows {
			if isFirstPart(row.Key) {
				receipt = new(shardpb.Receipt)
			}
			if receipt != nil && failure == nil {
				failure = convertDecodeError(receipt.UnmarshalVT(row.Value)) // This appends the part's spans or keys.
			}
		}
		switch {
		case failure != nil:
			done(nil, failure)
		case remaining != nil:
			store.readParts(remaining, receipt, done)
		default:
			done(receipt, nil)
		}
	})
}

func (store rowStore) getRow(key string, done func(*pb.Row, *pb.Error)) {
	store.serve(&pb.Request{Get: &pb.GetRequest{Key: []byte(key)}}, func(response *pb.Response) {
		done(response.Get.GetRow(), response.Error)
	})
}

func (store rowStore) writeRows(write *pb.WriteRequest, done func(*pb.Error)) {
	store.serve(&pb.Request{Write: write}, func(response *pb.Response) { done(response.Error) })
}

func convertDecodeError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decode a purge's system row: %v", err)
}
