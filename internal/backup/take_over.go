package backup

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
)

// maxRunningWriterAge is the age of a repository's highest timestamp above which its writer counts as stopped, whatever the clocks' offset.
const maxRunningWriterAge = 10 * time.Minute

// takeOver appends a segment that makes the previous writer's later appends fail. If that writer has appended first, it reads only
// those segments, which is faster than the writer. completeSegment gets each attempt's segment, with the receipts that are new since the last.
func (task *task) takeOver(source *source, completeSegment func(*backuppb.Segment, *backuppb.TakeOver, []*backuppb.LedgerReceipt) error) error {
	previousID := source.State.Summary.WriterClusterId
	if previousID == uint64(task.ClusterID) {
		return nil
	}
	var receipts []*backuppb.LedgerReceipt
	for isBehind := false; ; isBehind = true {
		summary, catalog, sequence := proto.CloneOf(source.State.Summary), source.State.Catalog, source.State.Sequence
		summary.WriterClusterId, summary.AppendToken = uint64(task.ClusterID), 0
		if isBehind { // The catalog omits the writer's change files since it was loaded.
			summary.ChangeSequenceSum = min(summary.ChangeSequenceSum, sumChangeSequences(catalog))
		}
		segment := &backuppb.Segment{Summary: summary}
		record := &backuppb.TakeOver{WriterClusterId: summary.WriterClusterId, PreviousWriterClusterId: previousID}
		segment.Catalog = replaceTakeOvers(catalog, append(slices.Clip(catalog.TakeOvers), record))
		if err := completeSegment(segment, record, receipts); err != nil {
			return err
		}
		nonce, canRepeat := task.Random.Uint64(), false
		err := task.runBlocking(func() error {
			err := source.AppendSegment(segment, nonce, task.Tuning.CheckpointInterval)
			if errors.Is(err, repository.ErrConflict) {
				var readError error
				receipts, readError = source.ReadNewSegments()
				canRepeat = readError == nil && source.State.Sequence > sequence && source.State.Summary.WriterClusterId == previousID
			}
			return err
		})
		if !canRepeat {
			return addURL(source.url, err)
		}
	}
}

func replaceTakeOvers(catalog *backuppb.Catalog, takeOvers []*backuppb.TakeOver) *backuppb.Catalog {
	return &backuppb.Catalog{Runs: catalog.Runs, ChangeStreams: catalog.ChangeStreams, TakeOvers: takeOvers}
}

// fenceWriter takes the repository over for a restore with plan, unless it has left the state for which that was made.
func (step *restoreStep) fenceWriter(plan *repository.Plan) error {
	source, selected := step.source, step.record.Restore.Source
	return step.takeOver(source, func(_ *backuppb.Segment, record *backuppb.TakeOver, _ []*backuppb.LedgerReceipt) error {
		if err := step.checkWriterState(source, step.record.Restore.WriterState); err != nil {
			return err
		}
		originals, _ := source.listShortenedHolds(nil, plan)
		record.PreviousEndTimestamp, record.Restored = uint64(source.GetHighestTimestamp()), &backuppb.RestoredState{
			Timestamp: plan.Timestamp, StaleSpans: plan.StaleSpans, UndonePurges: selected.UndonePurges, ShortenedHolds: originals,
		}
		return nil
	})
}

// addRowsTimestamp makes segment say that the restore which has fenced the writer is about to serve. From then on the restored
// plan stands for the cluster's first bases. A recovery during the restore adds a record for the successor.
func (step *restoreStep) addRowsTimestamp(segment *backuppb.Segment) {
	state := step.source.State
	takeOvers, last := state.Catalog.TakeOvers, len(state.Catalog.TakeOvers)-1
	if last < 0 || takeOvers[last].Restored == nil || takeOvers[last].WriterClusterId != state.Summary.WriterClusterId {
		return
	}
	record := proto.CloneOf(takeOvers[last])
	if record.WriterClusterId == uint64(step.ClusterID) {
		takeOvers = takeOvers[:last]
	}
	record.WriterClusterId, record.Restored.RowsTimestamp = uint64(step.ClusterID), step.record.RowsTimestamp
	segment.Catalog = replaceTakeOvers(state.Catalog, append(slices.Clip(takeOvers), record))
}

// announceRestore lets observeWriter see a cluster that has taken over, and has no ledger to write yet. It runs on every node
// during a restore, and appends an unchanged summary as often as an idle writer does.
func (task *task) announceRestore() {
	pause := idleRoundCount * task.Tuning.LedgerInterval
	for task.sleep(pause); task.IsRestoring(); task.sleep(pause) {
		record := task.restore
		if restore := record.Restore; !task.Directory.IsLeader() || !restore.TakeOver || restore.HasFailed ||
			restore.State == restoreClosing || restore.State == restoreOpening {
			continue
		}
		ledger, err := task.loadLedger(record.Restore.Source.Url, record.RepositoryId)
		if err == nil && ledger.IsWriterRestoring() && task.ownsLedger(ledger) {
			_ = task.appendSegment(ledger, &backuppb.Segment{Summary: proto.CloneOf(ledger.State.Summary)}) // The next round repeats a failure.
		}
	}
	task.isAnnouncingRestore = false
}

// observeWriter reports whether the repository changes within the longest pause of a running writer. It changes source.
func (task *task) observeWriter(source *source) (isRunning bool, err error) {
	if !source.IsWriterRestoring() && source.GetHighestTimestamp() < hlc.FromTime(task.Loop.GetWallTime()).Add(-maxRunningWriterAge) {
		return false, nil
	}
	sequence, fileCount := source.State.Sequence, sumChangeSequences(source.State.Catalog)
	for roundCount := 0; roundCount < WriterPauseIntervalCount && !isRunning && err == nil; roundCount++ {
		task.sleep(task.Tuning.LedgerInterval)
		err = task.runBlocking(func() error {
			headSequence, err := source.ReadHeadSequence()
			isRunning = headSequence > sequence
			return err
		})
	}
	if !isRunning && err == nil { // Change files continue without the directory.
		err = task.runBlocking(func() error {
			_, err := source.AddChangeFiles(0)
			isRunning = sumChangeSequences(source.State.Catalog) > fileCount
			return err
		})
	}
	return isRunning, addURL(source.url, err)
}
