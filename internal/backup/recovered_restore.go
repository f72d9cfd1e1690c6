package backup

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// The directory and each shard store the progress of a restore, and a recovery can take any of them back. A successor therefore
// asks the shards. It never changes one that the restore has opened, and repeats the restore on the others.

// shardProgress is what a successor's shards have of a restore. It is empty in any other cluster.
type shardProgress struct {
	// activeSpans are closed by the restore, and completedSpans were opened with its rows. Each is sorted.
	activeSpans, completedSpans []keyspan.Span
	// holds has the closed spans that have begun to get held history. They need all of it, even if the hold was released.
	holds            []*pb.Hold
	highestTimestamp hlc.Timestamp
}

// surveyProgress sets step.progress from the shards that answer. It fails if another one does not, unless a recovery has lost that.
func (step *restoreStep) surveyProgress() (err error) {
	plan := step.Directory.GetRecoveries().GetLastPlan()
	if plan == nil {
		return nil
	}
	var lostSpans []keyspan.Span
	for _, planned := range plan.ListDataShards() {
		if planned.LastEntry == nil {
			lostSpans = append(lostSpans, planned.Shard.GetKeySpan())
		}
	}
	progress := &step.progress
	for _, surveyed := range step.surveyShards(1) {
		progress.addSurvey(surveyed, step.record.Id)
		if surveyed.Error != nil && len(findOverlapping(lostSpans, getOwnSpan, surveyed.Span)) == 0 {
			err = surveyed.Error
		}
	}
	progress.activeSpans, progress.completedSpans = keyspan.Merge(progress.activeSpans), keyspan.Merge(progress.completedSpans)
	return err
}

func (progress *shardProgress) addSurvey(surveyed coordinator.SurveyedSpan, restoreID uint64) {
	survey := surveyed.Survey
	progress.highestTimestamp = max(progress.highestTimestamp, hlc.Timestamp(survey.GetHighestTimestamp()))
	switch restoreID {
	case survey.GetCompletedRestoreId():
		progress.completedSpans = append(progress.completedSpans, surveyed.Span)
	case survey.GetActiveRestoreId():
		progress.activeSpans = append(progress.activeSpans, surveyed.Span)
		if survey.RestoreHoldTimestamp != 0 {
			progress.holds = append(progress.holds, &pb.Hold{Span: pb.NewSpan(surveyed.Span), Timestamp: survey.RestoreHoldTimestamp})
		}
	}
}

// listTargetSpans returns the keys that the step restores, in order.
func (step *restoreStep) listTargetSpans() []keyspan.Span {
	if step.record.Restore.State >= restoreComplete {
		return step.progress.activeSpans
	}
	return subtractSpans([]keyspan.Span{{}}, step.progress.completedSpans)
}

// mapRestoredHolds gives each key the start of the history that the step restores, or MaxTimestamp.
func (step *restoreStep) mapRestoredHolds() watermark.Map {
	return mapHolds(slices.Concat(step.Purges.Holds.ListLegalHolds(), step.progress.holds))
}

// logInTargetSpans logs command, which has no rows, in the step's shards. It returns the highest of their timestamps.
func (step *restoreStep) logInTargetSpans(command *shardpb.Restore) (highest hlc.Timestamp, _ error) {
	for _, span := range findOverlapping(step.listTargetSpans(), getOwnSpan, command.Span.GetKeySpan()) {
		part := proto.CloneOf(command)
		part.Span = pb.NewSpan(span.Intersect(command.Span.GetKeySpan()))
		timestamp, err := awaitResult(step.task, func(done func(hlc.Timestamp, *pb.Error)) { step.Coordinator.LogRestore(part, done) })
		if err != nil {
			return 0, err
		}
		highest = max(highest, timestamp)
	}
	return highest, nil
}

// hasPredecessorServed reports whether the ledger's writer is a predecessor that has opened shards. The successor then has
// more than the restored rows, so it must take over as after any recovery.
func (step *restoreStep) hasPredecessorServed() bool {
	return len(step.progress.completedSpans) > 0 && len(step.listPlansSince(step.source.State.Summary.WriterClusterId)) > 0
}

// needsRestoreCheck reports whether the restore has ended before a recovery, and its shards have not been checked since.
func (service *Service) needsRestoreCheck() bool {
	return service.restore != nil && !service.IsRestoring() && len(service.listPlansSince(service.restore.ClusterId)) > 0
}

// checkEndedRestore runs on every node while needsRestoreCheck, and does the work while the node leads the directory.
func (task *task) checkEndedRestore() {
	for task.needsRestoreCheck() {
		if !task.Directory.IsLeader() || !task.Clock.HasReference() {
			task.sleep(task.getPollInterval())
			continue
		}
		step := &restoreStep{task: task, record: task.restore}
		surveyError := step.surveyProgress()
		err := cmp.Or(step.reopenShards(), surveyError)
		if err == nil {
			err = step.updateRecord(func(record *backuppb.RestoreRecord) { record.ClusterId = uint64(task.ClusterID) })
		}
		if err != nil {
			task.Logger.Warn("the shards that the recovery has taken back into the restore may stay closed", "error", err)
			task.sleep(idleRoundCount * task.Tuning.LedgerInterval)
		}
	}
	task.isCheckingRestore = false
}

// reopenShards repeats an ended restore on the shards that are closed. The settings and holds stay as they are by now.
func (step *restoreStep) reopenShards() (err error) {
	if len(step.progress.activeSpans) == 0 {
		return nil
	}
	var rowsTimestamp hlc.Timestamp
	if step.record.Restore.State == restoreComplete {
		step.source, err = step.loadSource(step.record.Restore.Source.Url, step.record.RepositoryId)
		if err == nil {
			err = runInOrder(step.recomputeStaleBounds, step.checkPurgesAreKept, step.markHeldShards, step.copyMarks, step.copyReceipts,
				step.copyRules, step.copyRows, step.checkPurgesAreKept)
		}
		if err == nil {
			rowsTimestamp, err = step.logInTargetSpans(newAddCommand(step.record, keyspan.Span{}))
		}
	}
	if err == nil {
		_, err = step.logInTargetSpans(newOpenCommand(step.record, uint64(rowsTimestamp)))
	}
	return err
}

// checkPurgesAreKept fails if the cluster may have removed the receipt of a purge that the rows of the plan precede.
func (step *restoreStep) checkPurgesAreKept() error {
	plan, err := step.makePlan()
	if err != nil {
		return err
	}
	_, expiredThrough, err := step.newReceiptCatalog().ReadExpiryBounds(step.ctx)
	if lowest := findLowestTimestamp(plan); err == nil && uint64(expiredThrough) > lowest {
		return pb.NewInvalidError("the receipts through timestamp %d have expired, so rows of timestamp %d cannot be restored again", expiredThrough, lowest)
	}
	return err
}

// findLowestTimestamp returns the timestamp after which the rows of plan need the receipts of purges.
func findLowestTimestamp(plan *repository.Plan) uint64 {
	lowest := plan.Timestamp
	for _, part := range plan.Parts {
		lowest = min(lowest, part.Timestamp)
		if len(part.Rollbacks) > 0 {
			lowest = min(lowest, part.Rollbacks[0].StartTimestamp)
		}
	}
	return lowest
}

// LacksRestoreRecord reports whether a restore has opened the shard with state, and the node has yet to receive its record.
// If a recovery has followed the restore, the directory may have lost that record for good.
func (service *Service) LacksRestoreRecord(state *shard.State) bool {
	return state.Restore.GetId() > service.restore.GetId() && hlc.Timestamp(state.Restore.GetTimestamp()) > service.getRecoveryTimestamp()
}
