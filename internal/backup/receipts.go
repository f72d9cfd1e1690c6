package backup

import (
	"errors"
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

const (
	// syncIntervalCount is the number of ledger intervals for which a sync waits if the writer reports an error.
	syncIntervalCount = 5
	// slowSyncIntervalCount applies otherwise. A sync takes up to two rounds, each with several repository requests in sequence.
	slowSyncIntervalCount = 30
)

var errSyncTimeout = errors.New("an undo must be recorded in the backups, but the cluster cannot append to the ledger")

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
		Cleared: attachment.Cleared.ToMap(), ClearedBase: hlc.Timestamp(attachment.ClearedBase),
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

// CheckLedger implements receipt.Backups. An undo checks each of its purges, so one success stands for a ledger interval, or until a new error.
func (service *Service) CheckLedger(done func(*pb.Error)) {
	service.SyncBackupState(func(failure *pb.Error) {
		if failure != nil || service.attachment == nil ||
			service.Loop.GetMonotonicTime() < service.ledgerCheckTime && service.attachment.Status.Error == service.checkedLedgerError {
			done(failure)
			return
		}
		service.startTask(func(task *task) {
			err := task.checkLedger()
			if err == nil {
				service.ledgerCheckTime = service.Loop.GetMonotonicTime() + service.Tuning.LedgerInterval
				service.checkedLedgerError = service.attachment.GetStatus().GetError()
			}
			done(convertError(err))
		})
	})
}

// checkLedger is syncLedger for an undo that has marked nothing yet. If the writer reports an error, clients do not repeat
// the timeout, so they report that cause. They repeat the timeout of a repository that is only slow.
func (task *task) checkLedger() error {
	err := task.syncLedger()
	if errors.Is(err, errSyncTimeout) && task.attachment.GetStatus().GetError() != "" {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "%s", convertError(err).Message)
	}
	return err
}

// syncLedger waits until the writer has appended a segment with every mark that was stored before the call.
func (task *task) syncLedger() error {
	var id, count uint64
	err := updateSetting(task, attachmentSetting, nil, func(attachment *backuppb.Attachment) *pb.Error {
		if attachment.Id != 0 {
			attachment.RequestedSyncCount++
		}
		id, count = attachment.Id, attachment.RequestedSyncCount
		return nil
	})
	startTime := task.Loop.GetMonotonicTime()
	// No restore reads the later files of a fenced cluster.
	for err == nil && task.attachment.GetId() == id && task.attachment.GetFinishedSyncCount() < count && !task.attachment.Status.IsFenced {
		status, intervalCount := task.attachment.Status, (task.Loop.GetMonotonicTime()-startTime)/task.Tuning.LedgerInterval
		if intervalCount >= slowSyncIntervalCount || intervalCount >= syncIntervalCount && status.Error != "" {
			return fmt.Errorf("%w of %s; see 'tidemark status': %s", errSyncTimeout, status.Repository.Url, status.Error)
		}
		task.sleep(task.getPollInterval() / 4)
	}
	return err
}
