package backup

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
)

// idleRoundCount is the number of ledger intervals after which a segment is written although nothing needs it.
// It also separates the readings of the coverage, and the passes of the expiry.
const idleRoundCount = 5

// ledgerWriter appends to one loaded ledger, in rounds. It reads the cluster only after the ledger, and the append is
// conditional on that ledger, so the segments of concurrent writers still describe ever later states.
type ledgerWriter struct {
	*task
	// target is the copy of the attachment with which the round began.
	target    *backuppb.Attachment
	ledger    *repository.Ledger
	collector *changeCollector
	bases     *basePlanner
	expirer   expirer
	// appendTime is the monotonic time of the last append. hasAppended is set once one has succeeded, and hasFailed once one has not.
	appendTime             time.Duration
	hasAppended, hasFailed bool
	finishedSyncCount      uint64
}

// writeLedger returns when the ledger must be loaded again, or the node should no longer write to it.
func (task *task) writeLedger() {
	writer := &ledgerWriter{task: task, target: task.attachment}
	err := writer.openLedger()
	if err != nil || !writer.isWriter() {
		writer.publishStatus(err)
		task.sleep(task.Tuning.LedgerInterval)
		return
	}
	defer writer.bases.cancelWork()
	for task.isLedgerWriter() && task.attachment.GetId() == writer.target.Id && !writer.hasFailed {
		writer.target = task.attachment
		nextTime := task.Loop.GetMonotonicTime() + task.Tuning.LedgerInterval
		err := writer.runRound()
		writer.publishStatus(cmp.Or(err, writer.getNodeFailure(), writer.bases.getFailure(), writer.expirer.err))
		for task.Loop.GetMonotonicTime() < nextTime && (err != nil || !writer.hasUrgentWork()) {
			task.sleep(task.getPollInterval() / 4)
			writer.bases.work.sendRequests()
		}
	}
}

func (writer *ledgerWriter) getURL() string { return writer.target.Status.Repository.Url }

func (writer *ledgerWriter) isWriter() bool {
	return writer.ledger.State.Summary.WriterClusterId == uint64(writer.ClusterID)
}

func (writer *ledgerWriter) hasUrgentWork() bool {
	current := writer.attachment
	return writer.collector.isBehind || writer.bases.isReadyToPublish() || current.GetRequestedSyncCount() != writer.target.RequestedSyncCount ||
		current.GetStatus().GetRequestedTimestamp() != writer.target.Status.RequestedTimestamp
}

func (writer *ledgerWriter) openLedger() error {
	ledger, err := writer.loadLedger(writer.getURL(), writer.target.RepositoryId)
	if err != nil {
		return err
	} else if ledger.State.Sequence < writer.target.Sequence {
		return fmt.Errorf("%s: the ledger has %d segments, but %d were written", writer.getURL(), ledger.State.Sequence, writer.target.Sequence)
	}
	if plans := writer.listPlansSince(ledger.State.Summary.WriterClusterId); len(plans) > 0 {
		err = writer.succeedWriter(ledger, writer.getURL(), plans)
		if err != nil {
			writer.fallbackExpirer.removeFilesWithoutAppend(writer.Service, writer.target)
			return err
		}
	}
	writer.ledger, writer.bases = ledger, newBasePlanner(writer)
	writer.collector, err = newChangeCollector(writer.task, ledger)
	return addURL(writer.getURL(), err)
}

// runRound publishes bases and expires files even while a shard is unavailable.
func (writer *ledgerWriter) runRound() error {
	previous := writer.ledger.State.Summary
	segment := &backuppb.Segment{Summary: proto.CloneOf(previous)}
	segment.Summary.Schedule = writer.target.Status.Repository.Schedule
	markError := writer.collector.addMarks(segment)
	err := cmp.Or(markError, writer.collector.addChanges(segment, writer.target.Status.RequestedTimestamp))
	// A new writer's first survey cannot advance ledger_timestamp yet. After a handover no time remains to append an empty segment first.
	if err == nil && !writer.hasAppended && writer.collector.isBehind && hasOnlySummary(segment) {
		markError = writer.collector.addMarks(segment)
		err = cmp.Or(markError, writer.collector.addChanges(segment, writer.target.Status.RequestedTimestamp))
	}
	segment.Bases = writer.bases.takeFinishedRuns()
	listing := writer.expirer.takeListing()
	if listing != nil {
		writer.addExpiries(segment, listing)
	}
	segment.Summary.ChangeSequenceSum = sumChangeSequences(writer.ledger.State.Catalog, segment.Expiries...)
	// Only an append shows that the ledger can take the marks that follow a sync.
	isSyncing := markError == nil && writer.target.RequestedSyncCount > max(writer.finishedSyncCount, writer.target.FinishedSyncCount)
	isIdle := hasOnlySummary(segment) && listing == nil && !isSyncing &&
		proto.Equal(previous.Schedule, segment.Summary.Schedule) && !writer.collector.needsLedgerTimestamp()
	now, idleDuration := writer.Loop.GetMonotonicTime(), idleRoundCount*writer.Tuning.LedgerInterval
	// Change files need a ledger within repository.MaxLag. Only an append reveals a fault, and a skipped one leaves less time for the handover.
	isOutdated := segment.Summary.Schedule.GetEverySeconds() > 0 && segment.Summary.LedgerTimestamp > previous.LedgerTimestamp
	if !isIdle || !writer.hasAppended || isOutdated || now-writer.appendTime >= idleDuration {
		if err := writer.reserveAppend(segment.Summary); err != nil {
			writer.hasFailed = true
			return err
		}
		segment.CountedStreams = writer.ledger.ListUncountedStreams()
		appendError := writer.appendWithRetry(segment)
		// A newly loaded ledger has not helped. A conflict shows that the repository accepts segments.
		if appendError != nil && !writer.hasAppended && !errors.Is(appendError, repository.ErrConflict) {
			writer.fallbackExpirer.removeFilesWithoutAppend(writer.Service, writer.target)
		}
		writer.appendTime, writer.hasAppended, writer.hasFailed = now, true, appendError != nil
		if writer.hasFailed {
			return appendError
		}
	}
	writer.expirer.advancePass(writer, listing)
	if markError == nil {
		writer.finishedSyncCount = writer.target.RequestedSyncCount
	}
	return cmp.Or(err, writer.bases.updatePlan(len(segment.Bases)+len(segment.Expiries) > 0 || segment.Settings != nil))
}

func hasOnlySummary(segment *backuppb.Segment) bool {
	return segment.SizeVT() == (&backuppb.Segment{Summary: segment.Summary}).SizeVT()
}

// appendWithRetry repeats a failed append when a peer's probe succeeds soon afterwards, and when this node's does.
// Loading the ledger first would delay the evidence for a handover.
func (writer *ledgerWriter) appendWithRetry(segment *backuppb.Segment) error {
	sequence, attempts := writer.ledger.State.Sequence, &writer.writeMonitor.attempts[ledgerWrite]
	tryAppend := func() error {
		// A directory that was unmounted or replaced would accept the segment.
		if _, err := writer.openRepository(writer.getURL(), writer.target.RepositoryId); err != nil {
			return err
		}
		return addURL(writer.getURL(), writer.appendSegment(writer.ledger, segment))
	}
	err := tryAppend()
	endTime := writer.Loop.GetMonotonicTime() + 2*writer.Tuning.LedgerInterval
	for err != nil && attempts.err != nil && writer.hasAppended && writer.ledger.State.Sequence == sequence &&
		writer.isLedgerWriter() && writer.attachment.GetId() == writer.target.Id && writer.Loop.GetMonotonicTime() < endTime {
		if attempts.needsRetry() {
			err = tryAppend()
		} else {
			writer.sleep(writer.getPollInterval())
		}
	}
	return err
}

// publishStatus copies the ledger's state and the round's error to the attachment, unless that is newer. The next round repeats a failure.
func (writer *ledgerWriter) publishStatus(roundError error) {
	if !writer.isLedgerWriter() { // A slow call has outlasted that role, and the next writer has a newer status.
		return
	}
	message := convertError(roundError).GetMessage()
	if message != "" && writer.target.Status.Error == "" {
		writer.Logger.Warn("the backup makes no progress", "error", message)
	}
	update := func(attachment *backuppb.Attachment) *pb.Error {
		if attachment.GetId() != writer.target.Id {
			return pb.NewInvalidError("the repository was detached")
		}
		status := attachment.Status
		status.Error = message
		if writer.ledger == nil || writer.ledger.State.Sequence < attachment.Sequence {
			return nil
		}
		status.IsFenced = status.IsFenced || !writer.isWriter()
		if !status.IsFenced {
			if plans := writer.listPlansSince(status.Repository.WriterClusterId); len(plans) > 0 {
				start := plans.GetLastPlan().StartTimestamp
				status.RequestedTimestamp, status.Repository.WriterClusterId = max(status.RequestedTimestamp, start), uint64(writer.ClusterID)
				if !writer.ledger.HasRecoveredState() {
					attachment.ChangeStartTimestamp = start
				}
			}
			attachment.Sequence, status.Repository.LedgerTimestamp = writer.ledger.State.Sequence, writer.ledger.State.Summary.LedgerTimestamp
			attachment.FinishedSyncCount = max(attachment.FinishedSyncCount, writer.finishedSyncCount)
			writer.bases.describeCoverage(attachment)
			writer.expirer.describeFiles(attachment)
		}
		return nil
	}
	updated := proto.CloneOf(writer.attachment)
	failure := update(updated)
	if failure == nil && !proto.Equal(updated, writer.attachment) {
		_ = updateSetting(writer.task, attachmentSetting, nil, update)
	}
}
