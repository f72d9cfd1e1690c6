package backup

import (
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

// syncIntervalCount is the number of ledger intervals for which WaitForMarks waits.
const syncIntervalCount = 5

// GetBackupState implements receipt.Backups.
func (service *Service) GetBackupState() *receipt.BackupState {
	attachment, attached := service.attachment, service.attachment.GetStatus().GetRepository()
	switch {
	case service.IsRestoring():
		return new(receipt.BackupState)
	case attachment == nil:
		return nil
	}
	return &receipt.BackupState{
		URL: attached.Url, Keep: time.Duration(attached.Schedule.KeepSeconds) * time.Second, IsFenced: attachment.Status.IsFenced,
		LedgerTimestamp: hlc.Timestamp(attached.LedgerTimestamp), HeldThrough: hlc.Timestamp(attachment.HeldThrough),
		Cleared: attachment.Cleared.ToMap(),
	}
}

// SyncBackupState implements receipt.Backups.
func (service *Service) SyncBackupState(done func(*pb.Error)) {
	service.Directory.SyncSetting(attachmentSetting, done)
}

// WaitForMarks implements receipt.Backups.
func (service *Service) WaitForMarks(done func(*pb.Error)) {
	service.SyncBackupState(func(failure *pb.Error) {
		if failure != nil || service.attachment == nil {
			done(failure)
		} else {
			service.startTask(func(task *task) { done(convertError(task.syncLedger())) })
		}
	})
}

func (task *task) syncLedger() error {
	var id, count uint64
	err := updateSetting(task, attachmentSetting, nil, func(attachment *backuppb.Attachment) *pb.Error {
		if attachment.Id != 0 {
			attachment.RequestedSyncCount++
		}
		id, count = attachment.Id, attachment.RequestedSyncCount
		return nil
	})
	deadline := task.Loop.GetMonotonicTime() + syncIntervalCount*task.Tuning.LedgerInterval
	// No restore reads the later files of a fenced cluster.
	for err == nil && task.attachment.GetId() == id && task.attachment.GetFinishedSyncCount() < count && !task.attachment.Status.IsFenced {
		if status := task.attachment.Status; task.Loop.GetMonotonicTime() >= deadline {
			return fmt.Errorf("the ledger of %s does not have the undo yet; see 'tidemark status': %s", status.Repository.Url, status.Error)
		}
		task.sleep(task.getPollInterval() / 4)
	}
	return err
}
