package receipt

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// storedReceipt is a receipt with the keys of its receipt rows and span rows.
type storedReceipt struct {
	receipt *shardpb.Receipt
	keys    [][]byte
}

func (stored *storedReceipt) addPart(row *pb.Row) error {
	var part shardpb.Receipt
	err := cmp.Or(part.UnmarshalVT(row.Value), stored.receipt.UnmarshalVT(row.Value)) // The latter appends the spans or keys.
	if err == nil {
		stored.keys = append(stored.keys, row.Key, makeSpanRow(getPartID(row.Key), &part).Key)
	}
	return err
}

// receiptScan is one call of visitReceipts.
type receiptScan struct {
	store    rowStore
	purgeIDs keyspan.Span
	// partitions are the prefixes that the scan has yet to start.
	partitions []string
	// last has the parts that were read of the last receipt, whose others may be on the next page.
	last      *storedReceipt
	visitPage func([]*storedReceipt, func(*pb.Error))
	done      func(*pb.Error)
}

// visitReceipts calls visitPage with the complete receipts whose IDs are in purgeIDs. The first failure ends the scan.
func (store rowStore) visitReceipts(purgeIDs keyspan.Span, visitPage func(_ []*storedReceipt, done func(*pb.Error)), done func(*pb.Error)) {
	(&receiptScan{store: store, purgeIDs: purgeIDs, partitions: listPartitions(), visitPage: visitPage, done: done}).readNextPartition()
}

// visitReceiptsBetween is visitReceipts for those that committed in (after, through].
func (store rowStore) visitReceiptsBetween(after, through hlc.Timestamp, visitPage func([]*storedReceipt, func(*pb.Error)), done func(*pb.Error)) {
	if after >= through {
		done(nil)
	} else {
		store.visitReceipts(keyspan.Span{Start: makeSpanAfter("", after).Start, End: makeSpanAfter("", through).Start}, visitPage, done)
	}
}

func (scan *receiptScan) readNextPartition() {
	if len(scan.partitions) == 0 {
		scan.done(nil)
		return
	}
	span := keyspan.AddPrefix(scan.partitions[0], scan.purgeIDs)
	scan.partitions = scan.partitions[1:]
	scan.readPage(pb.NewSpan(span))
}

func (scan *receiptScan) readPage(span *pb.Span) {
	scan.store.readPage(&pb.ScanRequest{Span: span}, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		var page []*storedReceipt
		finishReceipt := func(next *storedReceipt) {
			if scan.last != nil {
				page = append(page, scan.last)
			}
			scan.last = next
		}
		for _, row := range rows {
			if isFirstPart(row.Key) {
				finishReceipt(&storedReceipt{receipt: new(shardpb.Receipt)})
			} else if scan.last == nil || scan.last.receipt.GetPurgeID() != getPurgeID(row.Key) {
				continue // The receipt is incomplete.
			}
			failure = cmp.Or(failure, convertDecodeError(scan.last.addPart(row)))
		}
		if failure != nil {
			scan.done(failure)
			return
		}
		if remaining == nil {
			finishReceipt(nil)
		}
		scan.visitPage(page, func(failure *pb.Error) {
			switch {
			case failure != nil:
				scan.done(failure)
			case remaining == nil:
				scan.readNextPartition()
			default:
				scan.readPage(remaining)
			}
		})
	})
}
