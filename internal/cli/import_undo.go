package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// A key's versions record what is undone, so that overlapping imports agree, in whatever order they undo and end.
// An undo is a write whose source timestamp names the undone version. It has the value of the key's current
// version: the last one that is neither an undo nor undone.
//
//	versions   live   a   b   undo(a)   undo(b)
//	value      live   a   b   b         live
//
// An import undoes only its own versions, so those of a finished import stay.

// The source timestamp of an imported row has these bits. Its other bits are those of purgeFilter.getMinUndoCutoff.
const (
	// undoableBit is set in no version's timestamp.
	undoableBit client.Timestamp = pb.SourceTimestampFlag
	// overwriteBit is set with --overwrite, whose undo restores an earlier version.
	overwriteBit client.Timestamp = undoableBit >> 1
)

// makeUndoableSource returns the source timestamp of a row that its import undoes only for a cutoff at or above minCutoff.
func makeUndoableSource(minCutoff client.Timestamp, overwritesRows bool) client.Timestamp {
	source := undoableBit | min(minCutoff, overwriteBit-1) // A lower minCutoff is safe.
	if overwritesRows {
		source |= overwriteBit
	}
	return source
}

// parseUndoableSource is the inverse of makeUndoableSource.
func parseUndoableSource(source client.Timestamp) (minCutoff client.Timestamp, overwritesRows, isUndoable bool) {
	return source &^ (undoableBit | overwriteBit), source&overwriteBit != 0, source&undoableBit != 0
}

// isUndoSource reports whether source is that of an undo.
func isUndoSource(source client.Timestamp) bool { return source != 0 && source&undoableBit == 0 }

// versionCursor reads the versions of a key from the latest one down.
type versionCursor struct {
	// latestTimestamp is that of the version at which the cursor began.
	latestTimestamp client.Timestamp
	version         client.GetResult
	// undoneTimestamps are those of the versions that are known to be undone.
	undoneTimestamps []client.Timestamp
	// recordError is why the key's versions lack the undo of one of those.
	recordError error
}

// undoResult is what undoWrite has done about an imported version.
type undoResult struct {
	isUndone bool
	// put is the undo, if that is a put. Otherwise its timestamp is zero.
	put journalRow
	// cursor, if not nil, has a recordError, or saves the key's next undo its reads. Its version has no value.
	cursor *versionCursor
	// restoreError is why an overwritten row that may be live could not be restored.
	restoreError error
}

// undoOverlappedRows undoes the import's writes between the cutoff and the commit of a newly listed purge.
// The shard could not know of that purge yet, and the rule lets such rows survive it.
func (load *importer) undoOverlappedRows(ctx context.Context) error {
	purges := load.purges.concurrentPurges
	if len(purges) == 0 {
		return nil
	}
	cursors := map[string]*versionCursor{}
	defer load.reportUnrecordedUndos(cursors)
	for chunkIndex, chunk := range load.journal.chunks {
		rows, rowIndexes, err := load.journal.findOverlappedRows(chunk, purges)
		if err != nil {
			return err
		}
		doneIndexes, err := load.undoWrites(ctx, rows, chunk.holdsUndos, cursors)
		for _, index := range doneIndexes {
			load.journal.chunks[chunkIndex].markUndone(rowIndexes[index])
		}
		if err != nil {
			return err
		}
	}
	load.purges.concurrentPurges = nil
	if load.undoneKey != nil {
		return load.purges.makeAmbiguityError(client.Row{Key: load.undoneKey})
	}
	return nil
}

func (load *importer) reportUnrecordedUndos(cursors map[string]*versionCursor) {
	for key, cursor := range cursors {
		if cursor.recordError != nil && load.restoreError == nil {
			load.restoreError = fmt.Errorf("a purge ran during the import, and another import that has overwritten its rows may restore them, "+
				"for example %.80s: %w", load.app.formatData([]byte(key)), cursor.recordError)
		}
	}
}

// undoWrites undoes rows, whose keys are distinct, and returns the indexes of those that need nothing more.
// It journals its own puts, because they can overlap another purge in turn. areUndos is set if rows are such puts.
func (load *importer) undoWrites(ctx context.Context, rows []journalRow, areUndos bool, cursors map[string]*versionCursor) (doneIndexes []int, failure error) {
	ctx, cancel := load.newJournaledContext(ctx)
	defer cancel()
	results := make([]undoResult, len(rows))
	waitForResults := startCalls(rows, func(index int, done func(error)) {
		go func() {
			var err error
			// The versions below a purged undo are purged too, and without --overwrite the key was absent.
			results[index], err = load.undoWrite(ctx, rows[index], load.flags.overwritesRows && !areUndos, cursors[string(rows[index].Key)])
			done(err)
		}()
	})
	var puts []journalRow
	for index, err := range waitForResults() {
		row, result := rows[index], results[index]
		if err != nil {
			load.hasUnknownWrites = load.hasUnknownWrites || errors.Is(err, client.ErrOutcomeUnknown)
			failure = cmp.Or(failure, fmt.Errorf("remove the purged row %.80s: %w", load.app.formatData(row.Key), err))
			continue
		}
		doneIndexes = append(doneIndexes, index)
		if delete(cursors, string(row.Key)); result.cursor != nil {
			cursors[string(row.Key)] = result.cursor
		}
		if !result.isUndone {
			continue
		}
		if result.put.Timestamp != 0 {
			puts = append(puts, result.put)
		}
		if load.failure == nil && !areUndos { // The counts omit a failed chunk.
			load.counts.ImportedCount--
			load.counts.PurgedCount++
		}
		if result.restoreError != nil && load.restoreError == nil {
			load.restoreError = fmt.Errorf("a purge ran during the import, whose rows are removed again, but values that --overwrite had replaced "+
				"may be lost, first that of %.80s: %w", load.app.formatData(row.Key), result.restoreError)
		}
		if load.purges.exportTimestamp == 0 && row.sourceTimestamp == 0 && !load.flags.skipsPurged && load.undoneKey == nil {
			load.undoneKey = row.Key
		}
	}
	return doneIndexes, cmp.Or(failure, load.journal.appendRows(puts, true))
}

// undoWrite undoes the version row, unless an application's write or a purge has replaced it for good. mayHideRow says whether
// it may have overwritten a live row. previous, if not nil, is the cursor of the key's previous undo.
func (load *importer) undoWrite(ctx context.Context, row journalRow, mayHideRow bool, previous *versionCursor) (undoResult, error) {
	for {
		cursor := versionCursor{latestTimestamp: row.Timestamp}
		latest, err := load.cluster.Get(ctx, row.Key, client.ReadOptions{})
		isCurrent, isUnreadable := true, errors.Is(err, client.ErrPermissionDenied)
		if err == nil {
			cursor = newVersionCursor(latest, row.Timestamp, previous)
			isCurrent, err = load.seekCurrentVersion(ctx, &cursor, row, mayHideRow)
		}
		if err != nil && !isUndoRefused(err) {
			return undoResult{}, err
		}
		var result undoResult
		switch {
		case isCurrent && mayHideRow:
			result, err = load.restoreVersion(ctx, row, &cursor, err)
		case isCurrent:
			result, err = undoResult{isUndone: true}, load.deleteVersion(ctx, row, &cursor, false)
		case err != nil:
			return undoResult{cursor: &versionCursor{recordError: err}}, nil
		default:
			result, err = load.recordUndo(ctx, row, &cursor)
		}
		if !errors.Is(err, client.ErrPreconditionFailed) {
			return result, err
		} else if isUnreadable {
			return undoResult{cursor: &versionCursor{recordError: client.ErrPermissionDenied}}, nil
		}
	}
}

// isUndoRefused reports whether err is the refusal of a read or put that no retry changes.
func isUndoRefused(err error) bool {
	return errors.Is(err, client.ErrSealed) || errors.Is(err, client.ErrBelowGCThreshold) || errors.Is(err, client.ErrPermissionDenied)
}

// newVersionCursor returns a cursor for the undo of the version with timestamp. It continues previous if the key is unchanged.
func newVersionCursor(latest client.GetResult, timestamp client.Timestamp, previous *versionCursor) versionCursor {
	cursor := versionCursor{latestTimestamp: latest.Row.Timestamp, version: latest}
	if previous != nil && latest.Found && previous.latestTimestamp == latest.Row.Timestamp && timestamp <= previous.version.Row.Timestamp {
		cursor = *previous
		cursor.version.Row.Value = latest.Row.Value
	} else if previous != nil && previous.recordError != nil {
		cursor.undoneTimestamps, cursor.recordError = previous.undoneTimestamps, previous.recordError
	}
	cursor.undoneTimestamps = append(cursor.undoneTimestamps, timestamp)
	return cursor
}

// seekCurrentVersion moves cursor to the version that is current once row is undone, and reports whether it has passed row.
func (load *importer) seekCurrentVersion(ctx context.Context, cursor *versionCursor, row journalRow, mayHideRow bool) (hasPassedRow bool, err error) {
	for cursor.version.Found && err == nil {
		timestamp, source := cursor.version.Row.Timestamp, cursor.version.SourceTimestamp
		if hasPassedRow = hasPassedRow || timestamp == row.Timestamp; hasPassedRow && !mayHideRow {
			break
		}
		// An undo stands for the current version of its time, unless an earlier version has been undone since.
		if isUndoSource(source) && slices.Min(cursor.undoneTimestamps) <= timestamp {
			cursor.undoneTimestamps = append(cursor.undoneTimestamps, source)
		} else if !slices.Contains(cursor.undoneTimestamps, timestamp) {
			break
		}
		cursor.version, err = load.cluster.Get(ctx, row.Key, client.ReadOptions{Timestamp: timestamp - 1})
	}
	return hasPassedRow, err
}

// restoreVersion replaces row by the version at cursor, and deletes it if there is none, or if readError or a refusal prevents that.
func (load *importer) restoreVersion(ctx context.Context, row journalRow, cursor *versionCursor, readError error) (undoResult, error) {
	put, err := load.copyVersion(ctx, row, cursor)
	if err != nil && !isUndoRefused(err) {
		return undoResult{}, err
	} else if put.Timestamp != 0 && cursor.recordError != nil {
		return undoResult{isUndone: true, put: put, cursor: &versionCursor{recordError: cursor.recordError}}, nil
	} else if put.Timestamp != 0 {
		return undoResult{isUndone: true, put: put}, nil
	}
	err = cmp.Or(readError, err)
	return undoResult{isUndone: true, restoreError: err}, load.deleteVersion(ctx, row, cursor, err != nil)
}

// recordUndo undoes row below the version at cursor, if the undo of that could restore row. The key keeps its value.
func (load *importer) recordUndo(ctx context.Context, row journalRow, cursor *versionCursor) (undoResult, error) {
	// A purge with a cutoff at or above row.Timestamp covers row by the rule.
	if minCutoff, overwritesRows, isUndoable := parseUndoableSource(cursor.version.SourceTimestamp); !isUndoable || !overwritesRows || minCutoff >= row.Timestamp {
		return undoResult{}, nil
	}
	put, err := load.copyVersion(ctx, row, cursor)
	if isUndoRefused(err) || errors.Is(err, client.ErrDiskFull) { // The other rows may need only deletes.
		cursor.recordError, err = err, nil
	}
	cursor.latestTimestamp, cursor.version.Row.Value = max(cursor.latestTimestamp, put.Timestamp), nil
	return undoResult{isUndone: true, put: put, cursor: cursor}, err
}

// copyVersion writes the version at cursor again, as the undo of row. It returns a zero put if there is none, or a purge covers it.
func (load *importer) copyVersion(ctx context.Context, row journalRow, cursor *versionCursor) (put journalRow, _ error) {
	version := cursor.version.Row
	if !cursor.version.Found || load.purges.receipts.index.IsCoveredAfter(row.Key, version.Timestamp, version.Timestamp) {
		return journalRow{}, nil
	}
	var batch client.Batch
	batch.Put(row.Key, version.Value)
	batch.RequireTimestamp(row.Key, cursor.latestTimestamp)
	batch.RequireNotPurged(row.Key, version.Timestamp, version.Timestamp)
	batch.SetSourceTimestamp(row.Timestamp)
	written, err := load.cluster.Write(ctx, &batch)
	if failure, isFound := errors.AsType[*client.Error](err); isFound && errors.Is(err, client.ErrPreconditionFailed) && failure.Timestamp == cursor.latestTimestamp {
		return journalRow{}, nil
	} else if err != nil {
		return journalRow{}, err
	}
	return journalRow{row.Key, written.CommitTimestamp, version.Timestamp}, nil
}

// deleteVersion deletes the key, as the undo of row. mayLoseRow is set if an earlier version may be live, which a backup can then restore.
func (load *importer) deleteVersion(ctx context.Context, row journalRow, cursor *versionCursor, mayLoseRow bool) error {
	var batch client.Batch
	batch.Delete(row.Key)
	batch.RequireTimestamp(row.Key, cursor.latestTimestamp)
	// A later run must not take this for an application's delete, and must not load a backup of an undone version.
	if mayLoseRow {
		batch.SetSourceTimestamp(row.Timestamp)
	} else {
		batch.SetSourceTimestamp(row.Timestamp | pb.SourceTimestampFlag)
	}
	_, err := load.cluster.Write(ctx, &batch)
	return err
}

// findRenewedRows returns an error if a key's row is a put of the import's undo. A purge that has fixed its cutoff before
// that put, and commits after the import's last check, keeps the row.
func (load *importer) findRenewedRows(ctx context.Context) error {
	var renewed keySample
	var maxTimestamp client.Timestamp
	for _, chunk := range load.journal.chunks {
		if !chunk.holdsUndos {
			continue
		}
		rows, _, err := load.journal.findRows(chunk, func(journalRow) bool { return true })
		if err != nil {
			return err
		}
		isReplaced := make([]bool, len(rows))
		startCalls(rows, func(index int, done func(error)) {
			load.cluster.GetAsync(ctx, rows[index].Key, client.ReadOptions{}, func(result client.GetResult, err error) {
				isReplaced[index] = err == nil && result.Row.Timestamp != rows[index].Timestamp
				done(nil)
			})
		})()
		for index, row := range rows {
			if !isReplaced[index] {
				renewed.addKey(row.Key)
				maxTimestamp = max(maxTimestamp, row.Timestamp)
			}
		}
	}
	if renewed.keyCount == 0 {
		return nil
	}
	return fmt.Errorf("a purge ran during the import, whose undo has given a new timestamp to %s; any other purge "+
		"with a cutoff before %d can miss those rows, so if there is one, repeat it with a later cutoff, or delete them", renewed.formatKeys(load.app), maxTimestamp)
}

// checkImportedRows applies the last purges to the imported rows. No later run could do that, so it waits
// through an outage unless ctx has ended. It reports whether it has finished.
func (load *importer) checkImportedRows(ctx context.Context) (isFinished bool) {
	for {
		detached := context.WithoutCancel(ctx)
		err := load.purges.listReceipts(detached)
		if err == nil {
			chunkCount := len(load.journal.chunks)
			if err = load.undoOverlappedRows(detached); len(load.journal.chunks) > chunkCount {
				continue
			}
			if len(load.purges.concurrentPurges) == 0 {
				load.failure = cmp.Or(load.failure, err, load.purges.checkExpiry())
				return true
			}
		}
		if code := getExitCode(err); ctx.Err() != nil || code != exitUnavailable && code != exitOutcomeUnknown {
			load.failure = cmp.Or(load.failure, err)
			return false
		}
		load.app.printProgress("Waiting to check the imported rows against the latest purges: %s", describeError(err))
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}
