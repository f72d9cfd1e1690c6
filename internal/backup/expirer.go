package backup

import (
	"cmp"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/clockhistory"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/watermark"
)

// passPauseFactor is the least ratio of the pause after a pass to its duration.
const passPauseFactor = 4

// expirer removes expired and unpublished files. A pass lists the repository, waits for an append, and then removes files.
// That append makes every other writer discard its unpublished bases, so none of the listed ones can still be published by it.
type expirer struct {
	// listing waits for the append.
	listing   *fileListing
	isRunning bool
	// startTime and nextTime are the monotonic times of the last and the next pass.
	startTime, nextTime time.Duration
	err                 error
	// result has the fields of the attachment that the last pass has determined, or is nil.
	result *backuppb.Attachment
	states receipt.BackupStateWriter
}

type fileListing struct {
	// erased are the cluster's watermarks from before the listing. No node can upload history from below them.
	erased  watermark.Map
	streams []repository.Stream
	cutoff  hlc.Timestamp
	expired *repository.ExpiredFiles
	// err is that of a stream that could not be examined.
	err error
}

// expiryTime is a moment from which --keep is subtracted.
type expiryTime struct {
	// wallTime is zero while steps is unknown.
	wallTime hlc.Timestamp
	steps    clockhistory.Steps
}

// getExpiryTime returns the present. The node's clock and its peers' must agree.
func (service *Service) getExpiryTime() expiryTime {
	steps, isKnown := service.Purges.Clocks.GetSteps()
	if !isKnown {
		return expiryTime{}
	}
	return expiryTime{min(service.Clock.GetReferenceTime(), hlc.FromTime(service.Loop.GetWallTime())), steps}
}

// getCutoff returns the highest timestamp that is keep old in elapsed time.
func (now expiryTime) getCutoff(keep time.Duration) hlc.Timestamp {
	return now.wallTime.Add(-now.steps.GetForwardStep(keep)).Add(-keep)
}

// getAgeCutoff returns the highest timestamp that has age, as the expiry counts it. While the steps are unknown, it trusts the clock.
func (service *Service) getAgeCutoff(age time.Duration) hlc.Timestamp {
	if now := service.getExpiryTime(); now.wallTime != 0 {
		return now.getCutoff(age)
	}
	return service.Clock.GetPhysicalTime().Add(-age)
}

// findFiles blocks. It sets err only for a failure after which the pass can continue.
func (listing *fileListing) findFiles(opened *repository.Repository) (err error) {
	listing.streams, err = opened.ListStreams()
	if err == nil {
		listing.expired, listing.err = opened.FindExpiredFiles(listing.streams, listing.cutoff)
	}
	return err
}

// addExpiries makes segment remove the expired files from the catalog.
func (writer *ledgerWriter) addExpiries(segment *backuppb.Segment, listing *fileListing) {
	segment.Expiries = writer.ledger.ListExpiries(listing.expired, listing.cutoff)
	segment.Summary.FileCutoff = uint64(max(writer.ledger.GetFileCutoff(), listing.cutoff))
}

func (expirer *expirer) takeListing() (listing *fileListing) {
	listing, expirer.listing = expirer.listing, nil
	return listing
}

// advancePass follows a round. listing is not nil if that has appended its expiries.
func (expirer *expirer) advancePass(writer *ledgerWriter, listing *fileListing) {
	if now := writer.Loop.GetMonotonicTime(); listing != nil {
		expirer.removeFiles(writer, listing)
	} else if !expirer.isRunning && now >= expirer.nextTime {
		expirer.isRunning, expirer.startTime = true, now
		expirer.listFiles(writer)
	}
}

func (expirer *expirer) finishPass(task *task, err error) {
	now := task.Loop.GetMonotonicTime()
	duration := max(now-expirer.startTime-task.Tuning.LedgerInterval, task.Tuning.LedgerInterval*3/4)
	expirer.isRunning, expirer.err, expirer.nextTime = false, err, now+min(passPauseFactor*duration, 10*time.Minute)
}

func (expirer *expirer) listFiles(writer *ledgerWriter) {
	opened, listing := writer.ledger.Repository, &fileListing{erased: writer.Directory.GetWatermarks()}
	listing.cutoff = writer.getExpiryTime().getCutoff(time.Duration(writer.target.Status.Repository.Schedule.KeepSeconds) * time.Second)
	writer.startTask(func(task *task) {
		err := task.runBlocking(func() error { return listing.findFiles(opened) })
		if err == nil {
			expirer.listing = listing
		} else {
			expirer.finishPass(task, err)
		}
	})
}

func (expirer *expirer) removeFiles(writer *ledgerWriter, listing *fileListing) {
	opened, ownRuns := writer.ledger.Repository, writer.bases.listUnpublishedRuns()
	var abandoned []repository.Stream
	var heldThrough uint64
	remaining, held := watermark.NewBuilder(hlc.MaxTimestamp), watermark.NewBuilder(hlc.MaxTimestamp)
	remaining.AddAllKeys(listing.expired.LowestRemaining)
	_ = writer.runBlocking(func() error {
		abandoned = slices.DeleteFunc(writer.ledger.SelectUnpublishedBases(listing.streams), func(stream repository.Stream) bool {
			return slices.ContainsFunc(ownRuns, func(run *backuppb.Run) bool { return run.Stream == string(stream) })
		})
		for _, run := range writer.ledger.State.Catalog.Runs { // A listing does not prove that their files are absent.
			if repository.Stream(run.Stream).IsBase() {
				remaining.AddAllKeys(hlc.Timestamp(run.EndTimestamp))
			} else {
				remaining.AddAllKeys(hlc.Timestamp(run.StartTimestamp))
			}
		}
		for _, run := range slices.Concat(ownRuns, writer.ledger.State.Catalog.Runs) {
			if repository.Stream(run.Stream).IsBase() && run.StartTimestamp < run.EndTimestamp {
				held.AddSpan(run.Span.GetKeySpan(), hlc.Timestamp(run.StartTimestamp))
				heldThrough = max(heldThrough, run.EndTimestamp)
			}
		}
		return nil
	})
	writer.startTask(func(task *task) {
		history := receipt.BackupHistory{HeldThrough: hlc.Timestamp(heldThrough)}
		err := task.runBlocking(func() error {
			history.Held = held.BuildMap()
			history.Cleared = watermark.ComputeMin(remaining.BuildMap(), history.Held, listing.erased)
			return cmp.Or(opened.RemoveExpiredFiles(listing.expired), opened.RemoveStreams(abandoned), listing.err)
		})
		if err == nil {
			expirer.storeHistory(task.Service, history)
		}
		expirer.finishPass(task, err)
	})
}

// removeFilesWithoutAppend starts a pass for a repository that accepts no segment, perhaps because it is full. The pass leaves the
// unpublished bases, and the receipts as they are. The first segment with expiries after it removes its files from the catalog.
func (expirer *expirer) removeFilesWithoutAppend(service *Service, target *backuppb.Attachment) {
	now := service.Loop.GetMonotonicTime()
	if expirer.isRunning || now < expirer.nextTime {
		return
	}
	expirer.isRunning, expirer.startTime = true, now
	service.startTask(func(task *task) { expirer.finishPass(task, task.removeExpiredFiles(target)) })
}

// removeExpiredFiles reads the time first, so it removes only what had expired while this cluster or a predecessor was still the writer.
func (task *task) removeExpiredFiles(target *backuppb.Attachment) error {
	now := task.getExpiryTime()
	if err := task.syncSetting(attachmentSetting); err != nil || task.attachment.GetId() != target.Id || task.IsSettingsMergePending() {
		return err
	}
	listing := &fileListing{cutoff: now.getCutoff(task.getKeep())}
	ledger, err := task.loadLedger(target.Status.Repository.Url, target.RepositoryId)
	if err != nil || !task.ownsLedger(ledger) {
		return err
	}
	return task.runBlocking(func() error {
		if err := listing.findFiles(ledger.Repository); err != nil {
			return err
		}
		return ledger.RemoveExpiredFiles(listing.expired)
	})
}

// storeHistory sets result once the receipts have what the spans of history say. The attachment stores no span, whose bounds may be purged.
func (expirer *expirer) storeHistory(service *Service, history receipt.BackupHistory) {
	result := &backuppb.Attachment{HeldThrough: uint64(history.HeldThrough)}
	if !version.StoredReceiptStates.IsEnabled(service.Directory.GetClusterVersion()) {
		result.Cleared, expirer.result = encodeWatermarks(history.Cleared), result
		return
	}
	result.Cleared, result.ClearedBase = &directorypb.Watermarks{Base: uint64(history.Cleared.GetLowest())}, uint64(history.Cleared.Base)
	expirer.states.StoreStates(service.Purges.Receipts, history, func() { expirer.result = result })
}

func (expirer *expirer) describeFiles(attachment *backuppb.Attachment) {
	if result := expirer.result; result != nil {
		attachment.Cleared, attachment.ClearedBase, attachment.HeldThrough = result.Cleared, result.ClearedBase, result.HeldThrough
	}
}
