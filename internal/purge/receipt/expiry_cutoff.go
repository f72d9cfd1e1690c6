package receipt

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// findExpiryCutoff calls done with the highest timestamp, up to watermark, that is below the rows of every receipt
// that committed above it. A receipt's rows are below its commit timestamp only if it has an early row, except
// that earlier releases left a claim at the time of its first write, at most a request's lifetime before the commit,
// and that the receipts through uncheckedThroughKey have no early rows.
func (service *Service) findExpiryCutoff(watermark hlc.Timestamp, done func(hlc.Timestamp, *pb.Error)) {
	listPartKeys := func(early *pb.Row) [][]byte {
		return [][]byte{MakePartKey(getPartID(early.Key)), makeLegacyPartKey(getPartID(early.Key))}
	}
	listClaimKeys := func(part *pb.Row) [][]byte {
		var receipt shardpb.Receipt
		if receipt.UnmarshalVT(part.Value) != nil || receipt.Name == "" {
			return nil
		}
		return [][]byte{ClaimRow.makeLegacyKey(receipt.Name)}
	}
	repeatIfLowered := func(cutoff hlc.Timestamp, failure *pb.Error) {
		if failure == nil && cutoff < watermark {
			service.findExpiryCutoff(cutoff, done)
		} else {
			done(cutoff, failure)
		}
	}
	const earlyPageLength = pb.MaxValueBytes / maxPartBytes / 2 // The parts of one page fit in a multi-get.
	earlyRows := &pb.ScanRequest{Span: pb.NewSpan(makeSpanAfter(earlyPrefix, watermark)), Limit: earlyPageLength}
	service.getRows([][]byte{[]byte(uncheckedThroughKey)}, func(markers []*pb.Row, failure *pb.Error) {
		if failure != nil {
			done(0, failure)
			return
		}
		nextReceipts := makeSpanAfter(legacyPartition, watermark)
		if len(markers) > 0 { // Otherwise every receipt is unchecked.
			nextReceipts.End = makeSpanAfter(legacyPartition, max(watermark.Add(shard.RequestLifetime), parseTimestamp(markers[0].Value))).Start
		}
		service.lowerCutoff(watermark, earlyRows, listPartKeys, func(cutoff hlc.Timestamp, failure *pb.Error) {
			if failure != nil {
				done(0, failure)
			} else {
				service.lowerCutoff(cutoff, &pb.ScanRequest{Span: pb.NewSpan(nextReceipts)}, listClaimKeys, repeatIfLowered)
			}
		})
	})
}

// lowerCutoff calls done with cutoff, lowered below each row of scan and below the rows at its listRelatedKeys.
func (service *Service) lowerCutoff(cutoff hlc.Timestamp, scan *pb.ScanRequest, listRelatedKeys func(*pb.Row) [][]byte,
	done func(hlc.Timestamp, *pb.Error)) {
	service.readPage(scan, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		var keys [][]byte
		for _, row := range rows {
			keys = append(keys, listRelatedKeys(row)...)
		}
		service.getRows(keys, func(relatedRows []*pb.Row, getFailure *pb.Error) {
			for _, row := range append(rows, relatedRows...) {
				cutoff = min(cutoff, hlc.Timestamp(row.Timestamp-1))
			}
			if failure = cmp.Or(failure, getFailure); failure != nil || remaining == nil {
				done(cutoff, failure)
			} else {
				service.lowerCutoff(cutoff, &pb.ScanRequest{Span: remaining, Limit: scan.Limit}, listRelatedKeys, done)
			}
		})
	})
}
