package backup

import (
	"errors"
	"math"
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
)

// A cluster that starts from copies of all disks has the original's ID and attachment. The directory stores a random token before
// each append, and the segment repeats it. Whichever of the two finds a segment with an unknown token stops for good.

var errCopiedCluster = errors.New("another cluster with the same ID has written to the repository, so one of the two runs on copied disks")

// reserveAppend sets the token of the next segment. It fences the cluster if the last segment is a copy's.
func (writer *ledgerWriter) reserveAppend(summary *backuppb.Summary) error {
	sequence, lastToken := writer.ledger.State.Sequence+1, writer.ledger.State.Summary.AppendToken
	token := uint64(writer.ClusterID)&^math.MaxUint32 | uint64(writer.Random.Uint32()|1)
	if lastToken>>32 != token>>32 { // Release 0.9.0 repeats the token of the writer from which it has taken over.
		lastToken = 0
	}
	var isCopy bool
	err := updateSetting(writer.task, attachmentSetting, nil, func(attachment *backuppb.Attachment) *pb.Error {
		if attachment.Id != writer.target.Id || attachment.AppendSequence > sequence {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", repository.ErrConflict)
		}
		isCopy = lastToken != 0 && lastToken != attachment.AppendToken && lastToken != attachment.PreviousAppendToken
		if isCopy {
			attachment.Status.IsFenced = true
		} else if attachment.AppendSequence < sequence { // Concurrent leaders share the token of a sequence.
			attachment.AppendSequence, attachment.AppendToken, attachment.PreviousAppendToken = sequence, token, lastToken
		}
		summary.AppendToken = attachment.AppendToken
		return nil
	})
	if err == nil && isCopy {
		return errCopiedCluster
	}
	return err
}

// checkNoCopy precedes a writer's first file, which needs no segment. It fails if the ledger is ahead of the directory.
// Change files continue without the directory, so it also succeeds if that does not answer.
func (writer *changeWriter) checkNoCopy(task *task, opened *repository.Repository) error {
	if writer.isOriginal || writer.attachment.GetAppendSequence() == 0 {
		return nil
	}
	var sequence uint64
	err := task.runBlocking(func() (err error) {
		sequence, err = opened.ReadHeadSequence()
		return err
	})
	isAhead := func() bool { return sequence > writer.attachment.GetAppendSequence() }
	if err == nil && isAhead() && task.trySyncAttachment() && isAhead() {
		err = repository.ErrConflict
	}
	writer.isOriginal = err == nil
	return err
}

// trySyncAttachment waits for at most one round.
func (task *task) trySyncAttachment() (isSynced bool) {
	_ = task.awaitCall(func(done func(*pb.Error)) {
		finish := sync.OnceFunc(func() { done(nil) })
		task.Loop.Schedule(task.getInterval(), finish)
		task.Directory.SyncSetting(attachmentSetting, func(failure *pb.Error) {
			isSynced = failure == nil
			finish()
		})
	})
	return isSynced
}
