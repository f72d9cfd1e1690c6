package backup

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
)

// A bound of a stale span may be the key of a row, and no purge reaches the record of a restore. The record of an ended restore
// therefore has only the timestamps of its stale spans.

func hasBounds(stale *pb.StaleSpan) bool { return stale.Span != nil }

// hasEndedStaleBounds reports whether a restore has ended below cluster version 6, and still has such bounds.
func (service *Service) hasEndedStaleBounds() bool {
	return !service.IsRestoring() && slices.ContainsFunc(service.restore.GetRestore().GetStaleSpans(), hasBounds)
}

// removeStaleBounds changes the record of an ended restore.
func (service *Service) removeStaleBounds(record *backuppb.RestoreRecord) {
	for _, stale := range record.Restore.StaleSpans {
		stale.Span = nil
	}
}

// waitToRemoveStaleBounds runs on every node while hasEndedStaleBounds.
func (task *task) waitToRemoveStaleBounds() {
	for task.hasEndedStaleBounds() {
		if task.Directory.IsLeader() {
			_ = (&restoreStep{task: task, record: task.restore}).updateRecord(task.removeStaleBounds) // The next round repeats a failure.
		}
		task.sleep(task.Tuning.LedgerInterval)
	}
	task.isRemovingStaleBounds = false
}

// recomputeStaleBounds gives the step's copy of the record its bounds back, if the repository still has stale spans with the same timestamps.
func (step *restoreStep) recomputeStaleBounds() error {
	restore := step.record.Restore
	if len(restore.StaleSpans) == 0 || hasBounds(restore.StaleSpans[0]) {
		return nil
	}
	step.record = proto.CloneOf(step.record)
	return step.runBlocking(func() error {
		plan, failure := repository.MakePlan(step.source.State.Catalog, restore.Source)
		if failure == nil {
			step.record.Restore.StaleSpans = limitStaleSpans(plan.StaleSpans)
		}
		if failure != nil || !slices.EqualFunc(step.record.Restore.StaleSpans, restore.StaleSpans, func(left, right *pb.StaleSpan) bool {
			return left.Timestamp == right.Timestamp
		}) {
			return pb.NewInvalidError("the stale spans of %s have changed since the restore: %s", restore.Source.Url, failure.GetMessage())
		}
		return nil
	})
}
