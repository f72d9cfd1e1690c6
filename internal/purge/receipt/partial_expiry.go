package receipt

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// partialExpiry removes, one by one, the receipts that were erased when an expired partial mark was written. While a hold keeps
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
	// limit is the result of getExpiryLimit, and marks the value of the mark, lowered to that and to getClearedThrough.
	limit, marks watermark.Map
	// markTimestamp is that of the mark's row.
	markTimestamp uint64
	// boundsRow is the row at expiredKey, or nil. It is read before the receipts.
	boundsRow *pb.Row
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
		mark := marks[expiredCount-1]
		service.getRow(expiredKey, func(boundsRow *pb.Row, failure *pb.Error) {
			if failure != nil {
				expiry.isRunning = false
				return
			}
			service.confirmExpiry(mark, elapsed, func(isExpired bool) {
				if !isExpired {
					expiry.isRunning = false
					return
				}
				pass := &expiryPass{service: service, limit: service.getExpiryLimit(), markTimestamp: mark.Timestamp, boundsRow: boundsRow}
				pass.marks = watermark.ComputeMin(decoded.ToMap(), pass.limit).LowerSpan(keyspan.Span{}, service.getClearedThrough())
				expiry.runPass(pass, marks[:expiredCount])
			})
		})
	})
}

// runPass removes the receipts, and then expiredMarks, which are the mark of pass and its predecessors.
func (expiry *partialExpiry) runPass(pass *expiryPass, expiredMarks []*pb.Row) {
	applied := directorypb.NewWatermarks(pass.marks)
	var markKeys [][]byte
	for _, mark := range expiredMarks {
		markKeys = append(markKeys, mark.Key)
	}
	done := func(failure *pb.Error) {
		if expiry.isRunning = false; failure == nil {
			expiry.finished = applied
		}
	}
	confirmed := keyspan.Span{Start: []byte(confirmedPrefix), End: makeSpanAfter(confirmedPrefix, pass.marks.Base).Start}
	pass.expireConfirmed(pb.NewSpan(confirmed), continueOnSuccess(done, func() {
		pass.service.visitReceipts(expiry.selectReceipts(applied), pass.expireCovered, continueOnSuccess(done, func() {
			pass.deleteRows(markKeys, done)
		}))
	}))
}

// continueOnSuccess returns a callback that passes a failure to done, and otherwise calls next.
func continueOnSuccess(done func(*pb.Error), next func()) func(*pb.Error) {
	return func(failure *pb.Error) {
		if failure != nil {
			done(failure)
		} else {
			next()
		}
	}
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

// expireConfirmed removes the receipts whose confirmed rows are in span and precede the mark, and such rows without a receipt.
func (pass *expiryPass) expireConfirmed(span *pb.Span, done func(*pb.Error)) {
	if span == nil {
		done(nil)
		return
	}
	pass.service.readPage(&pb.ScanRequest{Span: span}, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		next := continueOnSuccess(done, func() { pass.expireConfirmed(remaining, done) })
		if rows = slices.DeleteFunc(rows, func(row *pb.Row) bool { return row.Timestamp > pass.markTimestamp }); len(rows) == 0 {
			next(failure)
			return
		}
		unvisitedKeys := map[string][]byte{}
		for _, row := range rows {
			unvisitedKeys[string(row.Key[len(confirmedPrefix):])] = row.Key
		}
		expirePage := func(page []*storedReceipt, done func(*pb.Error)) {
			var expired []*storedReceipt
			for _, stored := range page {
				purgeID := stored.receipt.GetPurgeID()
				if unvisitedKeys[purgeID] != nil && coversPurge(pass.limit, stored.receipt.ToPurge()) {
					expired = append(expired, stored)
				}
				delete(unvisitedKeys, purgeID)
			}
			pass.service.selectLeftBackups(expired, func(left []*storedReceipt, failure *pb.Error) {
				continueOnSuccess(done, func() { pass.deleteReceipts(left, done) })(failure)
			})
		}
		firstID, lastID := rows[0].Key[len(confirmedPrefix):], rows[len(rows)-1].Key[len(confirmedPrefix):]
		pass.service.visitReceipts(keyspan.Span{Start: firstID, End: keyspan.FromPrefix(lastID).End}, expirePage, continueOnSuccess(done, func() {
			pass.deleteRows(slices.SortedFunc(maps.Values(unvisitedKeys), bytes.Compare), next)
		}))
	})
}

// expireCovered removes the receipts that the mark itself covers. It confirms those that were published after erasureConfirmation had passed them.
func (pass *expiryPass) expireCovered(page []*storedReceipt, done func(*pb.Error)) {
	var covered, kept []*storedReceipt
	for _, stored := range page {
		if coversPurge(pass.marks, stored.receipt.ToPurge()) {
			covered = append(covered, stored)
		} else {
			kept = append(kept, stored)
		}
	}
	pass.deleteReceipts(covered, continueOnSuccess(done, func() { pass.service.storeStates(confirmedPrefix, kept, matchCovered(pass.limit), done) }))
}

// deleteReceipts keeps each name, with its claim, that belongs to another receipt: the rerun of a given-up purge has its own.
func (pass *expiryPass) deleteReceipts(covered []*storedReceipt, done func(*pb.Error)) {
	var receipts []*shardpb.Receipt
	var keys [][]byte
	for _, stored := range covered {
		receipts = append(receipts, stored.receipt)
		keys = append(append(keys, stored.keys...), listStateKeys(stored.receipt.GetPurgeID())...)
	}
	pass.service.getNameValues(NameRow, receipts, func(purgeIDs map[string][]byte, failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		for _, receipt := range receipts {
			if string(purgeIDs[receipt.Name]) == receipt.GetPurgeID() {
				keys = append(keys, pass.service.listNameKeys(NameRow, receipt.Name)...)
				keys = append(keys, pass.service.listNameKeys(ClaimRow, receipt.Name)...)
			}
		}
		pass.deleteRows(keys, done)
	})
}

func (pass *expiryPass) deleteRows(keys [][]byte, done func(*pb.Error)) {
	if len(keys) == 0 {
		done(nil)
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
			done(response.Error)
			return
		}
		pass.boundsRow = &pb.Row{Value: value, Timestamp: response.Write.CommitTimestamp}
		done(nil)
	})
}
