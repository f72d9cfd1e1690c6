package backup

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	restoreClosing       = pb.RestoreState_RESTORE_STATE_CLOSING
	restoreCopyingLedger = pb.RestoreState_RESTORE_STATE_COPYING_LEDGER
	restoreSplitting     = pb.RestoreState_RESTORE_STATE_SPLITTING
	restoreCopyingRows   = pb.RestoreState_RESTORE_STATE_COPYING_ROWS
	restoreOpening       = pb.RestoreState_RESTORE_STATE_OPENING
	restoreComplete      = pb.RestoreState_RESTORE_STATE_COMPLETE
	restoreCancelled     = pb.RestoreState_RESTORE_STATE_CANCELLED
)

// IsRestoring reports whether the node knows of an unfinished restore.
func (service *Service) IsRestoring() bool {
	return service.restore != nil && service.restore.Restore.State < restoreComplete
}

// CheckNoRestore returns UNAVAILABLE if the node knows of an unfinished restore.
func (service *Service) CheckNoRestore() *pb.Error {
	if service.IsRestoring() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the cluster serves nothing until the restore is complete")
	}
	return nil
}

// RestoreCluster starts a restore. If the request repeats an unfinished one, that continues.
func (service *Service) RestoreCluster(request *pb.RestoreClusterRequest, done func(*pb.Restore, *pb.Error)) {
	serveCall(service, done, func(task *task) (*pb.Restore, error) {
		selected, err := task.validateSource(request.Source)
		if err != nil {
			return nil, err
		} else if selected.Span != nil && request.TakeOver {
			return nil, pb.NewInvalidError("a restore of a span cannot take over the repository")
		} else if failure := task.checkAllowMissing(selected); failure != nil {
			return nil, failure
		}
		canonical, previous, record := &pb.RestoreClusterRequest{Source: selected, TakeOver: request.TakeOver}, task.restore, task.restore
		switch {
		case previous == nil || previous.Restore.State == restoreCancelled:
			record, err = task.makeRestoreRecord(canonical, request)
		case !isSameRestore(previous, canonical) || !task.IsRestoring() && (request.IsDryRun || previous.FenceToken != request.Fence.GetToken()):
			err = pb.NewInvalidError("a restore needs a new cluster, but %s has been or is being restored into this one", previous.Restore.Source.Url)
		}
		if err != nil || request.IsDryRun {
			return task.describeRestore(record), err
		}
		id := max(previous.GetId()+1, uint64(task.Clock.GetPhysicalTime()))
		err = updateSetting(task, restoreSetting, newFencedChange(request.Fence), func(stored *backuppb.RestoreRecord) *pb.Error {
			switch {
			case stored.Id == previous.GetId() && record != previous && task.attachment == nil:
				stored.Reset()
				proto.Merge(stored, record)
				stored.Id, stored.FenceToken = id, request.Fence.GetToken()
			case isSameRestore(stored, canonical):
				stored.Restore.HasFailed = false
			default:
				return pb.NewInvalidError("another restore or a backup has started")
			}
			return nil
		})
		if record != previous && (err == nil || isPermanent(err)) && task.restore.GetPlanId() != record.PlanId { // Another call has won.
			_ = task.removePlan(record)
		}
		return task.describeRestore(task.restore), err
	})
}

func (task *task) checkAllowMissing(selected *pb.RestoreSource) *pb.Error {
	if selected.AllowMissing && !selected.AllowStale {
		return pb.NewInvalidError("--allow-missing needs --allow-stale")
	}
	return nil
}

// describeRestore returns the restore of record. If that may leave out spans, the result has its exact stale spans while the plan exists.
func (task *task) describeRestore(record *backuppb.RestoreRecord) *pb.Restore {
	described := proto.CloneOf(record.GetRestore())
	if described.GetSource().GetAllowMissing() {
		if staleSpans, err := (&restoreStep{task: task, record: record}).readStaleSpans(); err == nil {
			described.StaleSpans = staleSpans
		}
	}
	return described
}

// isSameRestore reports whether request may have started record. It may leave the timestamp open.
func isSameRestore(record *backuppb.RestoreRecord, request *pb.RestoreClusterRequest) bool {
	request = proto.CloneOf(request)
	request.Source.Timestamp = cmp.Or(request.Source.Timestamp, record.Request.GetSource().GetTimestamp())
	return proto.Equal(record.Request, request)
}

// makeRestoreRecord checks the cluster and the repository for request, the canonical form of call. It then stores the plan, unless call is a dry run.
func (task *task) makeRestoreRecord(request, call *pb.RestoreClusterRequest) (*backuppb.RestoreRecord, error) {
	err := task.checkUnused()
	if err != nil {
		return nil, err
	}
	source, err := task.loadSource(request.Source.Url, 0)
	if err == nil && call.TakeOver {
		err = task.checkWriterState(source, call.ExpectedWriterState)
	}
	if err != nil {
		return nil, err
	}
	record := &backuppb.RestoreRecord{ClusterId: uint64(task.ClusterID), RepositoryId: source.GetID(), Request: proto.CloneOf(request)}
	var plan *repository.Plan
	err = task.runBlocking(func() (err error) {
		record.Restore, plan, err = source.planClusterRestore(request.Source)
		if err != nil {
			return err
		}
		return source.listPartialBatches(record.Restore, plan)
	})
	if err != nil {
		return nil, err
	}
	record.Restore.TakeOver, record.Restore.State, record.LedgerSequence = request.TakeOver, restoreClosing, source.State.Sequence
	record.Request.Source.Timestamp = record.Restore.Source.Timestamp
	record.MayHaveLostNames = true
	if call.IsDryRun && request.Source.AllowMissing {
		record.Restore.StaleSpans = plan.StaleSpans
	}
	if call.TakeOver && call.IsDryRun {
		record.Restore.WriterState = source.getWriterState(call.ObservesWriter)
	} else if call.TakeOver {
		record.Restore.WriterState = source.getWriterState(call.ExpectedWriterState.GetMustBeStopped())
	}
	err = task.probeNodes(&backuppb.WorkRequest{Url: source.url, RepositoryId: source.GetID()})
	switch {
	case err != nil:
	case !call.IsDryRun:
		err = task.storePlan(record, plan)
	case call.TakeOver && call.ObservesWriter:
		record.Restore.IsWriterRunning, err = task.observeWriter(source)
	}
	return record, err
}

// checkUnused keeps a restore from closing any shard of a cluster that is in use. Each shard checks again when it closes.
func (task *task) checkUnused() error {
	isUsed := len(task.Purges.Holds.ListLegalHolds()) > 0 || task.attachment != nil
	for _, surveyed := range task.surveyShards(1) {
		if surveyed.Error != nil {
			return surveyed.Error
		}
		isUsed = isUsed || surveyed.Survey.HasDeletesOrRules
	}
	if isUsed {
		return pb.NewInvalidError("a restore needs a new cluster, but this one has been written to, or has holds or a repository; " +
			"--live restores a span into a cluster that is in use")
	}
	return nil
}

// restoreStep is one attempt at the work of a restore's state. Each decision is stored before anything acts on it.
type restoreStep struct {
	*task
	// record is the setting at the start of the attempt.
	record   *backuppb.RestoreRecord
	source   *source
	progress shardProgress
	// reportTime is the monotonic time from which progress is stored again.
	reportTime time.Duration
}

// advanceRestore makes one attempt. A restore that cannot close the shards is cancelled, and one that fails later leaves them closed.
func (task *task) advanceRestore() {
	step := &restoreStep{task: task, record: task.restore}
	if step.record.Restore.HasFailed {
		return
	}
	state, err := step.record.Restore.State, step.runState()
	if err == nil {
		return
	}
	task.Logger.Warn("the restore makes no progress", "state", state, "error", err)
	_ = step.updateRecord(func(record *backuppb.RestoreRecord) { // The next attempt repeats a failure.
		switch restore := record.Restore; {
		case state == restoreOpening && record.Timestamp == 0:
		case state == restoreClosing && record.Timestamp == 0 && isPermanent(err):
			restore.State, restore.Error = restoreOpening, convertError(err).Message
		default:
			restore.HasFailed, restore.Error = isPermanent(err), convertError(err).Message
		}
	})
	task.sleep(task.Tuning.LedgerInterval / 2)
}

func (step *restoreStep) runState() (err error) {
	restore := step.record.Restore
	isCancelling := restore.State == restoreOpening && step.record.Timestamp == 0
	if _, planError := step.readStaleSpans(); step.record.ClusterId != uint64(step.ClusterID) && !isCancelling &&
		(restore.State < restoreOpening || planError == nil) { // A recovery may have lost any of its writes.
		return step.updateRecord(func(record *backuppb.RestoreRecord) {
			record.ClusterId, record.FinishedSpans, record.Restore.State = uint64(step.ClusterID), nil, restoreClosing
			record.Restore.RestoredRowCount, record.Restore.RestoredRowBytes = 0, 0
		})
	} else if restore.State == restoreOpening {
		err = step.removePlan(step.record)
	}
	switch {
	case err != nil:
	case isCancelling:
		return step.openShards(restoreCancelled)
	default:
		err = step.surveyProgress()
	}
	if err == nil && restore.State == restoreClosing {
		_, err = step.logInTargetSpans(&shardpb.Restore{Id: step.record.Id, Step: shardpb.Restore_STEP_CLOSE, Span: pb.NewSpan(keyspan.Span{})})
	}
	if err == nil {
		step.source, err = step.loadSource(restore.Source.Url, step.record.RepositoryId)
	}
	switch {
	case err != nil:
		return err
	case restore.State == restoreClosing && step.record.Timestamp != 0:
		return step.finishState()
	case restore.State == restoreClosing:
		return step.fixLedger()
	case restore.State == restoreCopyingLedger:
		return runInOrder(step.copyHolds, step.copyMarks, step.copyReceipts, step.copyRules, step.finishState)
	case restore.State == restoreSplitting:
		return runInOrder(step.splitAtRows, step.finishState)
	case restore.State == restoreCopyingRows:
		return runInOrder(step.copyRows, step.finishRows)
	}
	return runInOrder(step.copySettings, step.attachSource, func() error { return step.openShards(restoreComplete) })
}

func runInOrder(operations ...func() error) (err error) {
	for index := 0; index < len(operations) && err == nil; index++ {
		err = operations[index]()
	}
	return err
}

// checkState fails if current is past the step's state.
func (step *restoreStep) checkState(current *backuppb.RestoreRecord) *pb.Error {
	if current.GetId() != step.record.Id || current.Restore.State != step.record.Restore.State {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "the restore has left the state %s", step.record.Restore.State)
	}
	return nil
}

// confirmState succeeds if the restore was in the step's state after the call began.
func (step *restoreStep) confirmState() error {
	return step.awaitCall(func(done func(*pb.Error)) {
		step.Directory.SyncRecords(func(failure *pb.Error) { done(cmp.Or(failure, step.checkState(step.restore))) })
	})
}

func (step *restoreStep) updateRecord(change func(*backuppb.RestoreRecord)) error {
	return updateSetting(step.task, restoreSetting, nil, func(record *backuppb.RestoreRecord) *pb.Error {
		failure := step.checkState(record)
		if failure == nil {
			change(record)
		}
		return failure
	})
}

func enterNextState(record *backuppb.RestoreRecord) {
	record.Restore.State, record.Restore.Error, record.FinishedSpans = record.Restore.State+1, "", nil
}

func (step *restoreStep) finishState() error { return step.updateRecord(enterNextState) }

// finishRows chooses one GC threshold for all shards. With their own, a merge would raise a shard's threshold above recent reads.
func (step *restoreStep) finishRows() error {
	latest, err := step.logInTargetSpans(newAddCommand(step.record, keyspan.Span{}))
	if err != nil {
		return err
	}
	return step.updateRecord(func(record *backuppb.RestoreRecord) {
		enterNextState(record)
		record.RowsTimestamp = uint64(max(latest, step.progress.highestTimestamp))
	})
}

// checkNoLegalHolds finds a hold that was created since checkUnused. Once it has succeeded, no legal hold of a user becomes active.
func (step *restoreStep) checkNoLegalHolds() error {
	if err := step.confirmState(); err != nil {
		return err
	}
	for _, hold := range step.Purges.Holds.ListHolds() {
		switch {
		case hold.ExpirationTimestamp != 0:
		case hold.IsPending:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the restore waits for the outcome of the pending hold %q", hold.Name)
		default:
			return pb.NewInvalidError("a restore needs a new cluster, but this one has the hold %q", hold.Name)
		}
	}
	return nil
}

// fixLedger chooses the ledger's state that the restore applies, after a take-over has made it final.
func (step *restoreStep) fixLedger() error {
	ledger := step.source.Ledger
	plan, err := step.makePlan()
	listed, sequence := &pb.Restore{Source: step.record.Restore.Source}, ledger.State.Sequence
	describeLedger := func() error { // It may have grown since the plan.
		return step.runBlocking(func() error {
			step.source.describeShortenedHolds(listed, plan)
			return step.source.listPartialBatches(listed, plan)
		})
	}
	if err == nil {
		err = runInOrder(step.checkNoLegalHolds, describeLedger)
	}
	// A third cluster may have taken over from this one since the step began.
	if err == nil && step.record.Restore.TakeOver && !step.hasPredecessorServed() && !step.isPredecessorFenced() {
		err = runInOrder(step.confirmState, func() error { return step.fenceWriter(plan) })
	}
	if err == nil && ledger.State.Sequence > sequence+1 {
		err = describeLedger()
	}
	if err != nil {
		return err
	}
	return step.updateRecord(func(record *backuppb.RestoreRecord) {
		enterNextState(record)
		// The shards that are open lack the purges that another cluster has added to the ledger since.
		if len(step.progress.completedSpans) == 0 || record.Restore.TakeOver || record.LedgerSequence == 0 {
			record.Restore.LedgerTimestamp, record.LedgerSequence = ledger.State.Summary.LedgerTimestamp, ledger.State.Sequence
		}
		record.Timestamp, record.RequestTimestampBound = uint64(ledger.GetHighestTimestamp()+1), ledger.State.Summary.RequestTimestampBound
		record.Restore.PartialBatchCount, record.Restore.PartialBatchIds = listed.PartialBatchCount, listed.PartialBatchIds
		record.Restore.ShortenedHoldCount, record.Restore.ShortenedHolds = listed.ShortenedHoldCount, listed.ShortenedHolds
		record.EarlierLostPeriods = ledger.State.Settings.GetLostPeriods()
	})
}

// newOpenCommand expires the requests that have waited for the shards: a named purge among them has read its name before the ledger's arrived.
func newOpenCommand(record *backuppb.RestoreRecord, rowsTimestamp uint64) *shardpb.Restore {
	return &shardpb.Restore{
		Id: record.Id, Step: shardpb.Restore_STEP_OPEN, Span: pb.NewSpan(keyspan.Span{}), AfterTimestamp: rowsTimestamp,
		Timestamp: record.Timestamp, RequestThreshold: max(record.RequestTimestampBound, rowsTimestamp),
	}
}

func (step *restoreStep) openShards(finalState pb.RestoreState) error {
	_, err := step.logInTargetSpans(newOpenCommand(step.record, step.record.RowsTimestamp))
	if err != nil {
		return err
	}
	return step.updateRecord(func(record *backuppb.RestoreRecord) {
		record.Restore.State = finalState
		step.removeStaleBounds(record)
		if finalState == restoreComplete {
			record.Restore.Error = ""
		}
	})
}
