package backup

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

// A detached repository keeps its rows and learns of no later purge, so receipts list it until an operator reports its deletion.

const detachedSetting = "detached_backups"

// DetachRepository ends the attachment. It succeeds if the cluster has none.
func (service *Service) DetachRepository(request *pb.ChangeBackupsRequest, done func(*pb.BackupStatus, *pb.Error)) {
	serveCall(service, done, func(task *task) (*pb.BackupStatus, error) {
		url, err := task.beginChange(request.Url)
		if err == nil {
			err = task.syncSetting(detachedSetting)
		}
		if err != nil {
			return nil, err
		}
		attachment := task.attachment
		isAttached := attachment.GetStatus().GetRepository().GetUrl() == url
		if attachment != nil && !isAttached && !slices.ContainsFunc(task.detached.GetRepositories(), hasURL(url)) {
			return nil, pb.NewInvalidError("the cluster writes to %s, not to %s", attachment.Status.Repository.Url, url)
		}
		if isAttached {
			err = task.recordDetachment(attachment)
		}
		if err == nil { // Even without an attachment, this fences a delayed one.
			err = updateSetting(task, attachmentSetting, newFencedChange(request.Fence), func(current *backuppb.Attachment) *pb.Error {
				switch {
				case current.Status.GetRepository().GetUrl() != url:
				case current.Id != attachment.GetId():
					return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s was attached during the call", url)
				default:
					current.Reset()
				}
				return nil
			})
		}
		if err == nil && request.IsDeleted {
			err = task.replaceDetached(url)
		}
		return task.GetStatus(), err
	})
}

// removeAttachment detaches the repository for the cluster itself. The caller repeats a failure.
func (task *task) removeAttachment() {
	removed := task.attachment
	if task.recordDetachment(removed) != nil {
		return
	}
	_ = updateSetting(task, attachmentSetting, nil, func(attachment *backuppb.Attachment) *pb.Error {
		if attachment.Id == removed.Id {
			attachment.Reset()
		}
		return nil
	})
}

// recordDetachment precedes the end of attachment, so that no receipt omits the repository in between. It has no effect until then.
func (task *task) recordDetachment(attachment *backuppb.Attachment) error {
	attached := attachment.Status.Repository
	return task.replaceDetached(attached.Url, &backuppb.DetachedRepository{
		Url: attached.Url, LedgerTimestamp: attached.LedgerTimestamp, ClearedTimestamp: uint64(attachment.Cleared.ToMap().GetLowest()),
	})
}

func (task *task) replaceDetached(url string, records ...*backuppb.DetachedRepository) error {
	return updateSetting(task, detachedSetting, nil, func(detached *backuppb.DetachedRepositories) *pb.Error {
		detached.Repositories = append(slices.DeleteFunc(detached.Repositories, hasURL(url)), records...)
		return nil
	})
}

func hasURL(url string) func(*backuppb.DetachedRepository) bool {
	return func(detached *backuppb.DetachedRepository) bool { return detached.Url == url }
}

// ListDetachedRepositories implements receipt.Backups.
func (service *Service) ListDetachedRepositories() (listed []receipt.DetachedRepository) {
	for _, detached := range service.detached.GetRepositories() {
		if detached.Url != service.attachment.GetStatus().GetRepository().GetUrl() {
			listed = append(listed, receipt.DetachedRepository{
				URL: detached.Url, LedgerTimestamp: hlc.Timestamp(detached.LedgerTimestamp), ClearedTimestamp: hlc.Timestamp(detached.ClearedTimestamp),
			})
		}
	}
	return listed
}
