package receipt

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// BackupHistory says which history a repository has. Its spans exist only in the memory of the directory's leader.
type BackupHistory struct {
	// No file has, or can get, history of a key from below its watermark in Cleared.
	Cleared watermark.Map
	// Held has the start of the held history in the bases, the newest of which has the timestamp HeldThrough.
	Held        watermark.Map
	HeldThrough hlc.Timestamp
}

// BackupStateWriter stores in the receipts what the spans of one repository's BackupHistory say about them.
type BackupStateWriter struct {
	// stored is the history of the last pass that succeeded.
	stored    BackupHistory
	isRunning bool
}

// StoreStates calls onStored once the receipts have the states that history gives them. It does not after a failure, or if a pass is running.
func (writer *BackupStateWriter) StoreStates(service *Service, history BackupHistory, onStored func()) {
	if writer.isRunning {
		return
	}
	writer.isRunning = true
	finish := func(failure *pb.Error) {
		if writer.isRunning = false; failure == nil {
			writer.stored = history
			onStored()
		}
	}
	cleared, held := history.Cleared, history.Held
	clearedAfter := max(cleared.GetLowest(), writer.stored.Cleared.GetLowestBelow(cleared))
	heldAfter := max(held.GetLowest(), min(writer.stored.HeldThrough, held.GetLowestBelow(writer.stored.Held)))
	isHeld := func(purge *pb.Purge) bool { return !coversPurge(held, purge) }
	service.storeStatesBetween(leftBackupsPrefix, clearedAfter, cleared.Base, matchCovered(cleared), continueOnSuccess(finish, func() {
		service.storeStatesBetween(heldBasePrefix, heldAfter, history.HeldThrough, isHeld, finish)
	}))
}

// listNeededKeys is Progress.listNeededKeys for the repository. state may be nil.
func (state *BackupState) listNeededKeys(purge *pb.Purge) (keys [][]byte) {
	if state == nil || state.ClearedBase == 0 || coversPurge(state.Cleared, purge) {
		return nil
	}
	if hlc.Timestamp(purge.CommitTimestamp) <= state.ClearedBase {
		keys = append(keys, []byte(leftBackupsPrefix+purge.Id))
	}
	if hlc.Timestamp(purge.CommitTimestamp) < state.HeldThrough {
		keys = append(keys, []byte(heldBasePrefix+purge.Id))
	}
	return keys
}

// selectLeftBackups calls done with those of receipts whose rows no file of the repository has.
func (service *Service) selectLeftBackups(receipts []*storedReceipt, done func([]*storedReceipt, *pb.Error)) {
	state := cmp.Or(service.backups.GetBackupState(), &BackupState{Cleared: watermark.MakeUnlimited()})
	var keys [][]byte
	for _, stored := range receipts {
		keys = append(keys, state.listNeededKeys(stored.receipt.ToPurge())...)
	}
	service.getRows(keys, func(rows []*pb.Row, failure *pb.Error) {
		hasRow := indexKeys(rows)
		done(slices.DeleteFunc(receipts, func(stored *storedReceipt) bool { return !state.hasLeft(stored.receipt.ToPurge(), hasRow) }), failure)
	})
}

// hasLeft reports whether the repository lacks the rows of purge. hasRow has those of listNeededKeys that exist.
func (state *BackupState) hasLeft(purge *pb.Purge, hasRow map[string]bool) bool {
	return coversPurge(state.Cleared, purge) || hasRow[leftBackupsPrefix+purge.Id]
}
