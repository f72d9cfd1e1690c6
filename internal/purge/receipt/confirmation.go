package receipt

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

// erasureConfirmation writes the confirmed row of each purge that is erased while a hold keeps the complete marks below it.
// A mark with the lagging spans would say the same, but would keep their bounds, which may be purged, for the retention.
type erasureConfirmation struct {
	service   *Service
	isRunning bool
	// finished has the watermarks of the last pass that this node completed, and restoreTimestamp that of the cluster at the time.
	finished         watermark.Map
	restoreTimestamp hlc.Timestamp
}

// isErasureHeld reports whether a hold may keep the lowest of marks below their base.
func (service *Service) isErasureHeld(marks watermark.Map) bool {
	return len(marks.Lagging) > 0 && len(service.options.Holds.ListHolds()) > 0
}

// startPass calls done after the pass, or at once if it starts none. A failure is left to the next pass.
func (confirmation *erasureConfirmation) startPass(done func()) {
	service := confirmation.service
	if restoreTimestamp := service.backups.GetRestoreTimestamp(); restoreTimestamp != confirmation.restoreTimestamp {
		confirmation.finished, confirmation.restoreTimestamp = watermark.Map{}, restoreTimestamp
	}
	marks, backups := service.options.Directory.GetWatermarks(), service.backups.GetBackupState()
	isRestoring := backups != nil && backups.URL == "" // The watermarks may still describe an empty cluster.
	after := max(marks.GetLowest(), confirmation.finished.GetLowestBelow(marks))
	if confirmation.isRunning || isRestoring || after >= marks.Base || !service.isErasureHeld(marks) {
		done()
		return
	}
	confirmation.isRunning = true
	purgeIDs := keyspan.Span{Start: makeSpanAfter("", after).Start, End: makeSpanAfter("", marks.Base).Start}
	confirmPage := func(page []*storedReceipt, done func(*pb.Error)) { service.confirmCovered(page, marks, done) }
	service.visitReceipts(purgeIDs, confirmPage, func(failure *pb.Error) {
		if confirmation.isRunning = false; failure == nil {
			confirmation.finished = marks
		}
		done()
	})
}

// confirmCovered writes the missing confirmed rows of the receipts that marks cover.
func (service *Service) confirmCovered(receipts []*storedReceipt, marks watermark.Map, done func(*pb.Error)) {
	var keys [][]byte
	for _, stored := range receipts {
		if coversPurge(marks, stored.receipt.ToPurge()) {
			keys = append(keys, []byte(confirmedPrefix+stored.receipt.GetPurgeID()))
		}
	}
	service.getRows(keys, func(rows []*pb.Row, failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		isPresent := map[string]bool{}
		for _, row := range rows {
			isPresent[string(row.Key)] = true
		}
		service.insertEmptyRows(slices.DeleteFunc(keys, func(key []byte) bool { return isPresent[string(key)] }), done)
	})
}

// insertEmptyRows fails instead of replacing a row, whose timestamp is a time of erasure.
func (service *Service) insertEmptyRows(keys [][]byte, done func(*pb.Error)) {
	if len(keys) == 0 {
		done(nil)
		return
	}
	count := min(len(keys), pb.MaxPreconditionCount)
	write := new(pb.WriteRequest)
	for _, key := range keys[:count] {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: key})
		write.Preconditions = append(write.Preconditions, &pb.Precondition{Key: key, IfAbsent: true})
	}
	if count == 1 {
		write.Precondition, write.Preconditions = write.Preconditions[0], nil
	}
	service.writeRows(write, func(failure *pb.Error) {
		if failure != nil {
			done(failure)
		} else {
			service.insertEmptyRows(keys[count:], done)
		}
	})
}
