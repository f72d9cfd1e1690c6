package receipt

import (
	"cmp"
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
	// purgeIDs holds the receipts that the pass reads, and partitions the prefixes that it has yet to start.
	purgeIDs   keyspan.Span
	partitions []string
	// last has the parts that were read of the last receipt, whose others may be on the next page.
	last *storedReceipt
	// markKeys are those of the mark and its predecessors, which are removed at the end.
	markKeys [][]byte
	done     func(isComplete bool)
}

// storedReceipt is a receipt with the keys of its receipt rows and span rows.
type storedReceipt struct {
	receipt shardpb.Receipt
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

func (expiry *partialExpiry) startPass(elapsed time.Duration) {
	if expiry.isRunning {
		return
	}
	expiry.isRunning = true
	service, scan := expiry.service, expiry.service.makeMarkScan(makePrefixSpan(partialMarkPrefix))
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
			pass.markKeys = append(pass.markKeys, mark.Key)
		}
		service.serve(&pb.Request{Get: &pb.GetRequest{Key: []byte(expiredKey)}}, func(response *pb.Response) {
			if pass.boundsRow = response.Get.GetRow(); response.Error != nil {
				pass.done(false)
				return
			}
			service.confirmExpiry(marks[expiredCount-1], elapsed, func(isExpired bool) {
				if isExpired {
					pass.marks = watermark.ComputeMin(pass.marks, service.getExpiryLimit())
					decoded = directorypb.NewWatermarks(pass.marks)
					pass.purgeIDs, pass.partitions = expiry.selectReceipts(decoded), listPartitions()
					pass.expireNextPartition()
				} else {
					pass.done(false)
				}
			})
		})
	})
}

// selectReceipts returns the purge IDs that marks may cover. It omits those that the last pass kept for the same lagging spans.
func (expiry *partialExpiry) selectReceipts(marks *directorypb.Watermarks) keyspan.Span {
	base := marks.ToMap().Base
	purgeIDs := keyspan.Span{End: makeSpanAfter("", base).Start}
	if finished := expiry.finished; finished != nil && finished.ToMap().Base < base &&
		proto.Equal(&directorypb.Watermarks{Lagging: finished.Lagging}, &directorypb.Watermarks{Lagging: marks.Lagging}) {
		purgeIDs.Start = makeSpanAfter("", finished.ToMap().Base).Start
	}
	return purgeIDs
}

func (pass *expiryPass) expireNextPartition() {
	if len(pass.partitions) == 0 {
		pass.deleteRows(pass.markKeys, func() { pass.done(true) })
		return
	}
	span := keyspan.AddPrefix(pass.partitions[0], pass.purgeIDs)
	pass.partitions = pass.partitions[1:]
	pass.expirePage(pb.NewSpan(span))
}

func (pass *expiryPass) expirePage(span *pb.Span) {
	pass.service.readPage(&pb.ScanRequest{Span: span}, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		var covered []*storedReceipt
		finishReceipt := func(next *storedReceipt) {
			if pass.last != nil && coversPurge(pass.marks, pass.last.receipt.ToPurge()) {
				covered = append(covered, pass.last)
			}
			pass.last = next
		}
		for _, row := range rows {
			if isFirstPart(row.Key) {
				finishReceipt(new(storedReceipt))
			} else if pass.last == nil || pass.last.receipt.GetPurgeID() != getPurgeID(row.Key) {
				continue // The receipt is incomplete.
			}
			failure = cmp.Or(failure, convertDecodeError(pass.last.addPart(row)))
		}
		switch {
		case failure != nil:
			pass.done(false)
		case remaining == nil:
			finishReceipt(nil)
			pass.deleteReceipts(covered, pass.expireNextPartition)
		default:
			pass.deleteReceipts(covered, func() { pass.expirePage(remaining) })
		}
	})
}

// deleteReceipts keeps each name, with its claim, that belongs to another receipt: the rerun of a given-up purge has its own.
func (pass *expiryPass) deleteReceipts(covered []*storedReceipt, onStored func()) {
	var receipts []*shardpb.Receipt
	var keys [][]byte
	for _, stored := range covered {
		receipts = append(receipts, &stored.receipt)
		keys = append(append(keys, stored.keys...), []byte(confirmedPrefix+stored.receipt.GetPurgeID()))
	}
	pass.service.getNameValues(NameRow, receipts, func(purgeIDs map[string][]byte, failure *pb.Error) {
		if failure != nil {
			pass.done(false)
			return
		}
		for _, receipt := range receipts {
			if string(purgeIDs[receipt.Name]) == receipt.GetPurgeID() {
				keys = append(keys, pass.service.listNameKeys(NameRow, receipt.Name)...)
				keys = append(keys, pass.service.listNameKeys(ClaimRow, receipt.Name)...)
			}
		}
		pass.deleteRows(keys, onStored)
	})
}

func (pass *expiryPass) deleteRows(keys [][]byte, onStored func()) {
	if len(keys) == 0 {
		onStored()
		return
	}
	bounds := parseExpiryBounds(pass.boundsRow)
	bounds.partial = max(bounds.partial, pass.marks.Base)
	write := bounds.makeWrite(pass.boundsRow)
	value := write.Mutations[0].Value
	write.Cutoff = uint64(pass.marks.Base) // Each shard records it, in case a recovery loses the row at expiredKey.
	for _, key := range keys {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: key, Delete: true})
	}
	pass.service.serve(&pb.Request{Write: write}, func(response *pb.Response) {
		if response.Error != nil {
			pass.done(false)
			return
		}
		pass.boundsRow = &pb.Row{Value: value, Timestamp: response.Write.CommitTimestamp}
		onStored()
	})
}
