package backup

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
)

// The ledger lacks the claims of interrupted purges, and the receipts of the last seconds.
// These methods say, by the node's records, what the cluster's names and receipts therefore cannot prove.

// SyncRestore succeeds once the node's copy of the restore was current after the call began, or that restore is complete.
func (service *Service) SyncRestore(done func(*pb.Error)) {
	if service.restore.GetRestore().GetState() == restoreComplete {
		done(nil)
	} else {
		service.Directory.SyncSetting(restoreSetting, done)
	}
}

// GetRestoreTimestamp implements receipt.Backups.
func (service *Service) GetRestoreTimestamp() hlc.Timestamp {
	return hlc.Timestamp(service.restore.GetRowsTimestamp())
}

// MayHaveLostNames reports whether a restore is complete, and FinishRestore has not followed it.
func (service *Service) MayHaveLostNames() bool {
	return service.restore.GetMayHaveLostNames() && service.restore.Restore.State == restoreComplete
}

// FinishRestore records the operator's statement that the purges whose names a restore may have lost are settled.
func (service *Service) FinishRestore(rolesCheck *directory.Change, done func(*pb.Error)) {
	service.startTask(func(task *task) {
		err := task.awaitCall(service.SyncRestore)
		if err == nil && service.MayHaveLostNames() {
			err = updateSetting(task, restoreSetting, rolesCheck, func(record *backuppb.RestoreRecord) *pb.Error {
				record.MayHaveLostNames = false
				return nil
			})
		}
		done(convertError(err))
	})
}

// IsSuccessionPending reports whether the cluster has yet to copy, from the ledger of a predecessor, the receipts that a recovery has lost.
func (service *Service) IsSuccessionPending() bool {
	status := service.attachment.GetStatus()
	return status != nil && !status.IsFenced && len(service.listPlansSince(status.Repository.WriterClusterId)) > 0 && !service.isDetachedByRecovery()
}
