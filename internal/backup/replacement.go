package backup

import (
	"slices"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
)

// The nodes that a recovery has excluded may have a quorum, and reach no node of the successor. The repository is then the
// only witness that both share. The successor never gets their later writes, so they stop once they see its take-over.

// watchSuccession runs on every node while the cluster has a repository.
func (task *task) watchSuccession() {
	var attachmentID, checkedSequence, writerID, successorID uint64
	var opened *repository.Repository // It only reads the head. A load of the ledger checks the repository's ID again.
	for ; task.attachment != nil; task.sleep(changeIntervalCount * task.Tuning.LedgerInterval) {
		target := task.attachment
		if target.Id != attachmentID {
			attachmentID, checkedSequence, writerID, successorID, opened = target.Id, 0, uint64(task.ClusterID), 0, nil
		}
		// Without append tokens no take-over has a record. After any other take-over, no successor of this cluster can follow.
		mayBeReplaced := target.AppendSequence != 0 && (writerID == uint64(task.ClusterID) || len(task.listPlansSince(writerID)) > 0)
		if mayBeReplaced && opened == nil {
			if candidate, err := task.openRepository(target.Status.Repository.Url, target.RepositoryId); err == nil {
				opened = candidate
			}
		}
		if mayBeReplaced && opened != nil && task.isLedgerAhead(opened, checkedSequence) {
			if ledger, err := task.loadLedger(target.Status.Repository.Url, target.RepositoryId); err == nil { // The next round repeats a failure.
				checkedSequence, writerID = ledger.State.Sequence, ledger.State.Summary.WriterClusterId
				successorID = findSuccessor(ledger.State.Catalog, uint64(task.ClusterID))
			}
		}
		if successorID != 0 && task.attachment.GetId() == attachmentID && task.OnReplaced != nil {
			task.OnReplaced(successorID)
		}
	}
	task.isWatchingSuccession = false
}

// isLedgerAhead reports whether the ledger has a segment above checkedSequence that the directory may not have announced.
func (task *task) isLedgerAhead(opened *repository.Repository, checkedSequence uint64) bool {
	var sequence uint64
	err := task.runBlocking(func() (err error) {
		sequence, err = opened.ReadHeadSequence()
		return err
	})
	isAhead := func() bool {
		return sequence > max(checkedSequence, task.attachment.GetAppendSequence()) || checkedSequence == 0 && task.isFenced()
	}
	if err != nil || !isAhead() {
		return false
	}
	task.trySyncAttachment()
	return isAhead()
}

func (service *Service) isFenced() bool { return service.attachment.GetStatus().GetIsFenced() }

// findSuccessor returns the cluster that has taken over from clusterID after a recovery, or zero.
func findSuccessor(catalog *backuppb.Catalog, clusterID uint64) uint64 {
	index := slices.IndexFunc(catalog.TakeOvers, func(takeOver *backuppb.TakeOver) bool {
		return takeOver.PreviousWriterClusterId == clusterID && takeOver.Restored == nil
	})
	if index < 0 {
		return 0
	}
	return catalog.TakeOvers[index].WriterClusterId
}
