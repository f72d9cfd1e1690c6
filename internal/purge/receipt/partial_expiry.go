package receipt

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// partialExpiry removes, one by one, the receipts that a partial mark has covered for the retention. While a hold keeps
// one span from being erased, no complete mark is written, and so the range delete of expireRows removes nothing.
type partialExpiry struct {
	service   *Service
	isRunning bool
	// finished is the mark of the last pass that this node completed, or nil.
	finished *directorypb.Watermarks
}

// expiryPass applies one partial mark.
type expiryPass struct {
	service *Service
	marks   watermark.Map
	// boundsRow is the row at expiredKey, or nil. It is read before the receipts.
	boundsRow *pb.Row
	// receipt has the parts that were read of the last receipt, whose others may be on the next page.
	receipt *shardpb.Receipt
	// markDeletions remove the mark and its predecessors at the end.
	markDeletions []*pb.Mutation
	done          func(isComplete bool)
}

func (expiry *partialExpiry) startPass(elapsed time.Duration) {
	if expiry.isRunning {
		return
	}
	expiry.isRunning = true
	service, scan := expiry.service, &pb.ScanRequest{Span: pb.NewSpan(makePrefixSpan(partialMarkPrefix)), Limit: marksPerDeadline}
	service.readPage(scan, func(marks []*pb.Row, _ *pb.Span, _ *pb.Error) {
		expiredCount, decoded := service.countExpiredMarks(marks, elapsed), new(directorypb.Watermarks)
		if expiredCount == 0 || decoded.UnmarshalVT(marks[expiredCount-1].Value) != nil {
			expiry.isRunning = false
			return
		}
		pass := &expiryPass{service: service, marks: decoded.ToMap(), done: func(isComplete bool) {
			if expiry.isRunning = false; isComplete {
				expiry.finished = decoded
			}
		}}
		for _, mark := range marks[:expiredCount] {
			pass.markDeletions = append(pass.markDeletions, &pb.Mutation{Key: mark.Key, Delete: true})
		}
		service.options.Coordinator.ServeSystem(&pb.Request{Get: &pb.GetRequest{Key: []byte(expiredKey)}}, func(response *pb.Response) {
			if pass.boundsRow = response.Get.GetRow(); response.Error != nil {
				pass.done(false)
				return
			}
			service.confirmExpiry(marks[expiredCount-1], elapsed, func(isExpired bool) {
				if isExpired {
					pass.expirePage(pb.NewSpan(expiry.selectReceipts(decoded)))
				} else {
					pass.done(false)
				}
			})
		})
	})
}

// selectReceipts returns the receipt rows that marks may cover. It omits those that the last pass kept for the same lagging spans.
func (expiry *partialExpiry) selectReceipts(marks *directorypb.Watermarks) keyspan.Span {
	base := marks.ToMap().Base
	rows := keyspan.Span{Start: []byte(receiptPrefix), End: makeSpanAfter(receiptPrefix, base).Start}
	if finished := expiry.finished; finished != nil && finished.ToMap().Base < base &&
		proto.Equal(&directorypb.Watermarks{Lagging: finished.Lagging}, &directorypb.Watermarks{Lagging: marks.Lagging}) {
		rows.Start = makeSpanAfter(receiptPrefix, finished.ToMap().Base).Start
	}
	return rows
}

func (pass *expiryPass) expirePage(span *pb.Span) {
	pass.service.readPage(&pb.ScanRequest{Span: span}, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		var deletions []*pb.Mutation
		for _, row := range rows {
			if bytes.HasSuffix(row.Key, []byte("/0000")) {
				deletions, pass.receipt = append(deletions, pass.makeDeletions()...), new(shardpb.Receipt)
			} else if pass.receipt == nil || pass.receipt.GetPurgeID() != getPurgeID(row.Key) {
				continue // The receipt is incomplete.
			}
			if failure == nil {
				failure = convertDecodeError(pass.receipt.UnmarshalVT(row.Value)) // This appends the part's spans or keys.
			}
		}
		switch {
		case failure != nil:
			pass.done(false)
		case remaining == nil:
			pass.writeDeletions(slices.Concat(deletions, pass.makeDeletions(), pass.markDeletions), func() { pass.done(true) })
		case len(deletions) == 0:
			pass.expirePage(remaining)
		default:
			pass.writeDeletions(deletions, func() { pass.expirePage(remaining) })
		}
	})
}

// makeDeletions returns the deletions of all rows of pass.receipt if the mark covers it.
func (pass *expiryPass) makeDeletions() (deletions []*pb.Mutation) {
	receipt := pass.receipt
	if receipt == nil || !coversPurge(pass.marks, receipt.ToPurge()) {
		return nil
	}
	for _, row := range makeReceiptRows(receipt) {
		deletions = append(deletions, &pb.Mutation{Key: row.Key, Delete: true})
	}
	deletions = append(deletions, &pb.Mutation{Key: []byte(confirmedPrefix + receipt.GetPurgeID()), Delete: true})
	if receipt.Name != "" {
		deletions = append(deletions, &pb.Mutation{Key: []byte(claimPrefix + receipt.Name), Delete: true})
	}
	return deletions
}

// writeDeletions keeps each name, with its claim, that belongs to a receipt which stays: the rerun of a given-up purge has its own.
func (pass *expiryPass) writeDeletions(deletions []*pb.Mutation, onStored func()) {
	var nameKeys [][]byte
	isDeleted := map[string]bool{}
	for _, deletion := range deletions {
		if isDeleted[string(deletion.Key)] = true; bytes.HasPrefix(deletion.Key, []byte(namePrefix)) {
			nameKeys = append(nameKeys, deletion.Key)
		}
	}
	pass.service.getRows(nameKeys, func(names []*pb.Row, failure *pb.Error) {
		if failure != nil {
			pass.done(false)
			return
		}
		for _, name := range names {
			if !isDeleted[receiptPrefix+string(name.Value)+"/0000"] {
				isDeleted[string(name.Key)], isDeleted[claimPrefix+string(name.Key[len(namePrefix):])] = false, false
			}
		}
		pass.storeDeletions(slices.DeleteFunc(deletions, func(deletion *pb.Mutation) bool { return !isDeleted[string(deletion.Key)] }), onStored)
	})
}

func (pass *expiryPass) storeDeletions(deletions []*pb.Mutation, onStored func()) {
	// Format version 1 could give two receipts one name.
	slices.SortFunc(deletions, func(left, right *pb.Mutation) int { return bytes.Compare(left.Key, right.Key) })
	deletions = slices.CompactFunc(deletions, func(left, right *pb.Mutation) bool { return bytes.Equal(left.Key, right.Key) })
	bounds := parseExpiryBounds(pass.boundsRow)
	bounds.partial = max(bounds.partial, pass.marks.Base)
	write := bounds.makeWrite(pass.boundsRow)
	value := write.Mutations[0].Value
	write.Mutations = append(write.Mutations, deletions...)
	pass.service.options.Coordinator.ServeSystem(&pb.Request{Write: write}, func(response *pb.Response) {
		if response.Error != nil {
			pass.done(false)
			return
		}
		pass.boundsRow = &pb.Row{Value: value, Timestamp: response.Write.CommitTimestamp}
		onStored()
	})
}
